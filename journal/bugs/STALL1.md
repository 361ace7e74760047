# STALL1: A warning grew tenfold for what its rack's stalled hosts had dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_rate.py::test_what_a_racks_hosts_drop_does_not_raise_its_tors_rate_for_lack_of_egress_copies`
- **Found by:** a sweep of new seeds

**How it showed.** A ToR that lost 0.02% had a right warning. All its hosts then dropped a fifth of their probes for 12 s. About 3 s after that ended, the warning was updated to 0.2% and said that it had grown. It went back to 0.018% after 3 s, and never became `critical`.

**Cause.** The update's table has 53 of 26,784 small routed probes lost. That is the hosts' 20% times the share of egress copies that went missing: such a probe seems lost in the ToR. Built by hand, with 3% of the copies missing, 0.03% read as 0.6%.

**Fix.** `experiment/stalls.py` leaves a ToR's routed probes on their way down out of its table, in each moment in which that would give over four times the fault's rate.

**Cost.** During such a stall the rate rests on the other probes, or on the proof. Copies whose numbers show that none is missing are not affected.
