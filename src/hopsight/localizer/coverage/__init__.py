"""Which switches may read healthy, why the others may not, and the notices."""
