# N790: A spine that dies as its twin is switched off in maintenance is not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dead_twins.py::test_one_that_dies_as_the_other_goes_off_in_maintenance_is_paged`, `::test_one_that_only_goes_off_with_it_is_not`, `::test_nor_is_the_one_that_is_off_once_work_begins_on_the_dead_one`
- **Found by:** a tester of the core, in the simulator

**How it showed.** In eight runs of eight, with two or three spines to a plane, both got only [L19](L19.md)'s notice.

**Cause.** No probe shows which of the two is off, and the operator's word was not used.

**Fix.** If just one of the two was in maintenance as they stopped, and the count of routed deaths says that one is dead, its links are taken for shut (`evidence/twins.py`).
The other's links are then judged as any are, and it is weighed as in [N624](N624.md). It was paged after 1.4 to 1.9 s in six runs of six.
Work that begins after they stopped counts for nothing, since it may be on the dead one. Nor does any for a localizer that never saw the two work: it gives the notice.

**Cost.** If the one in maintenance dies, with its ports up, in the moment that the other is switched off without maintenance, the one that is off is paged. That page's `ruled_out` says so, and names both.
