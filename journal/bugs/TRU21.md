# TRU21: After a page for a link or its switch, new loss on the whole switch does not page

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_fault_that_spreads_to_the_whole_tor_pages_though_its_loss_only_doubles` for what is left; `tests/lab/sim/test_on_some_seeds.py::test_a_fault_that_spreads_to_the_whole_tor_pages_though_that_was_listed_as_a_cause`
- **Found by:** a second reading of the excuse in `growth_is_said`

**How it shows.** A ToR loses 0.1% on one uplink, and its other leaf loses as much, so the page lists the whole ToR as a second cause ([N123](N123.md)). The whole ToR then begins to lose 0.4%.
At `9ffa64ad` that paged in none of six simulations (65400000-5) in the 5 s that it lasted, so an acknowledgement would have stood (P53).

| runs | what the alert did |
| --- | --- |
| 1 | named the whole ToR, without `grew` |
| 2 | went on listing both causes |
| 3 | dropped the whole ToR as a cause, and named only the link |

In one of them an update of the leaf's alert also listed three probes that the leaf had not lost.

**Cause.** For the first row, `growth.py` takes a listed cause that comes true for a correction ([SRCH3](SRCH3.md)), unless the loss is ten times as high. At `37749f4b` it paged for every such widening. The other rows were not traced.

**Since details are [measured](../arms.md).** The whole switch stays listed as a cause until another link has been spared, also where a neighbour hides that link. Widening to it pages if the loss has tripled. The test's first seed now pages, after 9.6 s; in its second the wider fault is not told in time.

**Now.** The test passes on all six seeds, five of them within 2.5 s and the first after 7.8 s. Which of that day's changes did it was not traced, so the known issue stays.

That was luck: the page came only if a proof happened to widen, and on one seed none did once the draws had moved. A link that lists its switch as a cause now pages when its loss triples, and all six page within 1.4 s.

**It has an expected failure again.** With 0.1% on the whole ToR, and not 0.4%, none of seeds 1 to 4 paged again. One named the whole ToR without `grew`, and three said nothing new. At 0.4% all four paged.
