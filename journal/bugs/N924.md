# N924: After a spell of load, watches keep a prober behind for good, and switches stay `partial`

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_caps.py::test_watches_do_not_keep_a_prober_under_the_pace_that_would_make_them_needless`
- **Found by:** a tester of the fix of [N919](N919.md), and the test suite

**How it showed.** `tests/lab/linux/test_linux_clos.py` failed again, at 41e1886, just as in N919: 60 s after the hosts' load had ended, five of seven switches still had too few probes.
Its archive shows 12,400 baseline probes a second before the load; and after it about 2,500, beside 3,000 to 5,000 that were ordered, until the end.

**Cause.** Under the load the prober shed its baseline, so every switch got a watch. In a fabric of software switches the prober's own core makes the copies, and a marked probe costs it several times as much as another.
So the watches kept it behind, and the baseline shed, and they were too few to earn `healthy`. With its sends made 1.6 or 2.5 times as costly, the old code stayed at about a fifth of its pace until the run ended.

**Fix.** A prober that has been under its lean pace for 5 s, with its own core over half full, leaves the watches out until it has been back at that pace for 9 s. Trials and all other orders go on. A busy prober is as before.
In the same two runs all switches were healthy 10 to 13 s after the load, and the pace returned. The test fails without the fix. The Linux test is unchanged.

**Cost.** Where the watches would have done, `healthy` comes back some seconds later. A prober that can never reach its lean pace sends no watches, so switches that those would have cleared read `partial`.
The simulator has no cores, so it does not show any of this.
