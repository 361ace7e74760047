# N320: A sound prober stands down again and again while its racks are off

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_partial_cuts.py::test_a_prober_whose_racks_are_off_is_not_taken_for_cut_off_where_no_loopback_returns`
- **Found by:** a tester of the fixes for N302 and N312

**How it showed.** On real processes, 3 times of 3, where the borders end no IP-in-IP and one prober's hosts were all off: a fault of 0.1% elsewhere
was not paged in 25 s, and a false `prober_loss` came and went. The fix for [N312](N312.md) brought it.

**Cause.** With no loopback to return, silent hosts looked like cut links. And a prober that had stood down had nothing to send, so its rest ran out.

**Fix.** A prober that no reply reaches also probes 16 hosts all over the fleet in each round, and stands down only if none of those answers either.
The tester's two cases now page in under 5 s with no false notice. The test fails without the fix.
