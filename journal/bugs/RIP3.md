# RIP3: A sound spine whose mirror cannot copy full-size packets is paged for another spine's link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_full_size_packets.py::test_a_spine_that_cannot_copy_full_size_packets_is_not_named_for_anothers_link_which_is_paged_in_time`

**How it showed.** One spine's link to a border dropped every full-size packet with its copy. Another spine's mirror could not copy such packets, and it was named.

**Cause.** The fix for [FAB10](FAB10.md) takes a spine that copies none for their next hop, though only half of one spine's share is lost, and all after one border.

**Tried.** Requiring losses after most of the switches above it. In one simulated run nothing was then paged, and in another the sound border at the end of that link was.

`ff5ed72f` asked that most switches above lose towards it. That failed its own test, and was reverted.

**Fix.** That was half of it. Seen from the border, two of its links carried no copied full-size probe, so neither was named, and the losses fell to the border.
A spine is now taken only if the switches that send it three quarters of its probes lose towards it. And a spine that copies none from anywhere is left out before one border's links are compared.

In four simulated runs the sound border, and then its link to the sound spine, had been paged. Now the bad link is, after 1.1 to 2.1 s.
