"""From an alert to a repair: who is hurt, whether a drain is safe, and whether the part is mended."""
