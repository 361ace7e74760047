# CORE4: A page for outages lists probes that the switch's policer dropped

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Known issue:** If a switch with outages also polices IP-in-IP, its first page can list probes that its policer dropped, and give too high a rate.

**How it showed.** In [a simulated audit](../scarce-copies.md#the-audits-misses-had-other-causes) on seed 9600001, `tor-3-40` lost 1% on its way up, in outages of 2 ms. It also ended at most 6,000 packets of IP-in-IP a second.
Its trial met that policer for the first time, and within a second it was paged for 2.3%. The switch was right, but the wire bore out none of the three listed probes.

**Cause.** Not traced, nor was it shown that the policer took those three. By reading, an overrun policer takes short runs whole, as an outage does, and the fault's own routed losses then satisfy `stopped.is_an_outage`.
It was seen on the branch `large-fleet-weighing`. That weighing had under 20 causes, so main would have weighed it alike.
