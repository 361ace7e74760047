"""The HTTP API and what is built on it."""
