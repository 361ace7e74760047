# CLI12: A `last_hop_loss` warning never resolves at a prober's own ToR, or at one with no mirror

- **State:** fixed
- **Kind:** other
- **Test:** `tests/repair/test_warnings.py::test_loss_at_the_ports_of_a_tor_without_a_mirror_is_seen_to_end`, `tests/repair/test_warnings.py::test_loss_at_the_ports_of_a_probers_own_tor_is_seen_to_end_once_that_is_healthy`

**How it showed.** In an independent test on real processes, the warning was still open 45 s after its notice had ended.

**Cause.** Its end needed a bound on the ports' loss, which the API gives for neither switch.

**Fix.** Above the racks `healthy` will do, since it tests those ports. For a ToR with no mirror, the localizer's own bound does.
