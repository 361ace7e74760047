"""Trouble that is no alert. Sources report findings, and `coverage/notices/check.py` decides which are told."""
