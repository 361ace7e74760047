# OUT4: `between` is clear for a label that has hosts which are not probed

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_between.py::test_a_label_with_a_host_that_is_not_probed_is_never_clear`

**How it showed.** Given by name, such a host made the verdict `unknown`. In a job's label it was left out without a word.

**Fix.** It is listed in `unknown_hosts`. The cost: a team whose imported label has devices that are no servers never reads `clear`.
