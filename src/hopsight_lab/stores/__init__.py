"""Stores that fail during one another's recovery: on real processes, and as a model of the guard's rules."""
