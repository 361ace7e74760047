# ADMIT3: A switch whose maintenance was confirmed just before an outage is paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_after_an_outage.py::test_maintenance_that_was_confirmed_just_before_an_outage_bars_an_alert`, `tests/api/test_admission_without_the_ledger.py::test_maintenance_that_one_node_confirmed_bars_a_firing_and_a_rise_but_no_other_update`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** Two stores died within a second of a ToR's maintenance being confirmed. The work began 15 s later, and paged.

**Cause.** Every node read the maintenance once a second, and left the rest to the ledger. Not even the node that had confirmed it knew of it.

**Fix.** A node reads a change of maintenance back before it confirms it. In an outage the localizers carry the newest reading to every api node, and the first of those bars the event. See [the decision](../one-admission.md).

**Cost.** If the quorum is lost between the commit and that read, the request gets 503 although it was stored. It is safe to repeat.
