"""One checker for each promise. Each takes a Record, from real processes or not, and yields what is wrong."""
