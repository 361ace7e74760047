# SAFE17: No drain is `safe` in a fabric whose core has no host below it

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/test_unknown_parts.py::test_a_core_that_joins_the_racks_may_be_drained_while_another_is_left`

**How it showed.** An independent test of the clients and connectors got no `safe` in 450 drains of a sound fabric.

**Cause.** A core below the probers is numbered among the ToRs, and a ToR is relied on only if its hosts' ports are measured.

**Fix.** A switch with no hosts is judged by its links.

**Cost.** None.
