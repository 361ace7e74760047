"""Chooses where marked probes go. A mistake here may cost time, but `inference.proof` keeps it from any alert."""
