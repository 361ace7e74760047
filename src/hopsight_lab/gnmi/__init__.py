"""The lab's switches over gNMI, with a feed that can lag, stop or lie."""
