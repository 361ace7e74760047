# FLEET1: Quiet loss towards a rack of two NICs is paged late

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabrics.py::test_the_promised_loss_towards_a_rack_of_two_hosts_pages_in_time`
- **Found by:** the drill `two-buildings`, on real processes

**How it showed.** 0.1% on the way from `b-tor2` to its hosts got a warning after 7.8 s, and a page after 10.4 s. An earlier run of that drill had paged in 5.5 s. In a later one, on a busy machine, it got no alert in its 14 s.
In 12 simulations the page took over 10 s in 5. With that building alone it did in 6, so it is no matter of several fabrics. Racks of other sizes were not measured.

**Cause.** Only routed probes meet such a fault, and `nic_cap` allows the rack 4,000 a second. The baseline kept 2,000 of those, and about 1,750 were marked. The page came at the 15th marked loss.

**Tried.** With the baseline of such a rack cut to 1.05 times the promise's probes, 4 of 24 were still late, so that was not kept.
A suspect rack's baseline could give way altogether, but `prober/caps.py` reserves room for its highest rate at all times. A higher `nic_cap` should help too.
