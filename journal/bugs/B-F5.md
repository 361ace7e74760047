# B-F5: A flapping fault gets an all-clear after one prober dies, and the drill passes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_flapping_in_a_failover.py`; for the check, `tests/lab/checks/test_checks.py`
- **Found by:** drills with failing nodes

**How it showed.** Four ToRs lost 2% in three short spells, 22 and 24 s apart. One of two probers was killed just before the second. The alerts of its two racks resolved at seconds 32 and 34, and paged anew at 48.

**Cause.** A gap counted only if no prober at all was sending: see [N937](N937.md), which has the fix.

**Why the drill passed.** `no_false_all_clear` looks at one event at a time, and only at those that are due an alert. Each spell was an event of its own, too short to be due.
`no_all_clear_between_spells` now takes events that differ only in their times, and are under 28 s apart, as one fault.
