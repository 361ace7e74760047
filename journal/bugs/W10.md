# W10: A black hole stays `loss` at a ToR without egress copies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_kinds.py::test_a_black_hole_is_called_one_at_a_tor_without_egress_copies`

**How it showed.** In 2 of 2 simulated runs.

**Cause.** A black hole is told by sending lost flows again. `streams._for_repeats` sent flows to hosts, whose deaths there cannot
be told from the hosts' own drops.

**Fix.** At such a ToR, loopbacks are the flows that are sent again. (Commit 286697e.)
