# Suspects at full size

A large fleet has 32 marked probes a second for each switch, and suspects that are likely to page get them first.
A suspect gets one dose of 0.45 s at the full rate and then a third of it, so a false one costs little.
With the cheaper packets of the same day, this took `larkfield-production` on 32 cores from 201 to 291-297 of 300 faults in time.

## What limits it

A marked probe to a host makes twelve copies, and an analyzer joins about 2 million a second on its one thread. The six of
`larkfield-production` take 11.6 million, at 0.7 to 0.8 of a core each. More marked probes therefore make every alert later.
The suspects ask for 550,000 to 690,000 a second and are allowed 384,000, and over half of what suspects get goes to false ones.

Each row is one run on a virtual machine of 32 cores that the lab shares, with a tracer on. None had a false alert. The short runs are the drill's
first 65 s with its own seed, and settings were chosen by them. Only the last three rows are of new seeds.

| change | in time | p50 s | p99 s |
| --- | --- | --- | --- |
| cells of 1,000 switches, packets in UDP | 201 of 300 | 7.2 | |
| short: cells of 1,000, or of 2,000 | 113 of 136, both | | |
| short: packets in shared rings | 133 of 136 | 3.0 | |
| short: doses, and smaller first boosts | 136 of 136 | 2.7 | 8.1 |
| the whole drill | 293 of 300 | 3.0 | 11.9 |
| paged faults are followed from a budget of their own | 297 of 300 | 2.7 | 9.6 |
| a suspected bystander no longer explains a loss away; more routes wait for a boost | 293 of 300 | 3.3 | 11.5 |
| what a blocked link took is forgotten; a stalled host hides nothing | 291 of 300 | 3.6 | 13.0 |

The last two changes show no gain in the totals. Each was made for a cause that the traces showed, and the first cut the p99 from onset to suspect from 6.0
to 3.1 s. But the lab, which they do not touch, cost 2% and then 12% more for each probe, and in the last run the analyzers were 0.1 to 0.8 s behind
from the start. One run each cannot tell a slower host from a worse system.

## Why faults were late

| cause | what was done |
| --- | --- |
| Probers spent 29% of their main thread joining the cells' orders, and 11% listing open ports | Orders are joined once a round, and ports listed cheaply |
| A leaf that is switched off loses loopbacks until its links are known to be blocked, and each end then became a strong suspect | Those odds are forgotten with the block |
| One stalled host's losses outweighed a ToR's own, so the fault was never "located" | The comparison is repeated without one or two slow hosts |
| Rings of copies overflowed | Larger rings |
| A prober that sheds sent racks small probes, which bit errors spare | Racks keep their large ones. **Bit errors on replies are still the latest faults** |
| While a prober is down, the others reach `max_rate` and boosts starve | Nothing |
| A fault at a border doubles the boosts of the whole fleet | Nothing |

## Failed attempts

- Probers that shed less for waiting: 127 and 128 of 136, p50 4.0 and 5.4 s. They took the cores that the analyzers needed.
- Leaving out of the screen the loopbacks that were bound for an unreachable switch gained nothing by itself: the odds had been gathered before it was known to be so.
