# C11: `hopsight alerts --follow` says nothing when every prober dies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_terminal.py::test_a_follower_is_told_when_every_prober_has_gone`

**How it showed.** A real cluster was blind, with no notice, in 4 of 4 readings.

**Cause.** `NoticeChanges.show` ignored `coverage.blind`.

**Fix.** The follower is told that hopsight is blind. (Commit e1e0459.)
