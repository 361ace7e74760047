"""What the shadows show: the unmarked probes that stand in where mirrors are policed (`cluster/shadows.py`)."""
