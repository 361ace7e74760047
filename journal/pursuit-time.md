# Halving the time to alert

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** At `b8887aa` `larkfield` gave p50 0.61 s and p99 2.13 s on 9.2 cores. The lab's record has every drop, so
each alert's time splits in two: the wait for a first drop (p50 0.18 s, p99 1.55 s), and the pursuit from there (p50
0.41 s). The p99 is close to 4.4 / R plus the pursuit, at R scouts a second for each rack. Both parts had to shrink.

## The wait: twice the scouts

Nothing but more probes shortens it, so `probing.headroom` went from 2 to 4: 4,850 scouts a second for each rack, and
50 million for the fleet. A prober then has 6.2 million a second on one thread, and spent 165 ns on each.

| ns a probe, `benchmarks/prober_throughput.py` | write | hear | look over | all |
| --- | --- | --- | --- | --- |
| before; the machine was quick, then slow | 23, 37 | 12, 20 | 6.6, 9.4 | 42, 67 |
| after | 12, 19 | 10, 16 | 2.8, 4.3 | 25, 41 |

Scouts used to visit the racks in turn, so each touched new cache lines in three tables. Now a rack gets 16 in a row.
A block of 1,024 is aimed, enciphered and written in one compiled call, where there had been four passes over a slice.

**Wrong guess: that this would pay for the doubling.** The kernel has more than half of a prober, about 10 µs for each
train out and back, and a train holds 128 packets at most. A prober went from 0.6 cores to between 0.8 and 0.95.

| option | result |
| --- | --- |
| The cipher on separate arrays of halves | 0.7 ns against 1.9, but it needs scratch space in every caller. 1% of a prober: left |
| Many probes inside one UDP datagram, between prober and lab | a sender's 71 ns became 30, and the lab's 12.3 cores 8.4 ([lab-express.md](lab-express.md)). **Not taken**: no real network would see that gain, and the cores are to be measured on trains of one packet to a datagram |
| Headroom 6 | not tried: 9 million a second is more than one thread can send here |

The cost elsewhere is real. On real interfaces a probe costs microseconds, so the probers' machines double too
([sizing](../docs/sizing.md)). An operator who is content with a p99 of 2 s sets the headroom back to 2.

## The pursuit

Each step waited for the next 20 ms slice to be answered, twice over, and a prober slept through the answer to a round
that had no tracer. Now focus goes in slices of 10 ms. A round is back as soon as no run of its replies is out, since a
fault drops single probes and a slow wire holds whole trains. The wait for copies moved to the analyzer, which ends it
just after it has read them.

Then the first marked round. The simulator ran 768 faults of 0.1% on ToRs for each row, a quarter with eaten copies.
"Adds" is what the pursuit adds to the p99, ln E[exp(RT)] / R, which weighs slow pursuits as the tail does.

| the first marked round | adds | marked to alert, mean; the same where the ToR eats replies and their copies | copies/s |
| --- | --- | --- | --- |
| the lead's flow 3,000; 3 more to its rack, 2,000 each | 0.43 s | 0.10 s; **0.54 s** | 894,000 |
| and a tour that bounces off the ToR | 0.25 s | 0.09 s; 0.21 s | 828,000 |
| 2,000; the bounce and 5 more, 1,200 each | 0.27 s | 0.09 s; 0.20 s | 800,000 |
| 2,000; the bounce and 6 more, 1,500 each; shorter cross-checks | 0.24 s | 0.08 s; 0.21 s | 768,000 |
| **2,000; the bounce and 4 more, 2,000 each**; shorter cross-checks | 0.20 s | 0.08 s; 0.18 s | 750,000 |

With other seeds, and the cross-checks as they were, the chosen row gave 0.24 s, so only the bounce stands out from
chance. A ToR that eats a reply with its copy on the way up looks like a silent host, and the bounce used to wait for
the rack's third lead. That is one fault in fifty, and so was the p99 itself. Sending more at first saved copies.

A lead that shares a leaf or a spine with another just marked goes alone, since its rack is hardly the cause.

## Leads that were lost

Each lost lead costs a whole new wait.

- A NIC with a late reply was distrusted for half a second. One lab worker held up for 50 ms did that to a quarter of a
  prober's NICs. Replies that are late in step, one after another, now count against no host.
- A killed analyzer stayed live for 1.2 s, and its rounds vanished. Its connections close at once, so the first letter
  that is refused now says so, and the prober sends that evidence again.

On half of Larkfield the pursuit went from p50 0.47 s and p99 1.45 s to 0.30 s and 0.48 s. The simulator, in which
computing takes no time, has 0.16 s: the rest is the lab and the analyzers working through 144,000 copies.

## Faults that begin as an analyzer dies

For a second, until the management path moves, some hops of most paths are dark. Twelve faults were begun in that
second on half of Larkfield. Eight pursuits took over 1 s, though only a third of the ToRs were dark: known faults hid in
the paths' gaps, their leads were marked at full price, and second tries for late copies overdrew the allowance. Now a
lead with a gap goes alone unless it is its rack's second, and second tries yield to new leads. Three took over 1 s.

## A second lead waits for its turn

A rack gets marked bursts at most every 0.2 s, and a lead that came sooner was dropped. In a trace of `larkfield`, two
of the five slowest pursuits were of this kind: the first lead's lone burst lost nothing, the second lead was gone, and
the third took up to a second to come. It now waits. Over 2,304 simulated ToR faults each, the p99 from the first drop
to the first marked one fell from 0.54 s to 0.42 s. Other changes lie between those two runs; the median did not move.
