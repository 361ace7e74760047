# NOT3: A switch that passes nothing at all is said to end no IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_a_tor_that_drops_everything_is_not_said_to_end_no_ip_in_ip_while_late_replies_still_count`, `tests/lab/sim/test_true_notices.py::test_a_leaf_whose_last_spine_dies_is_not_said_to_end_no_ip_in_ip`

**How it showed.** In `loud:63200000` a ToR that dropped everything had `decap_limited` for 9 s. With `--reseed 1`, so had leaves whose spines were off or dead.

**Cause.** The notice needs routed probes to pass the switch. But that was taken from fading counts of replies, and above the racks was not asked at all.

**Fix.** A probe must have passed it that was sent after its last loopback.
