# N223: Outages across a switch are taken for links that flap

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_the_fault_is_alerted_in_time[late copies put some of its outages on the way down]`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700004` a spine that lost 1.5% east-west, in outages of 2 ms, waited for `link` to the end.

**Cause.** Links that flap also kill loopbacks on their way down, and four such runs were enough to suppose that. But late copies put one in twenty of
the fault's own there.

**Fix.** They must also be an eighth as many as the fault's runs; a link that flaps kills about as many each way. Without the fix the test's fault is
never alerted; with it, in 4.7 s.
