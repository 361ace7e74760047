# REG2: Quiet loss of replies that come seconds late can go unpaged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_quiet_loss_of_late_replies_is_paged_at_a_tor_without_egress_copies` for what is left; `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[replies come seconds late]`

**How it showed.** This test passed at `fd35bc44`, and failed from `093fb3be`.

**Cause.** Only the draws had moved. The marked probes that watch a stalled rack's ToR began 3 s into the stall, once its old odds had faded.
Their replies take 2 to 4 s to make a suspect, and the trial's take as long again.

**Fix.** The watch begins with the first report in which the rack is mute, if its ToR's egress copies show that the probes get to the hosts.

| seeds 65100100 to 65100109 | paged within 10 s |
| --- | --- |
| `fd35bc44` | 3 |
| `15dbbdfc` | 3 |
| with the fix | 10, the last at 10.0 s |

**Cost.** A rack that stalls for only a second or two now gets a watch too: 2,000 marked probes a second in each class, from the same allowance as the other watches.

**Left.** Two round trips of 4 s leave little of the 10 s, so the page can still be late, as it was on the test's seed at `ebbdb235`. There the fault took only 3 of the watch's probes, where about 16 were due, and no alert came at all.
That seed now pages in time, but only because the draws have moved, so no test shows what is left. A ToR without egress copies is watched no sooner than before.

**A second cause, fixed.** With the new draws the test failed `outcomes_decided`: 1,441 probes that the hosts had dropped read `insufficient_evidence`, where 1,373 are allowed.
A reply that came home just before the prober's report had no copy yet, so nothing dated it, and its copies counted as missed. Up to 23% of one kind seemed missing, from a mirror that loses 1%.
Such a reply is now dated by the report (`with_late_replies_dated`). The probing is unchanged.

**It has an expected failure again.** Without egress copies, seeds 1 to 4 had no alert, and with prompt hosts seeds 1 to 6 paged within 2.8 s. With egress copies, two seeds of four had no page.
