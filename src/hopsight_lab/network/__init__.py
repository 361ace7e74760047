"""The stand-in network: switches, hosts and the management path, and the processes that run them."""
