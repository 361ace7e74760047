# CITED1: A probe that an alert lists can read `insufficient_evidence`, and a test of the console then fails

- **State:** open
- **Kind:** other
- **Test:** `tests/api/web/test_night_shift.py::test_inject_see_the_alert_open_its_evidence_acknowledge_and_lose_the_api`, by chance
- **Found by:** a whole test run on `9cb668eb`, in which the other 5,922 tests passed

**How it showed.** The test opens the first probe that an alert lists, and expects `network_timeout`. That probe was seen entering the faulty ToR and not leaving it, and read `insufficient_evidence`. On eight real clusters with four such faults each, all 99 listed probes read `network_timeout`.

**Cause.** Not traced. The localizer lists a probe by its trace, while the analyzer withholds `network_timeout` if it lost copies itself, or if the mirror may have missed this one. The lab's mirrors lose 1%, and the machine was busy. The rules for outcomes are those of `ce5227de`.

**Fix.** None yet. The test is unchanged.
