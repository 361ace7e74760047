# Scoreboard

Every change to probing or deciding adds its rows here, from `make score OLD=commit`.
Both commits meet the same lab and the same new seeds, since two sets of 48 seeds gave 88% and 93% on one commit.
Compare `old` with `new` within one table, never across tables.

## How to read it

The first four jobs are a ladder: one fault at a time on a calm fabric; many faults; every condition of sound gear but
the switches' policers; all together. [docs/simulator.md](../docs/simulator.md) describes the campaigns.

| column | what it counts | should be |
| --- | --- | --- |
| runs, clean | scenarios, and those that passed every check | equal |
| wrong | scenarios that failed a check other than those for lateness and for too many `partial` switches | 0 |
| due, in time | faults that had to be alerted, one host's port aside; the share alerted by their deadline, as `critical` from 0.1% up | 99.9% |
| p50 s, p99 s | the time to that alert; a missed fault counts as `never` | |
| healthy | due faults whose switch read healthy after the deadline | 0 |
| sound, false | sound switches named; false alert events of any sort | 0 |
| kprobe/s, kcopy/s, cpu s | thousands of probes and of mirror copies a second; the cost of one run, its lab included | |
| links named | bad links and host ports whose alert named just that link, 10 s after it first spoke | 99% |
| 1% up in 3 s, in 10 s | due faults of 1% or more on switches, chips and links | 99%, all |
| 0.01% in 60 s | steady loss of 0.01% on a quiet background | 99% |

Under the tables, each failed check is named with the number of runs that it failed in.

## Scores
