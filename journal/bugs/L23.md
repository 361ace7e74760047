# L23: No `hosts_off` or `hosts_silent` for a rack while nodes fail

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_what_is_told.py::test_racks_that_are_off_or_silent_get_their_notices_while_the_probers_fail_in_turn`

**How it showed.** In the audit (L22, L23). In a simulation with a node failing every 8 s, such notices came after up to 18 s, and those
already given lapsed for 12 s.

**Cause.** A prober calls a NIC silent after 6 s of unbroken probing. It began again after every gap, as when a node failed,
and whenever a rack changed hands.

**Fix.** Probers also list the NICs that have not answered for a second, and the localizer adds up the time for which each was probed in vain.
That must come to 2.5 s, and have begun 5 s ago.
In a like simulation all 16 notices then came within 8 s, and stayed. The audit was not run again.

**Cost.** A prober's report has one more field. A rack's new prober can call a NIC silent after 5 s.
