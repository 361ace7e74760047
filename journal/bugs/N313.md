# N313: A localizer that cannot reach one prober stays in charge

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_partial_cuts.py::test_the_racks_of_a_prober_that_is_cut_off_in_part_are_alerted_in_time`
- **Found by:** a tester of the core

**How it showed.** On real processes, twice, with only that one path cut: faults of 0.1% in that prober's racks were not paged until the cut ended,
though two standbys heard everything.

**Cause.** A localizer counted as cut off only if no prober at all reported to it.

**Fix.** Localizers tell each other how many probers and analyzers they reach. One that has for 1.5 s reached fewer than another counts as cut off.
The test fails without the fix.

**Cost.** A field more in their message.
