"""What is to be probed, how fast and by when, as every node works it out alike."""
