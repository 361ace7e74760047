# Sending only as fast as the wire answers

**The problem.** On a host that withheld its cores, two of three runs of `larkfield` missed faults, and their records
were gone. Confining the drill to 24 cores, of which the host took up to three more, gave a failure that we could trace.

A log of each prober showed its round trip at 0.5 to 0.9 s for seconds on end, even at a twentieth of its scouts. So the
queue was not scouts. It fed itself:

1. The wire stalls for a moment. The prober goes on sending what it planned up to 0.8 s ago.
2. After 0.5 s it gives probes up. Whole bursts then look like dead flows, and whole racks like stalled ones.
3. Both bring marked probes, which cost the wire and the analyzers far more than the scouts that were shed.
4. With the round trip above 0.4 s the prober takes itself for cut off, and throws away all evidence, the true too.

[Our earlier cure](overload.md#a-starved-machine) tuned the pacer, which looks twice a second and acts a round later.
That is too slow for a queue that builds in a tenth of a second.

## Options

We tried them on a simulated wire that suddenly carries 110,000 of a planned 280,000 probes a second, with four faults
of 0.1% (`tests/lab/sim/test_narrow_wire.py`). Each row adds to the one above.

| | longest queue | the four faults |
| --- | --- | --- |
| the pacer alone | 150 s | not read |
| hold a slice while an earlier one has had no answer for 30 ms, but send it before its deadline | 106 s | not read |
| any reply shows that the wire is alive; a round that misses its deadline is cut short | 3.1 s | never |
| follow-ups get 40% of what a congested wire is seen to carry | 2.3 s | never |
| nothing is given up while the wire is only slow | 2.3 s | 3.6 to 5.6 s |
| at most three watch slices without an answer, in place of the 30 ms | 0.22 s | 1.9 to 3.6 s |
| **the watch also waits whenever focus has to** | under 0.4 s | **0.5 to 1.0 s** |

Without the 40%, the last row but one had a queue of 0.76 s and called most switches `partial`, so it stayed.

**Our wrong guess** was the second row. It looked like a cure on real processes, where the lab's socket overflows after
a second and so hides an endless queue. A window in time alone fails because a prober that is behind sends its whole
backlog within that time. A window has to count what is in flight.

| `larkfield` on 24 cores, one run each | p50 | p99 | worst | verdict |
| --- | --- | --- | --- | --- |
| before | 0.82, 0.82 s | 8.5, 6.4 s | 12.2, 9.3 s | both failed |
| the window in time | 0.72, 0.65 s | 3.1, 2.7 s | 8.3, 5.7 s | passed |
| the window as it is | 0.62 s | 2.6 s | 3.2 s | passed |
| that, with every process also stopped for 20% of the time | 1.04 s | 3.5 s | 3.8 s | passed |

The host's share differed between runs, from under one core to three. [results.md](results.md) has old and new alternately.

With the queue bounded, the pace may rise sooner: it now falls from 40 ms of delay, not 25, and rises by 8% a step, not
3%. Side by side on half of Larkfield that sent 4% and 11% more probes, with pursuits no slower.

**What it costs.** Three slices are 30 ms at Larkfield's size and 60 ms on a small fleet. A prober whose round trip is
longer than that for good sends less than it planned, and coverage says so. Probers belong in the datacenter that they watch.

A bug turned up on the way: when a round's owner died, its leads were read before their replies could be back, and so
taken for dead flows. That lost a fault's first lead just when an analyzer failed.

## When it is the analyzers that are slow

`benchmarks/starved_machine.py --only analyzer --share 0.35` leaves them less than the steady load needs. That has a loop
of its own. Late copies leave gaps in a tracer's path, so a known spine's hundred leads a second are no longer
explained, and each is marked.

| `larkfield` on 24 cores, one run each | copies sent | p50 | p99 | worst | not called healthy |
| --- | --- | --- | --- | --- | --- |
| as it was | 15.6 M/s | 2.25 s | 5.9 s | 7.1 s | 66% |
| shrink the marked allowances while traces are slow (`573717e`, removed) | 9.9 M/s | 2.20 s | 11.2 s | **3 never** | not read |
| **trace such a lead twice more, and merge the paths** | 12.9 M/s | 1.84 s | 4.0 s | 5.2 s | 49% |

The throttle did stop the overflow, and was the worse for it: it starved real faults too, while coverage had no reason
to say anything. All three runs fail the drill's coverage check or worse, as they should with too few analyzers.

## Also tried

Background loss sends about six leads a second on to marked bursts. Asking for three drops in two unmarked bursts, not
two, would by arithmetic stop 60% of them. It cost 0.1% faults nothing in the simulator, but took the p95 of 144 faults
of 0.01% from 14 to 22 s. Not kept.
