# L2: A sound leaf is paged above ToRs that police IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_policed_neighbours.py::test_the_leaf_above_policed_tors_is_not_named`, `tests/localizer/test_policed_neighbours.py::test_a_leafs_own_outages_are_proved_since_they_take_routed_probes_too`

**How it showed.** In 5 of the 6 audits before the fix, and none of the 3 after it.

**Cause.** `proof._may_be_policed` asked only about ToRs whose limit had been learnt, and short runs of probes teach no limit.

**Fix.** A leaf is not named for lost loopbacks alone where its ToRs are known to police them. A like page was seen again later,
as part of X4. (Commit 1d97635.)

**Cost.** A true outage there that takes only loopbacks has to wait.
