# SAFE21: A member that LACP has left out counts as a path if no LACP state comes, and one that is sent as 1 counts as left out

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_cables.py::test_members_that_are_up_do_not_count_if_no_lacp_state_comes`, `tests/repair/gnmi/test_cables.py::test_with_lacp_turned_off_a_member_counts_only_while_frames_arrive`, `tests/repair/gnmi/test_state.py::test_lacps_word_is_read_in_each_form_and_any_other_is_unknown`

**How it showed.** An independent test with inputs from real gear took the LACP model away, as on community SONiC. A drain that left a rack one cable of four was `safe`. With booleans sent as 1, as Junos does, every sound member read as down.

**Cause.** No LACP state was taken for plain links, and any value but `true` for false.

**Fix.** A member counts by the word of LACP, or with `lacp: false` by the unicast frames that it receives. A value that cannot be read makes the port unknown.

**Cost.** Routed parallel links on a switch with no LACP at all need `lacp: false`, and the answer says so.
