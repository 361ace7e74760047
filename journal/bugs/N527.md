# N527: Beside a lossy prober, a top switch's page is not narrowed from a link to the switch

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_top_switch_that_eats_probes_is_named_beside_a_prober_that_loses_more`
- **Found by:** a tester of the core
- **Known issue:** While one of two probers has a `prober_loss` notice, a top switch that drops less than that on the way in, with its copies, is alerted late or never; stop that prober.

**How it showed.** One of two probers lost 5% of what it sent, and a border ate 2% on the way in. On real processes it was paged after 28 s, or never;
without the prober's loss, after 2 s.

**Cause.** The lossy prober's probes show nothing, and the other prober stays as good an explanation as the border.

**Attempts that failed.** Sending controls from the sound prober by way of the other border, as where there is only one prober; and comparing the
borders on that prober's links alone ([N422](N422.md)). With both, three seeds still had no alert, so they were taken back.

**Since [DET1](DET1.md)** the page for the sound prober's link lists the whole switch as its other cause, and the test passes. It does not yet become exact.

**Refiled.** That page is true, since it lists the switch. It is vague.
