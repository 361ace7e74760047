# DET4: A black hole changes its kind 33 times in ten seconds

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_kind_whose_evidence_is_at_the_bar_does_not_go_to_and_fro`
- **Found by:** a replay of `production:61000006` with [the tested details](../tested-details.md)

**How it showed.** A ToR's black hole of 30%, above hosts that police their replies, went between `loss` and `blackhole` twice a second.

**Cause.** By reading, the repeats were at the bar, and each change to `loss` began their count afresh. Which rule they failed was not traced.

**Fix.** An alert that has gone back to `loss` once does so again only when a black hole is ruled out. The seed was not run again.
