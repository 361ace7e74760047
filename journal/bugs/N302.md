# N302: A bad link's alert is resolved when its far end is switched off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_no_all_clear_is_given_for_a_link_whose_far_end_is_off_or_dead`
- **Found by:** a tester of the core

**How it showed.** On real processes, 4 of 6 links that lost 5% on the way down were resolved 30 to 40 s after the `peer` that their alerts named was
switched off.

**Cause.** `Evidence.is_drained` took a link to a switch that no loopback reaches for one that only looks shut, as when that switch ends no IP-in-IP.
The loopbacks that died on it then counted as clean.

**Fix.** A link also counts as drained while its far end is off or dead. The tester's case now keeps all four alerts open.
The test fails without the fix.
