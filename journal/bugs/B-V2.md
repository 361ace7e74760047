# B-V2: A spine that loses only the largest packets on their way up is barely probed, and reads healthy

- **State:** partly fixed: above the ToRs
- **Kind:** late or missed
- **Test:** `tests/prober/test_rates.py::test_loopbacks_are_made_up_for_what_they_shed_on_their_way`; open: `tests/prober/test_rates.py::test_packets_of_1400_bytes_leave_each_tor_upwards_at_the_needed_rate`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:5200006` a spine lost 0.1% of the packets of 1,400 bytes or more that left it upwards. It was never alerted, and read healthy.

**Cause.** A loopback sheds 20 bytes at each switch, so it has 1,400 only until it leaves its fifth. The plan counted all fifteen hops of a zigzag as large.
At Larkfield a spine passed 24 such packets a second upwards, a leaf 163 and a border none, where the promise needs 1,212. Bit errors on a ToR's uplinks met 10% too few bytes.

**Fix.** Short zigzags, which turn back after one sibling, make up what the long ones leave undone at each level above the ToRs, upwards and east-west.
The ToRs' zigzags are 12% more, for their lost bytes. `larkfield-production` goes from 30.0 to 32.7 million probes a second, and from 362 to 396 Gbit/s.

| other ways, by arithmetic, for `larkfield-production` | million more a second |
| --- | --- |
| **short zigzags above the ToRs, and 12% more long ones** | **2.7** |
| the leaves' share by loopbacks that turn at one ToR, which also make up the bytes | 3.9 |
| the same for every ToR's uplinks too | 19.4 |
| fewer layers: only the ToRs as waypoints, so that five visits stay full | none, but the leaves between are then not known. Not built |

**Not covered.**

- Only one in five of the loopbacks that leave a ToR upwards has 1,400 bytes. Such loss there is due from 0.5%, and `hopsight switch` says so. No packet of over 1,420 bytes can leave a ToR upwards at all.
- `healthy` still credits a switch with the loopbacks that have shrunk. What keeps this fault from reading healthy is its trial, which now has losses to start from.
- The false `healthy` no longer showed on that seed just before this change either, since other changes had moved its draws. The fault is still never alerted there, like a third of that run's, whose mirrors are all policed.

Five such faults at once, on 22 switches, one run each: with free mirrors all were in time, before and after. With mirrors policed at 10,000 copies a second one was, before and after, and none read healthy.

**Tried for the ToRs.** Short zigzags at their level too, on 38 switches with free mirrors. That doubled the large loopbacks, from 19,390 a second to 38,780, and gained nothing there: with or without them, all 24 such faults of 0.1% were paged in time.
It was not kept. Under policers, and with busy probers, it was not measured.

**The false `healthy` is closed by a weaker statement.** The view claimed packets of 1,400 bytes above the ToRs, though it counted shrunken loopbacks there, and a full machine sheds the short zigzags.
It now claims nothing of loss between switches that spares 1,180 bytes, the least that any counted loopback can have (`tests/localizer/test_healthy.py::test_the_view_claims_nothing_of_loss_that_spares_the_loopbacks_which_count_as_large`). The late page at a ToR remains.

**A link that drops every packet of 1,490 bytes on its way up still reads healthy,** since no probe is so large there. `tests/lab/sim/test_reassurance.py` draws that fault, and its false statement is listed in `tests/known_failures/B-V2.txt`.
The draw was excused from the check for a while. `2ab49b78` took the excuse out, and `4fbd989d`, which is about something else, put it back by mistake. A review of the weakened tests found that, and it is out again.
