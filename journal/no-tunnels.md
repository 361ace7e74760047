# Fleets in which no switch ends IP-in-IP

**A prober that loses every loopback while hosts answer stops sending them, and tells every cell.** Suspects above the racks are then tried on flows whose paths were traced,
and every suspect gets routed controls through its twins. ToRs earn `healthy` by their hosts' probes and replies; the switches above stay `partial`.

## The problem, and where the time went

`larkfield-no-tunnels` at `c837807c`, on 32 cores: 119 of 300 faults were paged in time, with a median of 11 s, and no switch read `healthy`.
The run could not be judged, since the lab could not write down 18 million of the 55 million loopbacks that died in its first 13 s.

| finding | how it was known |
| --- | --- |
| The localizers made two or three passes a second, where 12 are planned | their `wakeups` |
| Each of the 6,144 links from a border to a spine was taken for shut, one by one, and then tested and reviewed for ever, in every cell | simulated with those borders and spines over 20 pods: 2,700 orders at a time in each cell, and 0.85 to 1.26 cores for each. After 8 s most switches were still thought to end IP-in-IP |
| One routed probe in 384 crosses a given spine | all 6 spines that lost 0.1% were late or missed, and all 5 links above the leaves |
| "All the switches of the next layer lose alike" was never ruled out | a leaf with 70 placed losses stood at a margin of 4, where 8 is needed. Zigzags do that job elsewhere |
| Outages of replies at a ToR could not be told from one uplink's | 8 of 8 were missed. The count by uplink needs about 160,000 runs at 1% |

## What was tried and dropped

- **Testing only a sample of 64 of the hopeless links.** It cut the orders from 2,700 to 150, but a cell still took 0.4 to 0.5 cores, two fifths of that in reviewing those links. They are now forgotten.
- **The same in small fabrics.** Many rules for dead switches read those shut-looking links, and were tuned with them. So a fabric with 64 such links or fewer goes on as before.
- **Traced flows to a ToR, or over its links.** They all cross that one ToR, and overran its mirror. A link at 2% that had been paged in 3 s never was.
- **Choosing flows by the pair of their neighbours.** Nearly all of a bad link's losses come by different borders, so they filled every place, and the link was never told from its chip.
- **Expecting an outage to take the next run three times in four.** It takes it about half of the time, since a busy prober sends in steps of 2 ms.
- A wrong guess: that aiming alone would speed up a leaf's page. It made the suspect's probes nearly all that its neighbours got, so the rival layer fitted as well. Some pages came later than with no aiming.

## Not done

- **Switches above the racks do not earn `healthy`.** Most of what they carry is east-west, and no routed probe goes that way.
- The probes that are freed go to nothing else. A ToR's trial is limited by its mirror, and not by the probers.
