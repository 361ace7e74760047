# Unmarked scouts, and what is worth marking

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** The first version (`4f43c7c`) marked every steady probe. On `bench.yaml`'s 100 racks that was 4.1
million copies a second and 2.5 cores; Larkfield has a hundred times the racks. Yet those copies were never evidence:
only bursts are ([probe-rate.md](probe-rate.md)). They bought outcomes for lost probes, and nothing else.

## All marked against scouts

Both designs on the same drills. `bench` ran alternately on a quiet 32-core machine, three times each. The others are
single runs on 8-core virtual machines, whose speed varied by half from run to run.

| drill | all marked: copies/s, cores, worst alert | scouts: copies/s, cores, worst alert |
| --- | --- | --- |
| `bench` | 4.1 M; 2.43, 2.49, 2.55; 2.5, 2.4, 5.4 s | 0.5 M; 0.58, 0.63, 0.66; 2.3, 1.9, 1.3 s |
| `quiet-loss` | 1.59 M; 1.89; 1.3 s | 0.44 M; 0.83; 0.8 s |
| `plain-switches` | 1.02 M; 1.79; 1.5 s | 0.16 M; 0.90; 0.9 s |
| `larkfield` | about 300 M (arithmetic; not run) | 11 M; 10.6; 2.7 s |

The price of scouts is that a lost one can only be `insufficient_evidence`. The median alert on `bench` was also a
little later: 0.60 to 0.72 s against 0.43 to 0.64 s. The all-marked design stayed as a setting until `1cab64f`.

## Wrong guess: that scouts would make copies scarce

With scouts unmarked, `bench` still took 819,000 copies a second, where the census accounts for 100,000. Counting
marked probes by purpose showed where they went.

| what was marked | why it was too much | change |
| --- | --- | --- |
| a lead that lost one more probe in 4,000 | background does that 6% of the time, and a 0.1% fault 7%: one drop says nothing | ask for two (`bc3b573`) |
| follow-ups to one drop seen in any burst | each costs 20,000 probes, which turn up another third of a drop | only if the burst was sent for that switch |
| rechecks of an alert waiting to resolve | 1,000 a second for 40 s after the fault's end | a seventh of that once it is seen clean |
| "hot" paths, which get a long burst | of eight switches on a path, one is often warm by chance | twice the peers' heat, and more |

On half of Larkfield, marked probes for leads fell from 2.9 million a minute for each prober to 0.8 million, and copies
from 7.6 to 5.2 million a second. The worst of 55 alerts was 1.6 s before and 2.2 s after, which is within chance.

## Known faults make leads too

A spine at 0.1% loses 60 scouts a second for as long as it is in service. So each lead is sent with four marked
tracers, which show its path, and a lead that crosses a known fault is not followed. Dropping those leads outright was
wrong: with three borders, one bad border is on 55% of all paths, and hid a ToR's fault. Now the same NIC is tried by
another port, and so by another path.

## Cheaper crossings: probes that bounce through several switches

A sweep crosses up to five sibling switches east-west, with one layer of IP-in-IP for each hop. Against one crossing
for each probe (`probing.longest_sweep: 1`), on `tenth.yaml`, on three machines:

| | probes/s | system cores on each machine |
| --- | --- | --- |
| sweeps | 2.96 M | 2.15, 1.50, 1.39 |
| one crossing each | 3.24 M | 1.86, 1.65, 1.32 |

Sweeps save 9% of the probes, and no cores that we could measure: a 15-layer packet costs what the shorter ones did.
We kept them for an operator's cap, which counts probes. In `larkfield-census` the 400 spines and borders are held to
the promise with 107,000 sweeps a second; single crossings would need 533,000, and only 194,000 are spare.

Bouncing cannot replace the scouts, which are 94% of the probes. A probe can visit only one host, and a ToR's host
ports are tested by nothing else. Bounces could halve the wait for faults on its other ports, which by arithmetic
would take about 0.3 s off the p99, for more than raising the scouts' rate by a fifth costs. Not built.
