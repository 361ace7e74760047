"""Campaigns run whole and with parts taken away, on one commit or two, and their figures side by side."""
