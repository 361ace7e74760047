# FAB3: Loss on the link between one of two probers and a border is put on the prober

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_on_links.py::test_the_link_between_one_of_two_probers_and_one_of_two_borders_is_paged`
- **Found by:** an independent test of faulty cables, on real processes

**How it showed.** A border dropped 30% of what came from one prober, before it copied them. No page came in 25 s, and the prober got a `prober_loss` notice. At 1% the page took 16 s.

**Cause.** No fault is fitted to a prober's link, since its NIC could have lost the same probes. The whole border does not fit, so the prober did best.

**Fix.** Where a prober with several links is a border's best rival, their link is weighed (`own_links.weigh_as_rivals_link`), and controls go by the other borders. As for any link, the far end must be shown to lose far less on its others.
In the simulator 0.2% to 100%, either way, is paged with the link after 0.6 to 1.9 s.
