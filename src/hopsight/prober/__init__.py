"""Plans probes, sends them, hears the replies and follows up the missing ones."""
