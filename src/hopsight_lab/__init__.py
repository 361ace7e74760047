"""Stand-in switches and hosts, drills and the simulator."""
