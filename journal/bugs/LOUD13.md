# LOUD13: A ToR that eats all but the smallest packets on their way up is taken for links that flap

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_a_tor_that_eats_all_but_the_smallest_packets_on_their_way_up_is_paged_behind_a_policed_mirror`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `loud/large-fleet:63300112` a ToR with a policed mirror ate all packets of 128 bytes or more. It got no page, and a link to it got a false `link_shut`.

**Cause.** Only loopbacks meet the fault, and they seem to die on the links down to the ToR. With margins of 12 to 41, the check waits on the doubt that those links flap. Why the spared small loopbacks do not lift that doubt was not traced.
