# L7: One rack's burst of losses makes quiet faults slow to be suspected everywhere

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_one_racks_run_of_losses_is_not_taken_for_noise_at_the_borders`

**How it showed.** In a large fleet each lost probe elsewhere was worth a third as much.

**Cause.** `screen._add` counted the burst as noise at every border, 10 to 25 times the background.

**Fix.** It mostly counts against that rack alone. The median time to suspect a fault fell from 8.1 to 3.4 s. (Commit c7e91e7.)
