# CITED1: A probe that an alert lists can read `insufficient_evidence`, and a test of the console then fails

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/analyzer/test_verdict.py::test_the_tors_numbers_show_a_drop_though_the_analyzers_may_have_lost_copies`; `tests/api/web/test_night_shift.py::test_inject_see_the_alert_open_its_evidence_acknowledge_and_lose_the_api` shows it by chance
- **Found by:** a whole test run on `9cb668eb`, in which the other 5,922 tests passed

**How it showed.** The test opens the first probe that an alert lists, and expects `network_timeout`. That probe was seen entering the faulty ToR and not leaving it, and read `insufficient_evidence`. On eight real clusters with four such faults each, all 99 listed probes read `network_timeout`.

**Likely cause.** The localizer lists a probe by its trace, while the analyzer withholds `network_timeout` for a whole round if it may have lost copies itself: after an overflow, or when the set of live analyzers has changed. The machine was busy.
Missing copies alone do not do it: in 16 simulations of that fabric, all 203 listed probes read `network_timeout`. That run's record was not kept, so this is not confirmed.

**Fix.** Such a round's probe now reads `network_timeout` if the ToR's sequence numbers show that its egress copy was never made. The test is unchanged.

**What is left.** The outcome is still withheld if the analyzers did lose so many copies that the mirror reads lossy, or if both of the batch's analyzers failed. It is then true.
