"""Talking to an etcd cluster."""
