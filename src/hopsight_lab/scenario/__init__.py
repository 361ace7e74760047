"""The scenario file: a fabric, and what happens to it when."""
