"""hopsight names the datacenter switch that is dropping packets."""
