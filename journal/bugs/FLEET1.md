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

**No design can keep the promise there.** Take two NICs, and count every probe that the cap allows in the first 9 s, marked or not: 36,000. Loss of 0.02% takes 7.2 of them, so a page with a false chance under e^-10 needs 21 losses.
Loss of 0.1% takes fewer than 21 in one fault of 370, where the promise allows one in 10,000.

**It reaches further than was thought.** A rack of four NICs keeps its baseline, and so gets only about 4,400 marked probes a second. These are simulations of the one fault on unused seeds from 91000, at `ce5227de`:

| NICs | faults | late | p50, p90, p99 s |
| --- | --- | --- | --- |
| 2 | 200 | 6 | 5.4, 8.5, 11.7 |
| 3 | 100 | 0 | 3.8, 6.3, 7.9 |
| 4 | 150 | 3 | 3.8, 6.2, 10.5 |
| 8, with the drill's other events, from seed 300 | 60 | 0 | 1.9, 2.7, 3.5 |

In the three late runs at four NICs, the unmarked probes had lost about as many as the marked ones, and the severity ignores them. In one, the count was also begun again after three losses and a gap of 1.7 s.
Counting the unmarked losses for the severity should mend racks of three NICs and more. That changes the search, and was not tried.

**It is now said.** `hopsight check` names the racks of up to five NICs, and coverage's `untested` has a sentence for them (`tests/cli/test_gear.py::test_check_names_the_racks_that_nic_cap_allows_too_few_probes`).
They still read `healthy`. That statement is true, since it bounds the loss of the last 9 s, and a faulty one is not healthy once it is due. Making them `partial` was considered: every small lab would then lose `clear` and `safe` for good.

**The drill was wrong,** since it demanded of every run what the arithmetic above rules out. Its fault is now in a rack of eight NICs, with the same rate, times, seed and limits. The small rack stays in the simulations above. A second reading found that no drill then timed a rack of two NICs, so the drill has a third fault of 0.3% in one: 24 of 24 simulated runs paged it within 3.6 s. That reading also reckons that one fault in 371 is out of reach, far fewer than the one in 14 that is late. So most late pages are the product's, and this bug stays open.
