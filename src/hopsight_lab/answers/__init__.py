"""Holds the answers of `drain-check`, `between`, `verify` and `mitigated` against a simulation's ground truth."""
