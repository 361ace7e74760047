# N26: A leaf's quiet loss on its way up is not alerted beside a dead spine

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_leafs_loss_beside_a_dead_spine_is_named_where_it_has_several_uplinks_left`; what is left: `tests/lab/sim/test_total_loss.py::test_a_leafs_loss_beside_a_dead_spine_is_named_on_other_seeds_too`
- **Known issue:** While one of a leaf's two spines is dead, quiet loss on its way up cannot be told from its last link's. The page names both, but it may be late or not come; the leaf then reads `partial`.

**How it showed.** 0.3% on the way up from a leaf, one of whose two spines was dead, was not alerted. Its margin stayed below 0.

**Cause.** The replies that the dead spine takes were last copied by the same leaf. They far outnumbered its own losses when all were scaled
down to 40, and made its loss look like a black hole.

**Fix.** Whole runs that may have gone to a neighbour that is known to drop nearly all are no longer weighed in the switch's trial
(`nearby._may_have_gone_to_dead`). They could never be listed against it. With three spines, 0.1% is paged within 0.7 s.
Without the fix two seeds of three had no alert in 5 s. With four spines it was alerted before too.

**With one uplink left, no alert can be both given and sure to be true.** Take a leaf without egress copies, and one dead spine of two.
In A the leaf loses 0.1% of all that goes up. In B it is sound, and the other spine eats 0.1% of what enters from it. Whatever goes to the dead spine
dies in both. Whatever goes to the other is lost as often in both, with the same last copy. So an alert for the whole leaf pages a sound switch in B,
and one for the link puts a whole switch's fault on one link in A, which `alerts_precise` forbids. The leaf reads `partial`.

**Since a page can say "this link or its switch",** that is true of both. The [one rule for links](../doubts.md#folding-the-rules-behind-the-doubts) weighs the last link, and the first test now passes.
So did two of three other seeds. The third had no page, and why was not traced.
