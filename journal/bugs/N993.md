# N993: Where copies of large packets are lost, a dead ToR reads as out of service

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_dead_or_shut.py::test_a_dead_tor_is_not_taken_for_off_since_its_leaves_copy_large_loopbacks_and_no_larger_probes`
- **Found by:** a sweep of new seeds

**How it showed.** In `real-gear:8200006` a dead ToR had an `out_of_service` notice for four seconds, and was paged after nine.

**Cause.** Half of the routed probes for its rack were large, and died unseen. So too few seemed to die for its links to be dead. That is allowed for at a mirror which is known to lose large copies.
But a leaf's mirror is measured by loopbacks, which have shed enough headers by then to fit.

**Fix.** It is also allowed for wherever a top switch loses its large copies. The ToR is now paged after 0.6 s.

**An attempt that failed.** We first guessed that the allowance was too small, and kept such a link from reading as shut. That changed nothing, since the allowance was never made.
