# N966: A mended fault's alert can stay open for over 60 s

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_an_alert_resolves_in_time_behind_policed_mirrors_while_analyzers_fail_in_turn` for what is left; `tests/localizer/test_all_clear.py::test_an_all_clear_that_is_nearly_due_gets_most_of_a_policed_mirrors_room` and those after it, `tests/localizer/test_spells.py`
- **Found by:** a sweep of new seeds
- **Known issue:** Behind policers, a mended fault's alert can stay open for over 60 s: about one in 50 while nodes fail every 8 s.

**How it showed.** In `production:7800023` and `:7800037`, as at `5743450`. The draws have changed since, so those seeds are now other runs.

**Cause.** An all-clear needs 30 s of clean probes, and these trials got too few. In the second, no probe was counted for about half of the time, and the alert resolved within 2 s of its deadline.
In the first, a few hundred a second came, and twice a stray loss among them undid the odds.

`production:9300013` showed why. All the followed faults share 30% of a policed mirror's room, and one whose switch is suspected again shares what is left with forty suspects: it got 400 probes a second of the 2,600 that it asked for.
And strays from every way through the switch were set against the probes of one way.

**Fix.** The odds that an all-clear needs are unchanged. From its 35th clean second, a fault that still lacks them is served first, with up to 70% of the room, and only strays at its own place count against it.
On that day both late alerts now resolve in time, 33 and 42 s after their faults. Only the second shows this fix: the first had other draws.

**In large fleets,** two to five alerts of 300 still stayed open too long, and three in a hundred while a node failed every 30 s.
Their clean spells had been ended by a neighbour's losses, by a policer or by one stray, or lost at a takeover. [rates-and-all-clears.md](../rates-and-all-clears.md#late-all-clears) has those five causes and their fixes; [TRU3](TRU3.md) and [TRU6](TRU6.md) are two more.
An earlier guess, that losses which only crossed a link ended its spell, was dropped because three hand-built cases kept theirs. The bench shows it only while the neighbour is kept from being proved.

**What is left.** The audit's `crowded` scenario, seed 9873, still had one all-clear of 48 after 79 s. A leaf's spell of 34 s was ended 3 s after a prober and two analyzers came back, beside a faulty border, though its holder never saw the fault.
So it was one of the rules that end a spell without weighing: `may_go_on_unnamed`, `may_eat_runs` or `has_lone_losses`. Which one was not traced.

Each new holder also has to gather its own odds, which behind a policer takes about 20 s.

**Second fix.** Four losses end a spell, and so few do not show whose they are. They are now judged again as their count grows, and if they turn out another's, the spell goes on with a gap (`Trial.mend_spell`).
The odds that an all-clear needs are unchanged. Three more sorts of unproved loss count as another's:

| loss | where it showed |
| --- | --- |
| all on the link to one neighbour, while the other links that the fault had hit are clean | the test that used to fail |
| whole runs, where the fault took single probes and was no black hole | `production:61000039`, which then resolved in time |
| probes for hosts that are known to be slow | `production:61000035` |

In `production:61000006` a ToR's policer had been forgotten, and its next overrun ended the spell of mended outages. The expected failure shows that. With the fix that seed had other draws, and another ToR's black hole stayed open too long; that was not traced.
`production:61000035` was not run again.

**Third fix.** That expected failure now passes: loopbacks that are lost as a policer loses them are not the own losses of outages that had taken routed probes.
`has_lone_losses`, one of the three rules suspected above, was caught ending a spell of 28 s in `production:82100107`. It weighted each loss by how few probes were being sent just then, so eight strays read as a fault.
It now divides them by the probes of the spell. [open-faults.md](../open-faults.md#late-all-clears) has the measurements. No run at full size has been made since, so the known issue stays, with no test that fails.

**Fourth fix.** In two runs of `larkfield-plain-mirrors` one alert each never resolved while its localizer lived. A fault of large probes is retested only while no more of their copies are missing, less those of small ones, than at its proof.
A policer had been taking small copies just then, so the bar was -0.33 or -0.39, and a sound mirror never passed it. The bar is now at least 0 (`tests/localizer/test_retest.py`). In ten other large runs the all-clear of every fault that was alone at its switch came within 57 s.

**Fifth fix.** A trial that rested while a prober shed lost most of its clean time: see [DECI12](DECI12.md). No run at full size has been made since.

**It has an expected failure again.** A leaf's 0.2% is mended, every mirror is policed to 1,500 copies a second, and one of two analyzers is killed every 8 s. On none of seeds 1 to 6 had it resolved 60 s after the repair; at 2,500 copies a second, two of six were late. Without the failures those seeds resolved within 32 s. Which rule holds the alert open was not traced.
