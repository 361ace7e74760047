# SET6: Excluding a rack beside an empty one paged `HopsightBlind`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_empty_racks.py`
- **Found by:** two independent tests of the fix of [ADMIT12](ADMIT12.md)

**How it showed.** Half a minute after `probing exclude --rack`, a page said that no prober reports on one of the racks, and the heartbeat stopped.

**Cause.** A prober's loopbacks counted as probing only if all its racks were empty. With an excluded rack beside the empty one, that rack read `not_probed`, though its loss was paged. That was an old mistake, and racks that nobody probes now page.

**Fix.** Loopbacks count if any of its racks is empty.
