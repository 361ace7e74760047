# SAFE6: A glob leaves out the hosts of a prober's ToR

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_a_glob_means_the_hosts_on_a_probers_tor_too`

**How it showed.** An independent test of the commands, on real processes, found it. `srv1-*` was clear while one of its eight servers had a dead link.

**Cause.** Names were matched only against the racks' NICs. So was a host that has one port in a rack and another above the racks.

**Fix.** Those NICs are matched too. Their switches are on the paths, and their hosts are listed as not measured.

**Cost.** A stored topology lacks the names of hosts that are not probed at all. Where there are any, no glob is `clear`.
