# FLEET1: Quiet loss towards a rack of one or two NICs is paged late

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_fabrics.py::test_the_promised_loss_towards_a_rack_of_one_host_pages_in_time` for what is left; `tests/lab/sim/test_fabrics.py::test_the_promised_loss_towards_a_rack_of_two_hosts_pages_in_time`, `tests/prober/test_whole_probers.py::test_a_suspect_rack_of_two_nics_gives_its_cap_to_marked_probes_and_keeps_it_as_orders_come_and_go`
- **Found by:** the drill `two-buildings`, on real processes

**How it showed.** 0.1% on the way from `b-tor2` to its hosts got a warning after 7.8 s, and a page after 10.4 s. An earlier run of that drill had paged in 5.5 s. In a later one, on a busy machine, it got no alert in its 14 s.
In 12 simulations the page took over 10 s in 5.

**Cause.** Only routed probes meet such a fault, and `nic_cap` allows the rack 4,000 a second. The baseline kept 2,000 of those, and about 1,750 were marked. The page came at the 15th marked loss.

**Fix.** The baseline of such a rack gives way while it is a suspect. [caps.md](../caps.md#a-suspect-rack-with-few-nics) has the options and their numbers.

A page also comes at 19 losses in 30,000 probes, where the likelihood ratio waits for 21: see [false-alarms.md](../false-alarms.md#a-short-count). By the model that halves the late pages. The figures below are from before.

**What is left.** The cap allows 38,000 probes in the promise's time, and they cannot tell 0.1% from 0.02% every time. On the drill's events 13 of 180 simulated pages were still late, 11 of them by under 4 s, so the drill fails about one run in 14. With one NIC, which has half of those probes, many more are.

**With the short count** the drill still failed in one of three whole test runs, with a page after 10.06 s. That rule was made for this case alone, and its gain has not been measured.
