"""The switches' own state, over gNMI: see docs/gnmi.md. It adds to what probes show, and never stands in for them."""
