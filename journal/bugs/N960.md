# N960: A ToR is paged for one link and the whole of its other leaf

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_a_tor_is_not_named_for_one_leafs_link_to_it_and_the_whole_of_its_other_leaf`
- **Found by:** the tests, once several changes were merged

**Cause.** A whole switch is named only if its losses lie on several links. Those on the second link counted, though the weighing gave the ToR only 57% of each.

**Fix.** A loss counts there by how much likelier it is to be the switch's than not. In that run the leaf is now paged after 1.0 s, and the link after 1.2 s.
