"""Probes, resets, IP-in-IP and ERSPAN as bytes, and the sockets that carry them."""
