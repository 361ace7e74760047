# Naming the switch

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** A probe last seen entering a leaf was dropped by that leaf, or by the next switch together with its
copy; or it got further and only its copies were lost; or its host was busy. The published rule names the last switch
to mirror it. Given the same packets in the simulator, that rule found 18% of 0.1% faults in time, and named 1,597
healthy switches on the way ([simulator.md](simulator.md)).

## Options

| option | why not, or why |
| --- | --- |
| A count and a threshold for each boundary | says *that* a boundary fails, and every boundary but a ToR's last has two owners |
| Then blame what the failing boundaries share | two bad ToRs share their leaves; it needs a rule for each exception |
| Weigh all steady probes' copies | at 3 a second for each NIC there is nothing to weigh, and the localizer would work for each probe |
| **The likeliest set of faults, from bursts, and a test of whether it can do without a switch** | one method for links, chips, directions, sizes and several faults |

Only the last was built. A *theory* is a switch, a side of its ingress copy, and one trait of the packets. Its gain is a
Poisson likelihood ratio against the rate at which the same clue would appear anyway, which each burst measures for
itself. A switch is named when its theory gains 17 beyond its penalty ([false-alarms.md](false-alarms.md)) and the best
explanation without it is worse by 9. Until then the localizer sends pinned bursts that cross each suspect without the
other. Active experiments are what make this quick: they take 0.2 s, where waiting for scouts to fail on another path
takes seconds.

A flow that loses every probe is one clue, not thousands, and consecutive drops are one too.

**A ToR's last hop in a surge.** With its hosts silent, 5% of lost egress copies hide 0.1% of lost probes. But ERSPAN II
and III number their copies: if the next probe's ingress copy has the very next number, the ToR made no egress copy in
between. How often that would seem so by chance is measured on the burst's other probes, so on hardware that
interleaves its copies the test simply has no weight.

## Every false alert that real clusters raised

Each was a case of trusting a measurement beyond what it measured.

| named | cause | cure |
| --- | --- | --- |
| both borders | our own queue held whole bursts, which then had no trace at all | the prober vouches for its wire, or such probes are not clues |
| the ToR of a dead rack | its copies became late; without replies, nothing showed that they had stopped | that stretch is left to tours while hosts are silent |
| a leaf beside a bad ToR, and a surging ToR | a clue was filed without the probes that it came from, so 4 lost of 12,000 read as 4 of 1 | a clue always brings its crossings |
| a border, beside slow hosts | one slice's copies were all late together; we multiplied their chances as if independent | answered probes measure how often copies go missing *together* |
| a leaf between a dead ToR and a dead spine | one live switch explained both; we did not find why the two dead ones fitted worse | flows that die towards a silent switch are no witnesses against a live one |
| a ToR under a leaf whose fault had just ended | one burst's drops fitted both; the leaf's many clean crossings *afterwards* cleared it | clean probes clear a neighbour only while the loss is seen again, in a later burst |
| a border, while a prober was cut off | the prober heard no replies just as the border's copies went to a dead analyzer | a round during which nothing at all came back for 0.4 s is not evidence |
| a leaf's link to a bad ToR that has no egress copies | probes to hosts counted as clean crossings, though their drops are always put down to the host | a place where a drop is no clue counts no crossings |
| a ToR with silent hosts (in the simulator) | one late copy of 170 made its ingress the flow's furthest point | a dead flow is a clue only if a quarter of it was seen there |

And one miss: both leaves of a pod had open alerts, which explained away a ToR's new fault. A fault now explains only
the side and directions that it was found on, and only while its rechecks still lose.

## Resolving

An alert resolves after 40 s without loss, and once rechecks have seen enough probes *beyond* the switch that the old
rate would have dropped ten. Silence resolves nothing. Random failures showed that each restart of a localizer began
the 40 s again, so that alerts stayed open for 80 s; localizers now tell each other how long each switch has been clean.
