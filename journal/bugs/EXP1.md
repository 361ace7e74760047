# EXP1: By experiments, a black hole or outage on the way up is never paged without IP-in-IP

- **State:** gone; that decider was deleted. 2a57ba4d holds it and its tests. The remaining core has the same gap: [CORE2](CORE2.md)
- **Kind:** late or missed

**Cause.** A run that is lost whole leaves no copy that shows which uplink it took. The far end of any one uplink could have dropped it, with its copy.
Only loopbacks over every uplink rule that out.

**What is left to try.** For outages, send each flow twice, so that one run shows the other's way. For heavy loss, compare the replies that get over each uplink.
A quiet black hole needs a page that names both causes. See [experiments.md](../experiments.md).
