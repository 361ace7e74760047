# B-U2: Two bad cables read as the whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py`
- **Found by:** a trial as a new user

**How it showed.** Two server cables at 0.5% and 1% gave "drops 1.27% of packets; 64 servers affected".

**Cause.** A fit is of one fault, and two ports fit their side of the switch better than either port. The rate was that of probes aimed at the bad ports.

**Fix.** A wide fit whose losses lie on few ports is weighed one port at a time, and the alert lists each as a part. See [growing-alerts.md](../growing-alerts.md).
