"""Who may talk to a cluster: tokens for the API, certificates for TLS, and keys for the mail."""
