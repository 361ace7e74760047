"""Trouble that is not a switch alert. Each source reports what it has just measured, and `check.py` decides."""
