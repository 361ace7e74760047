# X11: A line chip that drops everything one way, with its copies, is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_chip_that_eats_all_that_goes_across_it_is_named_though_half_of_the_links_lose_nothing`, and that of [M10](M10.md)

**How it showed.** In the simulator, of eight such faults (each direction, on the way in or out) two were never alerted.

**Cause.** On the way out it is [M10](M10.md). Across the switch, no place is both one chip and one direction, so the fault was supposed
in all that goes across; and `proof._spares_few_links` refused that, since the other chips' links lost nothing.

**Fix.** Losses on several links of one chip, and on no others, need to cover only that chip's links. Both are now alerted within 4 s.
The alert for the second names the switch, and not the chip.

**Attacked.** Neither two lossy leaves on one chip of a spine, nor two flapping links there, got the spine named.
