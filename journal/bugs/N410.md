# N410: A sound spine is paged for a leaf's fault, on losses whose egress copies went missing

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_losses_that_lack_an_egress_copy_by_chance_do_not_put_a_leafs_fault_on_one_spine`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500047` again, after [N400](N400.md)'s fix. `leaf-0-2` ate 0.1% from both of its spines. `spine-2-1` was paged for its link to it, and the leaf for its other link.

**Cause.** A link's fault needs no control at its far end if most of its sure losses lack the egress copy, since those were dropped inside the switch. The spine's mirror was missing about
a tenth of its copies. Of 81 losses, the 16 that lacked that copy by chance were the only sure ones, so all the sure ones lacked it.

**Fix.** It must also be most of all its losses, each by the chance that it is its own. The seed, taken up from 42 s, names no spine, and pages the whole leaf after 4.5 s. The test fails without the fix.
