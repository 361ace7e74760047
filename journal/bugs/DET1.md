# DET1: A chip's or a switch's loss is put on single links

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_on_some_seeds.py::test_a_chip_that_carries_a_leafs_only_uplink_is_not_told_as_one_of_its_links`, `tests/localizer/test_links_beside.py`
- **Found by:** a sweep of simulated campaigns

**How it showed.** A bad chip was told as two links in `loud:61000001`, `:61000015` and `production:61000035`. In `bundles:62000016` a sound link was listed beside a bad bundle.
With `--reseed 1`, a leaf's whole loss was put on its last live link. The other way round, a link's alert was widened to its ToR in `loud:63200001`.

**Cause.** A link was named when it fitted best. Nothing tested the links that this excludes.
Two bad links were compared with their side and never with their chip; one short count could have all of two equal links' losses on one; and a link that was weighed without the others' losses seemed alone.

**Fix.** `inference/beside.py` reads the last 5 s of the log, and says whether the other links of the chip or side were spared, are losing, or are untested.

- While they all lose, a proved wider fault is not narrowed. Links that are all of one chip's are not told apart.
- Until one is spared, the alert lists the whole switch as a cause. An update drops that cause.
- A further link needs losses that did not also cross the known bad link.
- A link gives way to its switch only for a loss on another link that the copies show, and whose far end is not known to lose as much.

The three chips' runs then said nothing false of them. [The decision](../tested-details.md) has the rest.

**Cost.** Narrowing waits up to 5 s after the other links stop losing. A fault on a switch's last working link now lists two causes.

**Second fix.** In the scenario `every-kind` a spine lost 5% from both its leaves. One leaf had a fault of 0.1%, so its link was left out of the comparison, and the other link was paged alone.
A first page for a link now waits, for up to 2.5 s, while the links beside it lose as much and far more than their far ends are known to (`Findings.may_be_wider`, which now reads both answers from the table).

**What is left.** A first page can still name only a part of a switch, and page again as it widens: see [SRCH3](SRCH3.md).

In [LOUD16](LOUD16.md)'s scenario that happened on one seed of 13, 65400007: the chip was paged as one of its two links, and again for the other. The expected failure tries 30 seeds from that one.

**Since details are [measured](../arms.md).** That chip has one link on each side of its spine, and a link was compared only with its own side. It is now named alone only once the chip's links on the other side have been spared too. On the test's 30 seeds, 24 first pages named the chip, one the spine, one the link or its spine, and four had not come after 13 s.
