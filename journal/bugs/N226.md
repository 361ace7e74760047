# N226: Bit errors that are due a page are settled as a warning

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_search.py::test_loss_that_goes_with_size_is_not_settled_as_a_warning_by_small_probes`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:4200000` a border lost 0.1% of its large packets to bit errors. It was given a warning for 0.02%, and followed with
small probes.

**Cause.** A trial that has lost small probes sends mostly those. They showed that the loss was far under the critical one, and that settled it.

**Fix.** A warning is not settled until the large probes by themselves rule out the critical loss, and the trial sends those meanwhile. Without the
fix five of the test's eight seeds fail.

**Cost.** About 7,000 large probes for each proof of quiet loss.
