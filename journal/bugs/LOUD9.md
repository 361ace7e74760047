# LOUD9: A chip with two ports is not paged, since a fault on each link fits as well

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_own_links.py`
- **Found by:** a sweep of simulated campaigns

**How it showed.** 5.3% in `loud:63300010` got no page. Its margin stayed between -3 and 4.

**Cause.** Replies that were lost alone do not show their uplink, so the chip may not claim them, while a fault on that link may. With one link's fault needed anyway, the second cost no more than the chip.

**Fix.** Where all of a chip's links lose alike, and over 1%, their far ports are no rivals: such links are named from the chip's switch too. The switches at the far ends still are.

**Cost.** Two bad cables with like rates, on the only two ports of one chip, are told as that chip.
