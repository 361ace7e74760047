# N229: An early alert lists probes that were not its switch's

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_stray_losses_from_before_a_fault_are_not_listed_where_it_has_plenty_of_its_own`; `hopsight sweep replay production:3700017` showed it on 777bcf0
- **Found by:** running the seeds of [N5](N5.md) again

**How it showed.** `spine-2-0` was rightly paged 0.3 s after it began to eat 0.1% on the way up. But the wire bore out only one of the three probes
that the alert listed.

**Cause**, as far as traced. One was told of 0.1 s before the fault began. Another was lost east-west, which the fault spares, and a known fault of
0.1% could have lost it. `proof._surest` ranks losses by their share and their mirrors, and lists as few as three, though 17 were sure.

**Fix.** Losses from before a lull, and those that a known fault may have taken, are listed last. As many are listed as before. The test fails without the fix.
The seed was not run again: it showed this only on 777bcf0.
