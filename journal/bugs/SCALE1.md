# SCALE1: A prober ignores orders in which a marked boost follows an unmarked one

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_orders.py::test_orders_are_taken_though_a_marked_boost_follows_an_unmarked_one`; its `small` case is expected to fail
- **Known issue:** In a fleet of under about 300 racks, loss that only loopbacks meet can take a second or two longer to be suspected.

**How it showed.** At full size, bit errors on a ToR's way up were the latest faults. One lost 16 probes of its route's boosts in a second, and
got no marked boost for ten. The cells ordered about eight of those a second, and the probers sent two.

**Cause.** A prober checks a message's boosts as a plan, in which marked segments must come first. The localizer lists them as they arose. So the
whole message was dropped, without a count, whenever another route's first boost came before a marked one. Its streams came again with the next, but not its boosts.

**Fix.** A busy prober sorts the boosts first. Others do not yet: that changes what small fabrics send, so the simulations that are pinned to seeds have to be gone through with it.
Few routes wait for a boost at once there, and the delay was not measured. The fix is to drop the condition in `OrderBook.take`.
