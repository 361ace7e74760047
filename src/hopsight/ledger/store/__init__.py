"""One etcd node that hopsight runs, and the guard that decides when and how it may start."""
