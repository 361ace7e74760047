"""A whole cluster on this machine's loopback, and the means to slow, cut and secure it."""
