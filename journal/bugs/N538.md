# N538: A flapping fault gets an all-clear if one of its spells falls in a gap of hopsight's own

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_failures.py::test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_loss_of_quorum`, `tests/localizer/test_all_clear.py::test_clean_spells_on_either_side_of_a_gap_are_added_up_only_at_the_deadline`
- **Found by:** a tester of the core

**How it showed.** ToRs lost 2% for 3 s in every 22. The stores had no quorum for 5 s, over the second spell. Three of three alerts resolved, and
paged anew 5 s later.

**Cause.** The clean seconds before the gap were added to those after it.

**Fix.** After a gap of over 3 s the 30 s begin again, but only until the spell and its gaps have taken 50 s, since an alert must resolve within 60.
The tests fail without the fix.

**Attacked.** A second tester showed that the first fix did not mend the finder's own case: after 5 s without evidence a localizer starts afresh, and
took over the clean spell without its gap. It now keeps the gap too, and so does a standby
(`test_a_standby_does_not_clear_a_fault_for_a_spell_that_fell_in_a_loss_of_quorum`).

**Cost.** An all-clear after such a gap can be up to 20 s later.

**Limit.** A fault that is not seen for 50 s is still cleared. It cannot then be told from one that has ended, which is due its all-clear. For a localizer
whose process is new, see [N891](N891.md).
