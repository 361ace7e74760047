# N946: A ToR that eats everything for its hosts is not paged if that began before every localizer's start

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_in_a_gap.py::test_so_it_is_if_every_localizer_was_restarted`
- **Found by:** the tester who found [N945](N945.md)
- **Known issue:** If a ToR drops everything for its hosts, and the mirror copies too, it is alerted only by a localizer that has seen its rack reached. So it is not alerted if that begins before or while the localizers restart or take up a new topology. It reads `partial`, with `hosts_not_answering`. After a restart, check the ToR of each rack that is wholly silent.

**How it showed.** In the simulator: the only analyzer is killed for 2 s, and [N122](N122.md)'s fault begins meanwhile. It is never paged.
By reading, it is the same when only the localizer in charge is that new, and after a localizer has met an error.

**Cause.** A rack to which no route leads yet gives the same copies, so one that was never seen to be reached is left alone. N945's fix keeps that fact in the localizer's memory, and no view has it.

**Left to do.** Put it in the view, beside `mirrored`, by name for a new topology. That changes a stored format, and has not been tried.
A fault that is older than the ledger would still look like a rack without a route.
