# N950: A notice of loss at the last hop outlasts its cause by over 20 s

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_heavy_loss_at_the_last_hop_is_forgotten_soon_after_its_end`
- **Found by:** a sweep of new seeds

**How it showed.** In `innocent:7800007` hosts dropped half of their probes until second 13, and the notice stood until second 33.

**Cause.** The sum of losses fades by a factor of e in 3 s, so heavy loss took 11 s to fall under the bar. The notice's gap of 9 s came on top. `production:7800026` had the same.

**Fix.** The sum is capped at four times the bar.
