# N133: A true alert lists probes that its switch did not drop

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_heavy_loss_on_its_way_up_is_paged_for_the_replies_that_it_drops`

**How it showed.** In `production:2600101`, `tor-0-1` ends no IP-in-IP and loses 83% on its way up from 18.8 s. It was rightly paged 3.3 s later, but for 100%,
and the wire bore out none of the three probes listed.

**Causes.** No loopback leaves such a ToR, so all its uplinks read as shut, and its replies were thought to have no more than one link to take. "One link eats
them" then fitted as well as the ToR, and the true fault waited. Meanwhile the lost replies made the uplinks seem dead. That made evidence of the
loopbacks, which the ToR refuses in any case, and those proved a fault of 100%.

**Fix.** Where no uplink passes loopbacks, those by which they still come down count as ways that a reply may take. And a fault that is proved by loopbacks alone,
on a side whose links all seem dead, lists the routed probes that it lost and gives their rate. The test failed without the fix. Either part alone mends the seed's alert.

**Cost.** One more pass over the last 3 s of losses, when such an alert is worded.
