# M7: A ToR that drops only large packets is updated to `down`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_lossy_switch_is_not_called_down_between_two_rounds_of_the_census`

**How it showed.** In that seed, once the other fixes for loud faults were in.

**Cause.** Only the census got through that ToR, and news of it can be older than `DOWN_S`.

**Fix.** A lossy switch is called down only after three silent rounds. (Commit ef155fe.)
