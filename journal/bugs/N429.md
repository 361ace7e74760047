# N429: A ToR without a mirror that drops all replies on one uplink gets no notice

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_side_by_side.py::test_a_tor_without_a_mirror_that_drops_replies_gets_a_notice`
- **Found by:** tracing [N427](N427.md)
- **Known issue:** If a ToR has no working mirror and drops all that its hosts send up one link, there is no `unobserved_loss` notice. The ToR reads `unobserved`.

**How it showed.** Half of a rack's replies died in the simulator, with no notice, both before N427's fix and after it.

**Cause.** Those losses cannot be placed, so they are in no trial, and the notice comes from a trial. Loopbacks that turn at the ToR are spared, and with so many replies missing its hosts read as slow.

**An attempt that failed.** We gave the notice where a large share vanishes so, the hosts are not slow, and loopbacks die on one of the ToR's links. Neither of the last two holds here. Without them stalled hosts would get it.

**Left to try.** Hosts that drop would leave the replies spread evenly over the leaves. Here all that come home do so by one.

Its test passed from `765e74f6` to `ba702dda`, probably by [LOUD3](LOUD3.md)'s fix, which was then undone.
