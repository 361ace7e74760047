# N966: Behind policers, a mended fault's alert can stay open for over 60 s

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_all_clear.py::test_an_all_clear_that_is_nearly_due_gets_most_of_a_policed_mirrors_room`
- **Found by:** a sweep of new seeds
- **Known issue:** Where mirrors are policed and many faults come at once, a mended fault's alert can stay open for over 60 s.

**How it showed.** In `production:7800023` and `:7800037`, as at `5743450`. The draws have changed since, so those seeds are now other runs.

**Cause.** An all-clear needs 30 s of clean probes, and these trials got too few. In the second, no probe was counted for about half of the time, and the alert resolved within 2 s of its deadline.
In the first, a few hundred a second came, and twice a stray loss among them undid the odds.

`production:9300013` showed why. All the followed faults share 30% of a policed mirror's room, and one whose switch is suspected again shares what is left with forty suspects: it got 400 probes a second of the 2,600 that it asked for.
And strays from every way through the switch were set against the probes of one way.

**Fix.** The odds that an all-clear needs are unchanged. From its 35th clean second, a fault that still lacks them is served first, with up to 70% of the room, and only strays at its own place count against it.
On that day both late alerts now resolve in time, 33 and 42 s after their faults. Only the second shows this fix: the first had other draws.

**What is left.** It has not been shown to be enough at full size, where two to five alerts of 300 stayed open too long.

**On real processes, at 1,200 switches.** In `tenth-production`, seed 9000101, a leaf's link resolved 72 s after its fault: 30 s after a fault was proved at another of its spines. The leaf had dropped no marked probe meanwhile.
The guess was that losses which only crossed the link had ended its clean spell. A rule against that was written and taken out again, since three hand-built cases kept their spells without it. So the cause is not known.
With owners failing every 19 s at 12,000 switches, two runs of six also had late all-clears, before the fixes below.
[TRU3](TRU3.md) and [TRU6](TRU6.md) are two more causes. The audit's case, a leaf above policed ToRs, did not show in four small simulations.
