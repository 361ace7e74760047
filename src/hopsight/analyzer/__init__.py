"""Captures mirror copies, joins them into paths and seals one outcome for each probe."""
