"""Drills: a scenario carried out on a real cluster, the record that it leaves, and the verdict on that record."""
