"""Telling other tools of alerts: Alertmanager, and signed webhooks."""
