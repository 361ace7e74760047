# LIFE2: After a paged uplink is shut, congestion pages for the sound one

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_beside_a_shut_link.py`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A ToR's bad uplink was paged and shut. Its queues then lost 2%, and the alert paged again for the other uplink, at 38% to 100%, in 3 runs of 6.
In the simulator that happened at 2 ToRs of 12, and a true 0.5% on the other uplink first read as 5% to 21%.

**Cause.** While a fault's link is shut, `Trials._follow` forgets the probes that crossed its switch, so that they cannot earn an all-clear. It does so in every pass, for the whole switch, and keeps the losses.
Seconds of losses are then set against a fraction of a second's probes, which is more than any queue would drop.

**Tried,** each on three seeds with four second faults. Neither is in.

| change | result |
| --- | --- |
| Forget only the shut link's probes | no false page, and true rates. But 4 of the 12 second faults were told late or never, where all had been in time |
| Prove a further link again, on a fresh count, before it is told | no page for the queues, and true rates. But one sound leaf was paged for its ToR's fault |

**Fix.** No probes are forgotten for a shut link. They are left out only of that fault's own test of whether it has ended, so the weighing keeps both its losses and its probes.
On four unused seeds all 12 second faults were told within 6 s at about their true rates, and congestion never paged; before, it paged in two.

Loss on a whole ToR's way down was then still listed as its last uplink in two of those runs, and before in all four. Since an alert's details come from one experiment, it is in none.
