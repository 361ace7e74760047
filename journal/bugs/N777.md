# N777: Background loss gives an east-west fault the direction `down`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_few_losses_to_background_on_the_way_down_give_an_east_west_fault_no_direction`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7100025`, once [N770](N770.md) had moved its random draws, for a spine's east-west black hole of 0.1%.

**Cause.** Two losses on the way down were enough to name that direction, among 30,000 probes.

**Fix.** They must also be beyond background. The test fails without the fix.

**Cost.** A quiet fault's alert says `any` a little more often.
