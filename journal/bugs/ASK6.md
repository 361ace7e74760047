# ASK6: The timeline lacks a mitigated alert's acknowledgement, and later forgets that it was mitigated

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_between.py::test_the_time_in_which_an_alert_was_mitigated_stays_so_and_has_its_acknowledgement`
- **Found by:** an independent test of the clients, on real processes

**Cause.** A mitigated alert was filed with other words. Once its link was back, it was filed as one span from its firing on.

**Fix.** Those words have its acknowledgements, and its next span begins where the mitigation ended.
