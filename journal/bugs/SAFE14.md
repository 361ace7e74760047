# SAFE14: The past reads `clear` after the links between buildings have changed

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unknown_parts.py::test_the_past_is_not_clear_once_the_ways_between_buildings_have_changed`, `tests/repair/test_unknown_parts.py::test_the_past_is_not_clear_if_it_had_paths_that_are_gone`, `tests/repair/test_unknown_parts.py::test_the_past_is_not_clear_for_a_family_that_was_not_probed_yet`

**How it showed.** An independent test of the clients and connectors removed a lossy link between buildings from the topology, and asked about the time of its loss. A removed core, and a span from before IPv6 was probed, had the same effect.

**Cause.** Today's paths are laid over the past, which holds only for switches that are wired as they were. That test covered only uplinks and hosts, and only the switches on today's paths.

**Fix.** A switch's identity also covers its links that are not probed, the ways between buildings, and which of its hosts are probed in both families. A rewired switch beside today's paths counts too.

**Cost.** Such a span is `unknown`, and does not list the alerts of a link that is gone; `hopsight timeline` has those.

**A regression, mended.** Identities that earlier releases stored lack the new parts, so after the upgrade any change of topology made the whole past of a dual-stack ToR read `unknown`. An independent test of the upgrade found it. Stored identities now name their formula, and those of an earlier one are worked out anew from the stored topology (`tests/repair/test_timeline_store.py`). If that topology is no longer stored, the span reads `unknown`.
