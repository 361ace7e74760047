"""Commands; starts and supervises the processes."""
