"""What an api node knows now: coverage, open alerts, and the words for them."""
