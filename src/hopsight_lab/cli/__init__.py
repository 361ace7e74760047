"""The lab's commands: the demo, drills, simulations and sweeps."""
