# The cores of a small fleet

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

`make bench` should take a quarter of the cores of [the first version](first-version.md). **It does not: it takes
about 0.32 of them.** On four 8-core virtual machines the first version took 2.25, 2.38, 2.51 and 2.35 cores, so a
quarter is 0.59. This work went from 0.79 to 0.76.

## How it was measured

Each design ran the bench once on each of five machines. One machine gave 0.50 and 0.95 cores within ten minutes, for
nearly the same code. The lab's own cores drift in step, so the table also has the system's cores for each of the
lab's. That is steadier, but it hides a saving in copies, which spares the lab too. The designs were not interleaved
often enough to tell differences under about 3%.

| design | cores, mean (range) | for each of the lab's | |
| --- | --- | --- | --- |
| before (`901d942`) | 0.79 (0.68 to 0.95) | 1.67 | |
| cheaper letters, ticks and rounds (`d61a08d`) | 0.76 (0.66 to 0.80) | 1.59 | kept |
| that, with watch slices of 28 ms for 20, and five reroutes for three | 0.76 (0.70 to 0.88) | 1.59 | |
| the same, and a shuffle every 20 ms for 15 | 0.73 (0.67 to 0.90) | 1.52 | |
| `d61a08d` with fewer marked probes (`debf096`) | 0.71 (0.64 to 0.79) | 1.62 | |
| that, with copies gathered into larger letters (`f834908`) | 0.72 (0.51 to 0.80), ten runs | 1.62 | |

## Where it goes

Of the 0.76: analyzers with their localizers 0.37, probers 0.25, stores 0.10, APIs 0.03. By `perf`, of the probers,
analyzers and localizers before the change: the interpreter 40%, the kernel 19%, compiled loops 13%, ZeroMQ's threads
12%, numpy 6%. No Python function stands out. With no prober running at all, the rest took 0.27 cores on a busy machine.

In the simulator the bench has 46 suspects, 39 focus rounds, 46,000 marked probes and 620,000 copies a second. Of
its leads, 29 a second are put down to a known fault.

## Kept

- **A letter is encoded in one pass** (`letters.py`). Each nested tuple and array had its own `packb`. 1,000 copies
  took 61 µs to encode and 11 to decode; now 4.6 and 2.7. Six trails took 212 and 59; now 46 and 61.
- **A heartbeat no longer causes a tick** of a node that is waiting for letters.
- A prober no longer works out its focus batches' owners at every tick, and plans use fewer numpy calls.

The last two were not measured apart from the first.

## Tried and dropped

Pursuit is the time from the first lost probe to the alert, for 768 simulated ToR faults. Before: p50 0.166 s, p99
0.68 s. That p99 rests on eight faults, and was 0.79 to 0.84 s for every other design, so it tells little.

- **Gathering copies.** A token showed whether its round was a focus round. The census, and the last hundredth of a
  burst, waited up to 0.1 s. Letters of copies in a simulated bench fell from 29,500 to 21,100, and the cores did not
  move. Pursuit p50 0.174 s. The guess that letters were the main cost was wrong, or too few were saved: with 29 marked
  rounds a second, and copies that trail for 0.8 s, some pursuit is nearly always waiting.
- **A shuffle every 20 ms.** About 4% fewer cores; pursuit p50 0.170 s in the simulator, whose nodes see letters at
  once. A real analyzer sees them at its next tick, so it would lose more. It is short of the goal, and a large fleet
  would need another setting.
- **Longer watch slices.** The probers went from 0.245 to 0.237 cores, which is noise. Pursuit p50 0.166 s.
- **Five reroutes** before a lead that crosses a known fault is marked anyway. Marked probes for such leads fell from
  5,400 to 1,800 a second, but that is 8% of all, and copies did not clearly fall (620,000; then 646,000 and 604,000).
- **A rack's reroutes 2 s apart, for 0.5.** 10% fewer copies, but the mean time to alert of 88 simulated faults went
  from 0.34 to 0.38 s.
- **Two orders at most for a lone drop behind stalled hosts.** One background drop there was seen to get seven orders
  of 12,000 marked probes. The cap saved nothing: cross-checks behind stalled hosts took 8,800 to 15,000 marked probes
  a second without it, and 11,900 with it. With it and five reroutes, 17 of 30 `stalled` scenarios passed, against 20.
- **Cross-check rounds sized for two drops, for three.** 1% fewer copies; pursuit p50 0.167 s.

## Not tried

- Those cross-checks behind stalled hosts are about a quarter of all marked probes, and the bench has no fault on the
  switches that most of them accuse. One order can be 48,000 probes.
- Mail without ZeroMQ's thread, and one owner for all of a small fleet's batches. With one owner, a single cut link
  would spoil all of a prober's rounds, where now it spoils a third.
