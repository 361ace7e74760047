# LIFE5: Beside a shut link, a mended link never leaves the alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unmet_faults.py::test_a_mended_link_leaves_the_alert_beside_one_that_is_out_of_use`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A ToR's bad uplink was paged and shut. Its other uplink lost 1% for 8 s, and was still named 65 s later.

**Cause.** `Alerting._tell_mended_link` drops a part only while another is losing probes. One that is shut loses none, and is not over either.

**Tried.** Dropping it also while the other is out of use. That passed this test. It was not tested further, and is not included.

**Later.** That change is now in, and the test passes.
