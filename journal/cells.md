# Cells

A fabric of over 2,000 switches is divided into cells, with no setting: at Larkfield, one above the pods and six of pods.
Each is decided for on a small fabric of its own, in which the other pods are folded into stand-ins.
With cells alone, `larkfield-production` on 32 cores went from 119 to 201 of 300 faults paged in time; [other changes](suspects-at-size.md) took it to 291-297.

## Why one localizer was not enough

It had become slower since 89bdff4. From bb31d1ec, each look summed the tallies of every watched pod twice, which took 21% of its time. Each look also copied
every mirror's shares twice, and each review walked the troubled links in Python. 48767d9d compiled those loops and made them touch only what a message names:
a recorded full-size run then took 0.3 of a core in place of 0.78, with the same alerts and views. On real processes the localizer was still full, with 119 of 300 in time.

## The size of a cell

Cells of 1,000 and of 2,000 switches both paged 113 of 136 faults in time, in the drill's first 65 s. The localizers took 5.5 and 3.8 cores, since every
cell pays for all that is above the pods. So the default is 2,000, and the two `tenth` drills have one cell.

`benchmarks/cell_load.py --seconds 20` runs each cell's owner on made-up evidence, here on a busy machine:

| switches | cells | cores in all | the busiest | faults in time | healthy |
| --- | --- | --- | --- | --- | --- |
| 1,200 | 1 | 0.37 | 0.37 | 3 of 3 | 98.8% |
| 12,000 | 7 | 2.04 | 0.35 | 15 of 15 | 98.7% |
| 58,400 | 39 | 16.83 | **0.86** | 116 of 116 | 98.6% |

In the largest, a cell of pods takes 0.36 of a core, against 0.28. But the nine above the pods take 0.59 to 0.86, so the busiest cell does grow with the fleet.
At b13a591c the busiest took 0.26, 0.23 and 0.49, in one run each. That is 1.9 times, where the aim was 1.5. [On real processes](million.md) the borders' took 0.9.

After [the localizers were made cheaper](localizer-cost.md) it was 0.18 and 0.39 in 8 s, which is 2.2 times: the small fleet gained as much. The borders' cell is the busiest, and those of the spines took 0.29 to 0.33.
A cell whose small fabric had under 2,000 switches, as the borders' has, had taken that for a fleet of one cell, and made its passes twice as often as the rest. That is mended in these figures.
Reading evidence is 54% of the borders' time and 69% of a plane's, since each hears of the probes through every plane: about 25 MB a second. Only sending them less would reach 1.5.

`tests/localizer/cells/test_cell.py` counts a pod cell's work in fleets of 24 and 192 pods. Some work still grows with the fleet: a cell of spines has a link
to every pod, an analyzer folds every mirror's health, a prober opens a round for every rack, and every node sends heartbeats to every other.

## The drills on one machine

A virtual machine of 32 AMD EPYC cores, with the lab beside the system and a tracer on. One run each, by the judge, with no false alert. The `tenth` drills had 16 cores each.

| drill | seed | verdict | in time | p50, p99 s | `partial` | system cores | busiest localizer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tenth` | 1100 | pass | 60 of 60 | 1.3, 3.4 | 0.2% | 3.5 | 0.46 |
| `tenth-production` | 1103 | pass | 60 of 60 | 1.4, 5.1 | 5.2% | 4.5 | 0.61 |
| `half-production`, a few commits earlier | its own | pass | 150 of 150 | 2.6, 7.3 | 2.8% | 9.7 | 0.45 |
| `larkfield-census` | its own | pass | 60 of 60 | 1.9, 7.2 | all: its budget is too small | 7.7 | 0.31 |
| `larkfield-production` | 4104 | **fail** | 291 of 300 | 3.6, 13.0 | 90% | 16.2 | 0.66 |

At full size the probers' main threads are full: their pace is 30 to 75%, and `healthy` needs 81%. Twelve localizers hold seven cells twice, so two hold two cells.

## The question for separate machines

On one machine of 32 cores the probers shed the loopbacks that `healthy` needs, so that run cannot say whether 95% of
sound switches read healthy when the whole plan is sent, nor how fast alerts are when no process waits for a core.
The smallest cluster that answers it has a machine of 8 cores for each of the 8 probers, and one for the stores and the API.

Those were 9 virtual machines, with 8 analyzers in place of the drill's 6. Each prober's packets stay on its machine. One run each, by the judge:

| drill | seed | in time | p50, p99 s | false | `partial` | probes a second | busiest localizer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larkfield-production`: **fails** | 5104 | 297 of 300; the worst 21.6 s | 2.9, 9.7 | 0 | 22% | 37 million | 0.57 |
| `larkfield-day`: **fails** | 1105 | 30 of 30 | 2.0, 3.6 | 0 | 13% | 38 million | 0.37 |
| `larkfield-production` with 11 probers, by the drill's own checks: **fails** | 6104 | 297 of 300; the worst 11.8 s | 3.0, 9.8 | 0 | 44% | 38 million | 0.58 |

So more cores alone do not pass it. The probers kept a pace of about 90%, but sent 4.7 million a second each against a `max_rate` of 5, and their follow-up
was nearly always short. Most `partial` ToRs were `loss_not_located`, which [top-ups](top-ups.md) are meant to cure. `hopsight plan` asks for 11 probers, not 8.
But 11 on the same machines sent no more, and their mean pace fell to 57-72%; why was not traced. That run also had [an alert with a wrong class](bugs/CELL4.md).
