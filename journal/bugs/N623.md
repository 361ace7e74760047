# N623: An alert for corruption turns into one for plain loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_corruption_is_not_taken_back_while_some_probes_are_still_seen_damaged`
- **Found by:** running the seeds of [N4](N4.md) again

**How it showed.** In `production:3700016` a border damaged 0.12% of what came from one spine. The alert said `corruption`, and 9 s later `loss`.

**Cause.** A probe that is damaged after its last copy is only seen to be lost. Twice in a row, those were most of the few that a proof lists.

**Fix.** `corruption` is not taken back while any of the fault's losses is seen damaged. The test fails without the fix. The seed no longer shows it.

**Cost.** None known.
