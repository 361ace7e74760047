# N874: A spine's uplink that drops everything is alerted as the whole spine

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_total_loss.py::test_an_uplink_that_drops_all_is_named_though_no_copy_shows_the_replies_bound_for_it`
- **Found by:** cutting down a seed of [N325](N325.md)

**How it showed.** In `loud:8100016` a spine dropped all that left for one border, behind policed mirrors. With that fault alone, three runs of seven had an alert or an update without the link.

**Cause.** No copy shows which uplink a lost reply was to take, so only the spine's whole way up fits those. The loopbacks that die on the link are few beside them.

**Fix.** If loopbacks die on just one uplink, the others pass theirs, and every loss may have been bound for it, the fault is put on that link (`weigh._dead_way_out`). It then waits until the link is known to be dead, and not shut.
None of the seven runs left the link out. Both cases of the test fail without the fix.

**Cost.** One page came 0.6 s later. One run had no alert within 4 s, with the fix or without it ([L15](L15.md)).

**A bug of the first fix.** With a prober as the suspect, which has no uplinks, the localizer met an error: `loud:9300002` crashed. `tests/localizer/test_loud_neighbours.py::test_a_prober_has_no_uplink_to_be_dead` holds it.
