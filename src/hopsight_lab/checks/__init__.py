"""One file for each promise. A check takes a Record, from real processes or not, and yields what is wrong."""
