"""The alert feed's state, its summaries, and how far each webhook has read it."""
