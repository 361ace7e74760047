# B-U6: A host's page says "No" while its cable loses 0.5%

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_host_ports.py::test_a_cable_that_loses_half_a_percent_has_one_steady_notice_and_its_host_no_all_clear`, `tests/api/web/test_host.py`
- **Found by:** a trial as a new user

**How it showed.** With 8 ports the notice began 7 times in 72 s. With 64 it never began.

**Cause.** Loss at the last hop was summed over the rack, where one port's is too small a share. The page said "No" whenever the switches above were watched.

**Fix.** Each NIC is compared with the others of its rack, and its test ends only on evidence (`coverage/notices/ports.py`). The page gives the bound that was measured for that host.
