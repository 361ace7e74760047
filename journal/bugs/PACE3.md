# PACE3: On a full machine, probes leave in bunches and miss up to half of all short outages

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_large_probes.py::test_a_busy_probers_thread_has_its_next_slice_in_hand_while_it_sends_one`, `tests/prober/test_large_probes.py::test_a_late_slice_is_hurried_only_if_the_next_is_waiting`

**Found by** a look at the slowest faults in drills of an eighth of the fleet.

**How it showed.** Faults that drop everything for 2 ms at a time took 4 to 6 s to page. The times at which probes left covered 55 to 78% of such outages.

**Cause.** The sending thread fell silent whenever the main thread was held up, and then sent its next slice in a hurry.

**Fix.** It has its next slice in hand, and hurries only while another is waiting. It met 91% on idle cores, and 9 to 20 points more than the old code on crowded ones. [The runs](../what-the-probers-send.md).

**Cost.** Each step of a busy prober's follow-up takes 10 ms longer.
