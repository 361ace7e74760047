"""What a drill or a simulation leaves behind, for the checks to read."""
