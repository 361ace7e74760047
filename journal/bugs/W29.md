# W29: The checker demanded an all-clear for a part that no probe can cross

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_an_all_clear_is_due_while_probes_can_meet_the_fault_and_forbidden_while_they_cannot`

**How it showed.** By reading. `alerts_resolve` gave a bad link that is then shut, or a fault that only loopbacks meet at a switch that stops ending
IP-in-IP, 60 s to resolve. The runbook forbids that.

**Fix.** The 60 s begin afresh when probes can meet the fault again. In return `no_unprobed_all_clear` fails an all-clear meanwhile, also for
a switch that is off (W4), if the part went out of reach during its fault or within 10 s of its end.

**Reviewed.** A short gap gave the alert all 60 s again. Now the clock only stands still during the gap, and 10 s are added for noticing its end.
