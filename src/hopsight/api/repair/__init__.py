"""The HTTP routes and the client for `hopsight.repair`."""
