# A history that can answer for 1,024 hosts over a day

Each api node notes what it sees once a second, and merges that into three records in the ledger: the minute's, the ten minutes' and the hour's.
A merge is a union or a maximum, so it needs no leader, can be repeated, and only ever makes a switch look worse. Time that no node saw stays unrecorded.
A day is then some fifty records, of which a question decodes only the notices on its own paths.

**The problem.** Nothing kept coverage or notices, so nobody could say whether a rack had been watched at 03:00. Without that, the absence of an alert means nothing.

| where the past comes from | why not, or why |
| --- | --- |
| the archive of outcomes | it is worked out at a million rows a second, and a day of Larkfield has two million million |
| the localizers write it | they are the scarce core, there are two kinds of them, and a cell without an owner would write nothing about that |
| the operator's Prometheus | optional, and it would take a series for each of 12,000 switches |
| one elected api node | a gap at each failover, and an election to get right |
| **every api node, by merging** | twice the writes: six in 15 s |

**Across topologies.** A record has only numbers. Reading it by its own topology would load 24 of them for a day in which NetBox changes hourly. So each topology leaves
one hash for each switch, of its name, its uplinks and its hosts, and a switch whose hash has changed counts as a gap. That also keeps a server that was added at noon
from being cleared for the morning. The price: its neighbours in the rack are not cleared either.

**Paths.** The host's page takes all that is above a host. For a job inside one pod, that would blame any spine's fault. A switch is on the paths among some racks if it is
above more of them than any one switch below it is, or lies under such a switch.

**Labels** are in the ledger and not in the topology, because jobs begin every few seconds. In Alertmanager a label is a part of an alert's identity, so `team` or `scope`
must not change under an open page: it would page again, after a false all-clear. They are taken off and put back around the notifier (`notify/routing.py`), whose own logic is unchanged.

**Wrong guesses.** With 3,000 standing notices, the first version decoded all of a day's, and `between` had not answered after 4 s. They are now stored with an index by hashed name,
and a day takes 0.15 s of CPU. Working out each set of racks once for a pod and a plane, not for each link, took the paths from 140 to 16 ms under the profiler.
Each open console also fetched all 3,000 notices a few times a second; it now gets 200 of a kind. Alertmanager held 3,000 warnings, and goes through them at each read that a page waits for, so servers that
are off give one for each pod. On a starved machine, four callers who asked without a pause doubled a page's time from commit to pager, so these questions now have a share of the node's time (`readers/turns.py`).

**Measured**, by `python benchmarks/repair_load.py` at 5b782c1e, on 8 cores of a shared machine: 12,000 switches, 50 alerts, 3,000 notices and 19 consoles, with no prober running.

| | median | worst |
| --- | --- | --- |
| `between`, 1,024 scattered hosts, now (10 times) | 74 ms | 133 ms |
| the same over a day (10) | 344 ms | 846 ms |
| `drain-check` of a link, a spine, or a plane (10 each) | 100 to 136 ms | 409 ms |
| commit to pager (50) | 28 ms | 118 ms |
| the same while four callers ask without a pause (50) | 38 ms | 100 ms |

That is one run. In the one before, on a busier machine and before a day's records were added up together, a day took 740 ms, and 1.6 s at worst.

**Under real load,** by `python benchmarks/repair_drill.py drills/larkfield.yaml --seconds 40` at 3827ae51, on 32 cores of which about 23 were busy: 12,000 switches, 8 probers, 104 faults and a real Alertmanager.
The day's timeline is made up. Four clients each ask again about a second after an answer. Runs with and without them took turns. Every run paged all 104 switches, and no other.

| ms, in each of three runs | median | p90 | worst |
| --- | --- | --- | --- |
| `between`, 1,024 scattered hosts over a day (201 in all) | 420, 471, 407 | 726, 1,051, 726 | **1,064, 1,884, 1,282** |
| `drain-check` (254) | 122, 193, 169 | 336, 460, 314 | 889, **1,212**, 831 |
| onset to pager, with no questions | 1,894, 1,910, 1,914 | 2,484, 2,860, 2,873 | 3,908, 4,218, 4,245 |
| the same with them | 1,801, 2,057, 1,823 | 2,547, 2,999, 2,840 | 4,944, 4,368, 4,101 |
| verdict to pager, with no questions | 95, 128, 116 | 161, 233, 218 | 657, 379, 341 |
| the same with them | 106, 134, 118 | 237, 273, 205 | 295, 379, 306 |

So pages are no later, within the spread of the runs, but the slowest answers miss their second: [REP1](bugs/REP1.md). At 1,200 switches the worst were 297 and 71 ms.

**Mended.** The guess was that `between` waits for the ledger. A profile of the api node showed that it waits for the interpreter, which 3,000 standing notices kept half busy.
The steps were measured one on top of another, in one run each on two shared cores, with no probers:

| step | median `between`, about | the node's CPU in 32 s |
| --- | --- | --- |
| before | 530 ms | 13 to 16 s, of which collections 2 |
| decoded notices and stretches are kept; a drain finds each absent part once | 290 ms | 11.3 s |
| a notice's tag and places are kept, and equal spans are joined once | 170 ms | 8.8 s |

The first question still took 0.94 s, so a node now reads the last day ahead once a minute. That was not measured alone, and costs some 60 MB by estimate.
Under real load again, at d7eea17f, in turn with 7514a2cd and no questions; every run paged all 104 switches, and no other:

| ms, in each of three runs | median | p90 | worst |
| --- | --- | --- | --- |
| `between` (231) | 240, 289, 250 | 435, 441, 386 | 696, 750, 878 |
| `drain-check` (263) | 107, 119, 121 | 240, 260, 243 | 579, 451, 678 |
| onset to pager, with no questions | 1,852, 1,810, 1,819 | 2,495, 2,719, 2,679 | 6,343, 5,472, 3,632 |
| the same with them | 1,810, 1,849, 1,821 | 2,434, 2,687, 2,499 | 3,605, 3,995, 3,393 |
