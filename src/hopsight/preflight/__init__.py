"""`hopsight preflight`: a few probes to each switch and host, and what they show of the set-up."""
