# SCALE1: A prober ignores orders in which a marked boost follows an unmarked one

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_orders.py::test_orders_are_taken_though_a_marked_boost_follows_an_unmarked_one`

**How it showed.** At full size, bit errors on a ToR's way up were the latest faults. One lost 16 probes of its route's boosts in a second, and
got no marked boost for ten. The cells ordered about eight of those a second, and the probers sent two.

**Cause.** A prober checks a message's boosts as a plan, in which marked segments must come first. The localizer lists them as they arose. So the
whole message was dropped, without a count, whenever another route's first boost came before a marked one. Its streams came again with the next, but not its boosts.

**Fix.** A prober sorts the boosts first. Busy ones did so sooner than the rest, for fear of the simulations that are pinned to seeds. Only about seven of 700 ever met the case, and they still pass.
The delay in a small fleet was not measured.
