# W4: An all-clear is given for a faulty switch that is off, or a bad link that is shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_no_all_clear_is_given_for_a_part_that_no_probe_crosses`

**How it showed.** In 3 of 3 runs, though the runbook says that time counts only while probes cross the part.

**Cause.** Loopbacks that died on a shut link were counted as having crossed the faulty part, and their loss was set aside. So
`trials._follow` saw clean probes.

**Fix.** They no longer count as clean. (Commit 1cfd031.)

**Cost.** The alert of a drained part stays open until the part is back and clean.

**Attacked.** No all-clear came for a port or a rack that went off, a chip whose links were shut, or a ToR that stopped ending IP-in-IP. One came for a leaf whose links downwards were all shut ([N114](N114.md)).
