"""Plans, seals and alerts in etcd, and the archive behind it."""
