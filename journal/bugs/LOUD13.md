# LOUD13: A ToR that eats all but the smallest packets on their way up is taken for links that flap

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_on_links.py::test_a_tor_that_eats_all_but_the_smallest_packets_on_their_way_up_is_paged_behind_a_policed_mirror`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `loud/large-fleet:63300112` a ToR with a policed mirror ate all packets of 128 bytes or more. It got no page, and a link to it got a false `link_shut`.

**Cause.** Only loopbacks meet the fault, and they seem to die on the links down to the ToR. With margins of 12 to 41, the check waits on the doubt that those links flap.

Small loopbacks come in many sizes, and most are over 128 bytes, so they did not count as spared.

**An attempt that failed.** To send a fifth of the trial's loopbacks small. They were lost nearly as often, and no page came.

**Fix.** Routing goes round a link that is shut. So the doubt is lifted if most of the losses are from a time in which routed probes crossed the same link in every round of follow-up (`evidence/steady_links.py`). The page comes after 1.9 s.

**Cost.** A link that went down and up again within a tenth of a second, over and over, while routing followed it without a loss, would be paged.
