"""What the probes and their copies show: where each was lost, how many crossed each place, and the state of the
gear."""
