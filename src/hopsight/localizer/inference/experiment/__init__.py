"""What an alert says of a proved fault beyond its switch: probes that differ in one respect, and how each fared."""
