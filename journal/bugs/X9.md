# X9: False notices

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_what_is_told.py::test_replies_that_a_lossy_border_took_are_no_loss_at_the_last_hop`, `tests/localizer/test_notices.py::test_a_dead_rack_is_not_called_overloaded_for_a_slow_host_that_is_really_in_another`, `tests/localizer/test_notices.py::test_a_tor_without_egress_copies_cannot_show_that_a_host_is_off`

**`last_hop_loss` beside a lossy border** (`beside-loud:33`). A reply that the border lost, and whose two copies were late, looks as if it never
left its host. Such echoes were taken off by the run, though each lost probe can make one; and known faults were not allowed for. Both now are.

**`hosts_overloaded` for a dead rack** (`production:700014`). One of its hosts was really in a stalled rack, and its late replies counted for the rack
that the topology gave. The share of hosts that are known to have moved is now allowed for.

**`hosts_off` for stalled hosts.** Without egress copies a host that is off and one that drops everything give the same packets. Such a ToR now
gets `hosts_silent`, with a text that says so.

`production:700005`, `innocent:700009` and `loud:700003` gave no false notice when they were run again, the first and last with these fixes. What had
caused theirs was not found.

**Cost.** Beside a loud fault, quiet loss at a last hop is noticed later, or not at all; its ToR is `partial` either way.
