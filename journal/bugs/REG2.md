# REG2: Quiet loss of replies that come seconds late can go unpaged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[replies come seconds late]`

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

**Left.** Two round trips of 4 s leave little of the 10 s, so the page can still be late, as on the test's seed. There the fault takes only 3 of the watch's probes, where about 16 are due, and no alert comes at all. A ToR without egress copies is watched no sooner than before.
