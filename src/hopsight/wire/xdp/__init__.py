"""Rings on real interfaces, by AF_XDP. Packet sockets take what these leave, and serve where they cannot be had."""
