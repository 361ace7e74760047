"""A check of hopsight's promises from outside: it knows the documents, the HTTP API and the commands, not the code."""
