"""Weighs the evidence, names the switch and reports coverage."""
