# What a change of topology costs

An api node checks and builds only an excerpt round what differs from its last file, and the ledger stores only the difference.
At 12,000 switches a changed host takes 0.7 s and under a kilobyte, where it took 6 s and 2.3 MB. Reading the file, and each node's tables, still cost by the fleet's size.
A file that changes on the machines is applied by the first prober, so it restarts nothing either. Constant changes cost little at 1,200 switches, but cost too much at 12,000 on one machine until [changes-at-size.md](changes-at-size.md).

**The problem.** Larkfield changes a host every 2 s. [Live changes](live-topology.md) took 6 s each to apply, and would have archived 100 GB a day.

## Checking and building

| option | why not, or why |
| --- | --- |
| a call that takes only the change | the cluster would have to hold the file itself, since a Fabric leaves out what is not probed; and the operator's file or NetBox would no longer be the truth. It would save the 0.6 s of reading. Not built |
| rules that each work on a change | every rule twice, and the two would drift apart |
| **the same rules and builder on an excerpt; its rows are spliced into the last Fabric** | nothing new for users. It only ever accepts: any doubt or mistake goes to the check of the whole file |

The excerpt has the touched switches, all that share a host with them, their neighbours, and from each neighbour one way up and one down.
A labelling is the distance from the probers if no link spans two levels and every switch has a neighbour one nearer. For a link or a switch beside the change the excerpt shows that, and elsewhere the old file did.
So if the neighbours keep their levels in the excerpt, all switches keep theirs. What is not local is tested apart: unique names and addresses, the order of the switches, the probers' links.

104,000 random changes, right and wrong, were made to thirteen kinds of fabric. 44,570 were spliced, and each gave the fingerprint of the whole build. After empty racks were added, so did 16,371 of 36,400.

| at 12,000 switches, 16 MB of JSON | CPU | stored |
| --- | --- | --- |
| the whole file | 5.1 to 6.1 s | 2.3 MB |
| a host | 0.65 s: 0.4 to parse, 0.2 to compare | 442 bytes |
| a ToR | 0.85 s | 593 |
| a leaf | 1.1 s | 3,026 |
| a spine, whose excerpt has all 10,000 ToRs | 3 s | 940 |

## Storing

A difference is from the last whole topology, never from another difference, so a reader needs two records. A new whole is stored when the difference passes 16 kB.
Ports name their peers by address there, since one added switch changes every later number.

We first gave zstd the old column as its dictionary. For one host and one ToR its six settings gave 13 to 93 kB, and 1.3 MB with the best strategy: it kept to matches within the new column.
Thirty lines that seek the next 256 equal bytes gave 860 bytes, in a tenth of the time.

**The timeline was worse, and nobody had counted it.** It kept a record of each minute, ten minutes and hour for each topology, and 96 kB of switches' identities, all in etcd for a week.
By our estimate that is gigabytes a day. Records of one time are now merged into the newest topology's.

## In the nodes

`benchmarks/changing_topology.py`, in ms of CPU, for a ToR and a host:

| | before | now | by what |
| --- | --- | --- | --- |
| every node: decoding | 41, of which 28 hold the interpreter | 65, in pieces | a node pays the 41 once for each whole |
| every node: its tables | 105 | 51 | two sorts in place of three with several keys |
| prober, on another thread | 292 | 178 | the way back is the inverse of the way there |
| analyzer, likewise | 619 | 469 | that, and a table in place of a search |
| localizer, likewise, for a cell | 268 | 174 | the same |
| prober, between two slices | 32 | 24 | nothing: this is noise |
| localizer, as a successor begins | 205 | 81 | it takes the small fabric that was prepared; `Multipath` without lists |

These still go with the fleet's size. Reusing untouched cells' tables would save an analyzer about 300 ms. It was not built: the first prober rests four times as long as the slowest node took,
so versions would only come more often.

**A leak.** In an hour's run at 40 switches each localizer grew by 40 MB a minute. A replaced decider was in a cycle with its ledger clients, and a node allocates too few containers for a full collection to come.
So were five classes that cache their own methods, and through them every old version in every node. A collection at each change would stall a prober, so the cycles were taken out (`base/caches.py`).

## A changed file

[held-topology.md](held-topology.md) turned down a node that applies its own file, since one machine's slip would go to the fleet. The first prober now does so only when it would have restarted before:
all running probers and half of the analyzers have the file. The record supersedes the old file, so a machine that comes back with that changes nothing. But it is marked `from_files`, and under
such a record the same majority can go back to any file, as in the release.

An outside check found that a file which changed just before an `apply` then overrode it. The api node now waits for the check of its own file, and supersedes that too.

## Why only 98 to 99% stayed healthy at 1,200 switches

By second, in `tenth-changing` on real processes, of 83,000 readings of untouched sound switches:

| when | not healthy | cause |
| --- | --- | --- |
| one reading, as the killed prober came back | 562 | its racks' other prober stops telling of them when it *plans* a round without them, and the newcomer first tells up to a second later. So they read `not_probed` |
| as an analyzer was killed | about 100 | its copies were missing, so mirrors read lossy |
| all the rest | about 130 | suspects beside the 60 faults |

None of it came from the changes; whether a reading fell in that half second was chance. The view now counts such racks as probed for 1.5 s, as it does after a prober's death. Nothing else differs, so the same probes are sent.
The next run had 99.72%, against 99.16%. The racks do go unprobed for up to 0.45 s then, and for 0.4 to 0.8 s when a prober dies; that is so without changes too.

One thing did come from the changes. A prober that restarts begins on the newest version, and took its racks before the others had fetched that, so its first rounds were not traced. It now rests until they have, for 5 s at most.

## At 12,000 switches

**The aim was missed:** alerts no later, and 99% of the untouched switches healthy. `drills/larkfield-changing.yaml` is 70 s of `larkfield`, with 37 changes, while a prober, an analyzer and a store are killed in turn.
One commit, `83d62eaf`, ran it without and with the changes, alternately, on one machine of 32 cores. That machine's host was short of cores, by an amount that differed from run to run.

| run | changes | seconds that its cores waited for the host | million probes a second | of 146 faults in 10 s | p50; p99 | false | healthy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | no | 505 | 12.5 | 146 | 3.1 s; 8.8 s | 0 | 62.3% |
| 2 | yes | 1,650 | | | | | stopped at 200 s, with no record |
| 3 | no | 542 | 11.9 | 145 | 3.2 s; 8.7 s | 0 | 62.6% |
| 4 | yes | 607 | 10.3 | 140, and one never | 4.1 s; 13.8 s | 0 | 36.3% |
| 5 | no | 128 | 23.5 | 146 | 2.2 s; 5.2 s | 0 | 99.6% |
| 6 | yes | 259 | 14.4 | 145 | 3.3 s; 10.0 s | 0 | 54.9% |

So the host cost much, but not all: run 6 waited half as long as runs 1 and 3, and did no better. It kept over 99.8% healthy until the prober's death at second 20, and lost that from the prober's return, when a successor was learning too.
No 50 ms passed without probes. An `apply` took 2.2 and 2.8 s at the median, and the first 10 and 20 s. So the 37 took 112 and 126 s, and the changes really came only every 3 s or so. The probers took in 11 and 13 versions.
[changes-at-size.md](changes-at-size.md) has what was done about it.
