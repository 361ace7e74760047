# N966: Behind policers, a mended fault's alert can stay open for over 60 s

- **State:** open
- **Kind:** late or missed
- **Test:** none yet
- **Found by:** a sweep of new seeds
- **Known issue:** Where mirrors are policed and many faults come at once, a mended fault's alert can stay open for over 60 s.

**How it showed.** In `production:7800023` and `:7800037`, as at `5743450`. The draws have changed since, so those seeds are now other runs.

**Cause.** An all-clear needs 30 s of clean probes, and these trials got too few. In the second, no probe was counted for about half of the time, and the alert resolved within 2 s of its deadline.
In the first, a few hundred a second came, and twice a stray loss among them undid the odds.

**Why it is left.** Nothing had shown that the faults were over. To resolve on less would risk a false all-clear, which is worse.
