# N773: Heavy loss of every size is said to be mainly of large packets

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_large_packets_are_taken_back_if_small_ones_are_lost_as_often_though_fewer_are_sent`, `tests/localizer/alerts/test_what_is_said.py::test_small_probes_that_were_lost_and_got_no_row_do_not_count_as_spared`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7200026` a ToR lost 89% of all sizes. Its page said `large_packets`, and stayed so.

**Cause.** The analyzers keep four rows of a look for each place. Twelve small runs were lost among hundreds of large ones and got no row, so they seemed to have passed.
The claim was then taken back only if more small probes were lost than large ones, and far fewer are sent.

**Fix.** It is also taken back once two proofs show that small probes are lost at least half as often. The test fails without the fix.

**An attempt that was dropped.** To give a rare size or class rows of its own, which would keep the first page true too. It changes what every loud fault is weighed on,
and two simulator tests failed on the code that had it.

**The first page.** Each row now says what share of the losses that it stands for were of another size or class, and those do not count as spared ([rule 3](../exit-rules.md)).
This is shown only on built evidence: twelve simulated runs of a ToR that lost 89% did not bring the bug back.
