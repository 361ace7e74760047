# N971: A sound leaf is paged for the losses of a cut-off pod that lack its copy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_no_leaf_is_paged_for_the_mtu_of_one_class_at_all_its_tors`

**How it showed.** Once the draws had moved, `leaf-1-1` was paged for a black hole of 1.9% while all the ToRs below it dropped one class's large packets.

**Cause.** The pod's losses prove nothing against either side, but only those whose last copy is from the leaf were set aside. About one in a hundred had lost that copy too, and seemed to end a hop sooner.

**Fix.** Those are set aside too, unless there are far more than missing copies would give.
