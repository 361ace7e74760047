# N751: An alert is updated for a neighbour's black hole, long after its own fault has ended

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_neighbours_black_hole_does_not_change_the_kind_of_a_fault_that_has_long_been_gone`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7200032` the fault of spine-3-1 ends at 13.9 s. At 41.5 s its alert, which was about to resolve, was updated to `blackhole`, with probes that were 28 s old.

**Cause.** A leaf below it had a black hole by then, and ate its copies, so those flows were last seen at the spine. A few such losses made the spine's fault seem to be going on.
A kind may be put right without a proof, however old the last one is.

**Fix.** A fault that has been gone for 10 s must be proved again before its kind may change, as it must before it explains other losses.

**Cost.** The kind of a fault that comes back after 10 s is put right only with its next proof.
