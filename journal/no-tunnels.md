# Fleets in which no switch ends IP-in-IP

**A prober that loses every loopback while hosts answer stops sending them, and tells every cell.** Suspects above the racks are then tried on flows whose paths were traced,
and every suspect gets routed controls through its twins. Every switch stays `partial`.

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

## What each idea gained

The ideas were added in this order, and each was measured as it came, mostly on a few simulated faults drawn from that drill's. The seeds were also those that it was developed on, unless it says otherwise.
No idea was switched off again afterwards. A small run has 3 pods of 50 racks, 8 planes and a large fleet's budget.

| idea | before | after |
| --- | --- | --- |
| Probers stop their loopbacks, and the links below closed top switches are forgotten | 0.85 to 1.26 cores for a cell; 2,700 orders | 0.1 above the pods, and 0.2 to 0.5 for 16 pods; about 150 orders. At full size the lab kept its ground truth |
| Losses of loopbacks that died at the top are dropped | 15 spines were suspects for 15 s, and took 120,000 marked probes a second | at most two were |
| Traced flows | at full size, 6 of 6 spines at 0.1% were late | none was, in a run that also had the next three ideas |
| Routed controls through a suspect's twins | 2 of 3 leaves and 3 of 7 ToRs that lost 0.1% of replies or probes were late, over 20 pods | 0 of 15 in two small runs |
| The same for a few twins | a ToR that ate 5% was unpaged after 8 s, on 3 seeds of 3 | paged in 0.9 to 1.3 s |
| A leaf that awaits its controls gets 4,000 probes a second, and they 32,000 | unpaged after 10 s, where its twins have no traced flows | 5.5 to 6.6 s on four seeds, three of them unused. With 48,000, and only after 10 losses, it was late again |
| The next flow's fate, for outages of replies | 0 of 4 in time | 4 of 4 on that seed, but about one in five of others still took over 10 s |
| The uplinks' far ends are cleared with them | | 36 of 36 on four unused seeds, the slowest in 6.1 s |
| Flows spread over each side's links, and routed probes clear a link's far end | 5 of 9 links above the leaves | 9 of 9 |

With all but the last changes to the controls, 16 pods with a cell's share of the marked probes paged 20 of 20 faults in time on an unused seed, with a median of 3.3 s.

**Neither drill passed then;** [the later runs](no-tunnels-tail.md) have their own entry. Each was run once, half way, on a machine with two or three times as much work as cores. `tenth-no-tunnels` paged 29 of 30 in time, and `larkfield-no-tunnels` 187 of 300,
with no false alert. There the localizers made about half of their passes, and the late faults were nearly all at ToRs. Three alerts resolved late, and one gave four times the rate.

## What was tried and dropped

- **Letting a ToR's replies stand for its way up.** 97% of the ToRs then read `healthy`, with large packets listed as untested. So did one that dropped every packet of over 128 bytes on its way up, and a small fabric called the same ToR `partial`.
  A note beside `healthy` does not make it true, so this was taken out again.
- **Testing only a sample of 64 of the hopeless links.** It cut the orders from 2,700 to 150, but a cell still took 0.4 to 0.5 cores, two fifths of that in reviewing those links. They are now forgotten.
- **The same in small fabrics.** Many rules for dead switches read those shut-looking links, and were tuned with them. So a fabric with 64 such links or fewer goes on as before.
- **Traced flows to a ToR, or over its links.** They all cross that one ToR, and overran its mirror. A link at 2% that had been paged in 3 s never was.
- **Choosing flows by the pair of their neighbours.** Nearly all of a bad link's losses come by different borders, so they filled every place, and the link was never told from its chip.
- **Expecting an outage to take the next run three times in four.** It takes it about half of the time, since a busy prober sends in steps of 2 ms.
- A wrong guess: that aiming alone would speed up a leaf's page. It made the suspect's probes nearly all that its neighbours got, so the rival layer fitted as well. Some pages came later than with no aiming.

## Not done

- **Switches above the racks do not earn `healthy`.** Most of what they carry is east-west, and no routed probe goes that way.
- **The topology cannot state that a switch ends no IP-in-IP.** A wide fabric learns it in under 2 s. And a switch to which no loopback is ever sent would lose the links' states, by which a dead leaf is found.
- **One leaf without it still hides its ToRs** ([N110](bugs/N110.md)). Where one leaf joins a spine to a ToR, its layer could simply be left out, and the path would still be known. The writer, the join and the sizes of probes all count on a layer for each hop.
- A whole tier of leaves or ToRs without it is still learnt link by link, which a large fleet cannot afford.
- The probes that are freed go to nothing else. A ToR's trial is limited by its mirror, and not by the probers.
