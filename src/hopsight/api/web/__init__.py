"""The web console: its page in `static/`, and the routes that only it needs."""
