# N947: Outages that eat their copies on a ToR's way to its hosts are not alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_last_hop_outages.py::test_a_tor_with_short_outages_towards_its_hosts_is_paged`
- **Found by:** the sweep of [the exit rules](../exit-rules.md)

**Cause.** [N938](N938.md)'s fix asks for witnesses that the mirror worked: lost loopbacks, or copies within 2 ms on both sides. No loopback takes that way, and a longer outage leaves no such copy.

**Fix.** A third kind of witness (`inference/witnesses.py`). If the mirror was dark for that share of the routed runs, it would have missed the same share of the loopbacks that turned at the ToR in those seconds.
After ten outages, with under a quarter of the 40 or more uncopied loopbacks that this predicts, the mirror is cleared. Four ToRs whose hosts and mirrors failed together for 6 or 20 ms got no alert, nor did N938's seed.

Where no loopback can visit the ToR the two causes bring the same packets, and there is still no alert.
