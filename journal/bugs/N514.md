# N514: The alert of a shut link ends as if mended when the link leaves the topology, or its far end is renamed

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_new_topology.py::test_an_alerts_end_says_that_its_link_has_gone_and_a_renamed_link_is_found_by_its_interface`
- **Found by:** a tester of the operator's tools

**How it showed.** An acknowledged critical alert got a plain `resolved`, 35 to 50 s after the change.

**Cause.** The link was looked for by its peer's name alone. Without it the whole switch was followed, and its other links earned the all-clear.

**Fix.** The link is also found by its interface. If it is gone, or the topology names no interfaces, the alert ends with a note that says so. The
test fails without the fix.
