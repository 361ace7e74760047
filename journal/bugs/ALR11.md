# ALR11: A bundle's faulty member can be missed, or told only as its switch

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_open_details.py::test_a_bundle_is_named_whose_member_takes_only_the_largest_packets_on_their_way_up`

**How it showed.** The sweeps of bundles and bonds still show these after [ALR1](ALR1.md) to [ALR4](ALR4.md).

| what | where |
| --- | --- |
| a faulty member is not paged, though it does not read healthy | `bundles:62000007`, `:62000011`; by reading, also one towards an empty rack, or for east-west traffic alone |
| a rate swings between the member's and the bundle's; a page names the ToR and not its link | `bundles:62000016`; `:62000003` |
| a sound link is listed as a part | two of `bundles:62000008-62000019`; a chip as two links in `production:61000035` |
| no `link_shut` for a bonded ToR whose uplinks are all shut | a hand-written scenario |

**Cause.** Not traced.

**Fix.** None tried.

**Since then.** The sound links among the parts are [DET1](DET1.md). The rate in `bundles:62000016` still swings, in spite of [DET2](DET2.md): loopbacks of one size lose more or less by the member that their path takes. The page that names the ToR and not its link is an expected failure in `tests/lab/sim/test_open_details.py`.

In `bonds:64100007` a sound partner gets `last_hop_loss`. Judging by its share of the replies would be wrong for active-backup bonds. It has no test.

**Since details are [measured](../arms.md).** A bundle's rate is that of the kind of probe that loses most, and falls only if the same kind loses less. The swinging rate's seed was not run again, and the rest is as it was.

**Closed as a wrong answer.**

| what | now |
| --- | --- |
| the swinging rate | in `bundles:62000016` it fell from 70% to 2.8% while the member went on dropping every large packet. Probes take sound members too, so a bundle's rate is now worded as "at least" |
| `last_hop_loss` at the sound partner | its words already said that the loss may be at the other ToR of the pair. The checks now know that |
| the rest | the missed member and notice, and the page that names only the switch, say nothing false |

Varying these scenarios found three false pages: see [ALR4](ALR4.md) and [WRG2](WRG2.md).
