"""A check of hopsight's promises from outside: its clients use only the HTTP API and the commands."""
