# N318: In single seconds the fleet gets more probes than `probing.budget`

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_probe_budget.py::test_no_second_is_over_the_budget_as_faults_begin`, `tests/prober/test_followup.py::test_under_the_operators_budget_what_was_saved_does_not_come_on_top_of_a_seconds_share`
- **Found by:** a tester of the clients and connectors

**How it showed.** In the audit's run `restores`, with a budget of 150: 18 of 271 seconds were over it, the worst at 176. Means over 10 s stayed under
it.

**Cause.** Follow-up may save up one second of its share, and spend that as a fault begins.

**Tried.** Two ways, each on five seeds of [N94](N94.md)'s case, where all 25 faults are now in time. Counting follow-up over a sliding second made 2
of them late. Letting it save only 0.08 s made 5 late. A late page for 5% loss is the worse bug, so both were undone.

**Fix.** The room for that burst comes from the baseline. Follow-up has 40% of what the census leaves of a budget, where it had 20%. It may spend two thirds of that steadily, and save the rest.

**Cost.** Where the budget binds, the unmarked baseline is a quarter smaller, so floors are a third higher.
