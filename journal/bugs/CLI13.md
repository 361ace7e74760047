# CLI13: A loud fault on a ToR's uplink hides loss on the whole ToR

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_fault_is_paged_in_time_beside[a loud uplink of its ToR]` for what is left; `tests/lab/sim/test_two_faults.py::test_a_loud_uplinks_alert_does_not_hide_loss_on_its_whole_tor`
- **Known issue:** While one of a ToR's uplinks loses much, loss of up to 3% on the whole ToR may not join its alert. If that link is in maintenance, nobody is paged.
- **Found by:** an independent test of maintenance, on real processes

**How it shows.** A ToR's uplink was in maintenance and lost 30%, so its alert was held back. The whole ToR then lost 0.2, 1 or 3% of its replies, and after 25 s the alert still named only the link. In the simulator, one of six such faults joined the alert in 10 s (seeds 63500010 and 63500011).

**Cause, as read.** Any routed probe may have crossed that link, so the screen takes all the rack's unmarked losses as explained. The trial's own probes all go over the link. And a reply that is lost before its uplink is known counts as the link's, though that loses only on the way down (`inference/elsewhere.py:may_be_there`).

**Tried.** Sending 4,000 marked loopbacks a second over the other uplinks, as `Streams._off_chip` does beside a bad line chip. Again one of the six was in time. Loopbacks that turn at the ToR do not meet a fault on its ports towards the hosts. A mend needs marked routed probes, and must not put replies on a link that is shown to lose one way only.

**One cause is mended.** The loopbacks that were to clear the ToR's sound uplink included those that had come in by the bad one, and died there (`located._are_replies_alone`). This has no test of its own. With it, 1% joined the alert in time on three seeds of four, and 0.2% on none of four.

**Tried since.** 4,000 marked routed probes a second to such a rack ([the patch](../patches/probes-beside-a-loud-uplink.patch)). 1% was in time in six runs of six, and 0.2% in none of eight. The trial's count begins again every half second, and the link's losses teach a false limit on the hosts' replies. It was not tried on other scenarios, and so not kept.

**Two more causes are mended.** The screen did suspect the ToR, but the link was proved again within half a second, which ended the suspicion. It now gets 3 s of the suspected probes.
And the second fault's losses on the link were left out while its probes there were counted, so 0.2% read as 0.09% and never paged. The test passes, but that is partly luck: on three unused seeds 0.2% was in time once.
What slows it is traced. The link's losses at the ends of runs count as a host's policer's, and its scattered ones count for nothing (`policers._count`). So the rack gets a false limit of about 3,000 replies a second, and the second fault loses one marked probe a second.

**It has an expected failure again.** The ToR loses 0.1% of its replies beside an uplink that loses 30%. On seeds 1 to 4 the alert named only the link after 10 s, which is a false statement. Without the link's fault, seeds 1 to 6 paged within 2.2 s. At 0.2%, one seed of four failed.
