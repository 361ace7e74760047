"""The decider that runs a controlled experiment on each suspect. `probing.experiments` turns it on."""
