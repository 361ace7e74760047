# Keeping the operator's caps

`nic_cap` is kept by counting: each run of follow-up is charged to its NIC for a second, beside a worked-out bound on the
baseline, and a run that does not fit passes to the next NIC or is left out. `max_rate` is counted by the sender, which
holds a slice back. Both hold in every second, wherever it starts.

## The problem

`nic_cap` was kept on average: follow-up was scaled to each rack's room, less a margin of 5% or 1.5 standard deviations.
Simulated campaigns found it passed by up to two thirds. Reading the code gave four causes, and a run a fifth.

- Runs fell on NICs by chance. The margin was for single probes, and runs are now of 24.
- A prober that had been paused made up 0.4 s at once, so one second could hold 1.4 s of baseline.
- When a prober came back, it and the rack's last prober both sent follow-up for a while.
- `max_rate` was applied to the baseline alone. Follow-up and catching up came on top.
- With all that mended, `production` seed 81008 still showed 3,997 probes at one NIC, where no NIC was planned more than
  1,900. The record keeps every 7th ID, and a segment that took 7 racks in turn gave every 7th ID to the same rack. Each lap of the
  racks now starts at random (`plan.rack_turn`). Some of the earlier reports may have been this, and no real excess.

## The options

| | for | against |
| --- | --- | --- |
| a wider margin | no new state | never exact; at a cap of 100, three deviations of runs of 24 are all the room there is |
| a token bucket for each NIC | spaces runs evenly | a second holds its rate plus its depth, so the rate must fall by a run: 24 of the 50 left at a cap of 100 |
| count every probe as it is written, and skip those over the cap | exact whatever happens | a probe that is in a plan but never left looks lost to the analyzers; a count for each of 4 million probes a second |
| **count follow-up when it is planned; bound the baseline** | exact; plans stay true; 0.01 of a core | segments are cut round the runs that are left out |

The last is built (`prober/caps.py`), with the bucket kept for spacing alone. The others were reasoned about, not run.

## Why it holds

Take any second, and the last round of follow-up in it. When that round was planned, all earlier follow-up in that
second was still charged. The baseline is never early, so the second holds at most its rate times 1 s plus the lateness
that it began with, which the sender reports; plus two slices for the edges; plus two probes for each stream, for rounding.
The round gets only what is left. If a pause falls between planning a round and sending it, the lateness is not yet known,
so each round must also fit beside the longest debt. That debt is now 0.25 s, from 0.4: with 0.4, a run of 24 never fits a cap of 100.
A run that cannot fit at all is sent as shorter ones.

When racks change hands, the old prober stops their follow-up at once, and the new one has a tenth of its room for 1.3 s.
The two baselines overlap for about a second. The old one is at most half of the cap, and the new one a fifth meanwhile.
The new one also tells the others, since the old one may not have seen any reason for a change: see [A7](bugs/A7.md).

Hosts that police get the same spacing at their own limit. There the baseline falls from half of the limit to a fifth
while orders want the rest, and runs are shortened to fit a burst of a fifth of a second: 24 fit from 200 a second up.

`tests/prober/test_caps.py` runs whole probers under orders of 50,000 probes a second for each rack, through pauses,
kills and restarts, with caps of 100 to 2,000. No second passes the cap. At 2,000 the median NIC gets over 85% of it, and at 100 over 60%.

## A suspect rack with few NICs

A rack of two NICs may get 4,000 probes a second. Its baseline kept half, and 0.1% loss was often paged late ([FLEET1](bugs/FLEET1.md)).
Now its baseline falls to a fiftieth while over 8,000 marked probes a second are ordered for it. That is done only where the room beside the baseline is under 4,000 a second, so no rack of four NICs or more changes at the default cap. Under a cap of 600 it is not done either: a round then frees less than a run, and three quarters of the cap went unused.

Follow-up takes the freed room at once, and is not charged for it: in each round a NIC's first probes stand in for those that the baseline leaves out in the same slices. Unused room is not saved.
A second can hold all of a round's runs and little of its time. So the baseline must be low for a round before and after too, and the free probes of one round in each second are kept back.

| option | 0.1% paged after over 10 s, in simulations | median |
| --- | --- | --- |
| as it was | 5 of 20 | 6.8 s |
| the baseline cut to 1.05 times the promise's probes, always | 4 of 24 | |
| the baseline's own probes marked meanwhile | 3 of 20 | 6.9 s |
| the baseline gives way from 16,000 ordered, and two rounds are kept back | 6 of 100 | 5.1 s |
| **from 8,000, and one round is kept back** | 0 of 60, and then 13 of 120 | 4.9 s, 5.4 s |

The last two rows are of the drill's three events, and the others of the one fault. Marking the baseline needs no new accounting, and it doubled the counted losses. But its probes are single,
and only a run shows that no queue was full: the page still waited for ten lost runs.

**No setting makes it certain.** A page needs odds of e^10 against 0.02%. The rack now gets 3,600 marked probes a second. A model of Poisson losses then misses 10 s in 3.3% of faults, and in 1.6% even with the whole cap from the moment of suspicion.
That model is too kind, since some racks become suspects only after 3 s, or are counted afresh: the simulations miss in 7%. The first 60 seeds were a lucky draw, and the last two rows do not differ.
Counting the losses that made the rack a suspect would give about 1%, but a switch that loses 0.02% would then be paged twelve times as often, so that was not built.

## What it does not cover

- Two probers that cannot hear each other, but both reach the analyzers and the fabric, each take every rack. Only a lease
  on racks in the ledger would prevent that, and probing would then stop with the ledger's leader.
- The census is never cut, so a cap under about 15 for each class may be passed.
- `probe_budget` is an average. Follow-up is now charged to it as sent, not as wanted, and may save up one second.

## A wrong guess

That every NIC needed the close spacing that a policer does. It refused runs that the cap had room for, and each refusal
cuts a segment in two, and every segment goes into a seal. An eighth of `larkfield-production` had 730 segments in
a round; with three rounds' leeway for hosts that do not police, and other changes to boosts, it had 220.
