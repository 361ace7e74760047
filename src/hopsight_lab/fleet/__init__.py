"""Drills on separate machines. Each keeps to a timetable by itself, so none takes orders over the network."""
