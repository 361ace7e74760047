"""What every part uses: the configuration, the records, reading input, compiling and logging."""
