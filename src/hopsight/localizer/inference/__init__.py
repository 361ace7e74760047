"""From one switch's evidence to a verdict. Nothing here keeps any state."""
