# O7: The earlier localizer gives wrong details in its alerts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** none: the code that had the bug is gone, and its cases were not made into tests

**How it showed.** On real processes at 89bdff4, 8 of 206 alerts had a wrong detail: the direction (3), "large packets only" (2),
one class only (1), 1.8% for 0.1% (1), and congestion updated to `loss` (1).

**Cause.** Not looked for.

**Fix.** That localizer was [replaced](../two-checks.md). On the same scenarios its successor had 0 of 206 wrong. It has wrong
details of its own elsewhere: see [W6](W6.md) and X7. (Commit 1d06913.)
