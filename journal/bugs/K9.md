# K9: A black hole that takes its switch's copies, and outages with no host below, get no page

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unpaged_look_alikes.py`

**How it shows.** A review found both listed as limits, though P19 excuses neither. In small simulations:

| fault | paged | its control |
| --- | --- | --- |
| a leaf or ToR drops half or nine tenths of the flows upwards, and copies cross the fabric | 0 of 5 | with copies on a network of their own, 5 of 5 |
| an empty rack's ToR drops 5% in outages of 2 ms, with or without the copies | 0 of 2 | as random loss, 1 of 1 |

**Cause.** Each has a look-alike with the same packets (`tests/lab/sim/test_same_packets.py`): spines that drop what comes from that leaf; and links that are shut for those moments. So no page can name the switch alone.

**Not tried.** A page that lists both causes, as for a dead ToR. For the black hole both are faults, so it would be true. For the outages it would page for planned work.
