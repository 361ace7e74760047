# N773: Heavy loss of every size is said to be mainly of large packets

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_what_is_said.py::test_large_packets_are_taken_back_if_small_ones_are_lost_as_often_though_fewer_are_sent`
- **Found by:** a sweep of new seeds
- **Known issue:** The first page for very heavy loss may say that it is mainly of large packets, until an update takes that back.

**How it showed.** In `production:7200026` a ToR lost 89% of all sizes. Its page said `large_packets`, and stayed so.

**Cause.** The analyzers keep four rows of a look for each place. Twelve small runs were lost among hundreds of large ones and got no row, so they seemed to have passed.
The claim was then taken back only if more small probes were lost than large ones, and far fewer are sent.

**Fix.** It is also taken back once two proofs show that small probes are lost at least half as often. The test fails without the fix.

**An attempt that was dropped.** To give a rare size or class rows of its own, which would keep the first page true too. It changes what every loud fault is weighed on,
and two simulator tests failed on the code that had it.

**Not cut down.** A ToR that lost 89% by itself, in each direction and stage, was paged in eleven of twelve runs of under 1.5 s. No first page said `large_packets`, so there is no failing case to try a further fix on.
