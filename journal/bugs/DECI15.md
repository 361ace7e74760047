# DECI15: A pause on a link between buildings is not named

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** the one that `tests/known_failures/DECI15.txt` lists, in `tests/lab/sim/test_fabrics.py`; and `tests/repair/test_fabrics.py::test_between_is_not_clear_across_a_link_on_which_a_pause_would_not_be_seen`
- **Found by:** an independent test of the core, on real processes

**How it showed.** One building's spine paused the other's port to it for 30 or 100 ms. `delay` listed no pause and no queue, and `between` mostly found no fault for a host in each building.

**Cause.** Only the baseline's rounds are timed, and they never cross such a link.

**Fixed.** Where a class is lossless, `between` and a host's page are never `clear` for traffic that can cross such a link, and they name it. The same goes for the port of a host above the racks, which is not timed either.
The cost is that they say `unknown` there while all is well.

**What is left.** The pause is still not named. Timing the side links' rounds like the others would not do, for three reasons. A loopback is late against the baseline's replies, so a long link would seem a standing queue.
Each crosses the link both ways, so either end may be the one that is paused. And a prober crosses no other port of the far switch, so it cannot tell where a pause begins from where it was passed on.
The lossless class must be compared with the default one on the same link, both ends must be listed, and the two buildings' reports must be joined.
