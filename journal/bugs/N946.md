# N946: A ToR that eats everything for its hosts is not paged if that began before every localizer's start

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_in_a_gap.py::test_a_tor_that_eats_all_for_its_hosts_is_paged_if_every_localizer_was_restarted`
- **Found by:** the tester who found [N945](N945.md)

**How it showed.** In the simulator: the only analyzer is killed for 2 s, and [N122](N122.md)'s fault begins meanwhile. It is never paged.
By reading, it is the same when only the localizer in charge is that new, and after a localizer has met an error.

**Cause.** A rack to which no route leads yet gives the same copies, so one that was never seen to be reached is left alone. N945's fix keeps that fact in the localizer's memory, and no view has it.

**Fix.** The ledger keeps that fact, by name: see [remembering.md](../remembering.md). A fault that is older than the ledger still looks like a rack without a route.
