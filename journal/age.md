# Age costs nothing

Resolved alerts move from the stores to files of 500 events, and the feed reads through to them. Open ones never leave.
While the archive is away, the last two gigabytes of the backlog are filled at a lower rate of probing, so every outcome stays true.
The stores also keep [a compressed copy](whole-backups.md) of the moved alerts, which the figures below leave out.

## Old alerts

The stores grew by every event for ever, and an api node that ran for long kept eleven alerts for each switch in memory.

| what moves | why not, or why |
| --- | --- |
| whole pages, oldest first | an open alert's events would be needed from the archive at each start, so a hung mount would stop pages |
| pages up to the oldest open alert | one cable ticket that is open for months would hold everything back |
| **whole pages are copied; only the events of ended alerts are deleted** | the summaries already say which were open at a page's end |

A page is listed in the ledger before any of it is deleted, so readers need no floor: an event that etcd lacks is in its page's file.
The index by switch and probe stays in etcd, since finding a switch's past would otherwise read every file.

`benchmarks/old_alerts.py`, at 12,000 switches, on one core of a busy machine. The two ledgers were then timed alternately, three times each:

| | no past events | a million |
| --- | --- | --- |
| an api node's start, until it lists the open alerts | 1.7 to 2.1 s | 1.8 to 2.0 s |
| its memory, after a switch's past was asked for | 256 MB | 311 MB |
| from an alert's write until a follower has it: median; worst of 20 | 9 to 11 ms; 22 ms | 10 to 11 ms; 20 ms |
| the first request for a switch's past | 0.01 s | 1.1 to 1.3 s |
| the store | | 9 MB, from 656 MB; the files take 33 MB |

We had expected the alerts to be what made a start slow. It was the topology: 10 s with no alert at all, until [a machine kept its built file](held-topology.md).
A machine's first start with a new file still takes that long. And a ledger that was written without summaries must be read once: for the million that took 317 s
at idle priority, in which the node told of no alert. Moving them then took 186 s.

Timed again after topologies had come to be stored as differences, in the same way:

| | no past events | a million |
| --- | --- | --- |
| a start, with the machine's built file; without | 1.4 and 1.6 s; 6.0 s | 1.5 and 1.8 s; 6.6 s |
| memory, likewise | 269 MB; 312 MB | 324 MB; 361 MB |
| to a follower: median; worst of 20 | 10 to 11 ms; 20 ms | 9 to 12 ms; 24 ms |

The first start on a million events without summaries took 6 s, on a core that it shared.

## Four hours without the archive

The seals of 37 s of `tenth-production` on real processes, with 25 alerts open:

| a batch | a second | bytes | of which |
| --- | --- | --- | --- |
| of the baseline | 3.9 | 9,800 | 7,900 for its 7,100 unanswered probes, nearly all to hosts that are off or busy |
| of follow-up | 3.0 | 21,300 | 17,400 for its 2,000 rows of plans |

That is 0.1 MB/s. Full size has over ten times the baseline's probes and about four times the follow-up, so about 0.8 MB/s, and 12 GB in four hours.

| option | why not, or why |
| --- | --- |
| compress better | zstd at level 9 saves 7% of the plans, and laying their rows out by column 9%. Their keys are random. The gaps between exceptions take under a byte each |
| a quota of 16 GB or more | each minute the guards hash every store, and a store that is replaced copies it all. That endangers pages to save outcomes |
| spool the files on the api nodes' disks | keeps every outcome, but is a second archive with its own copies, holes and reads between nodes. Not built; it is the next step if the outcomes matter that much |
| brief seals, which release 0.2.0 had | before, these outcomes did not exist at all, since probing had stopped. Under the defaults, every outcome that used to be kept whole still is |

Those seals were then written to a real etcd, each after its intent, with 100 shut links in each baseline plan:

| | the value | in the store, after compaction |
| --- | --- | --- |
| whole | 14,800 bytes | 18,300 |
| brief | 760 | 2,340 |

Full size seals about 28 batches a second, so brief ones take 65 kB/s. We first gave them one gigabyte, going by their values, which would have been
14 hours. The store's pages are left mostly empty by the deleted intents, which made it 4.6. So they get two, or about nine hours.
No cluster has been run for that long, nor with stores of 3 GB.

## Fewer probes in place of brief seals

Brief seals saved known outcomes as `insufficient_evidence`, for good ([DAT5](bugs/DAT5.md)). A probe that is not sent loses nothing.

| option | why not, or why |
| --- | --- |
| whole seals at the full rate until the ledger is full | nothing is paged after about 54 minutes |
| the full rate in spells | every gap would page as blind, and probers would have to agree on the spells |
| **a tenth of the lean pace, without watches** | probers already shed in this way when they fall behind, and coverage already shows the cost. Watches would be ordered for every switch, and their plans would fill the room |

The first 36 s of `tenth-production` in the simulator, once each; rates are of the last 20 s:

| | full rate | short of room |
| --- | --- | --- |
| probes a second | 8,550,000 | 503,000 |
| seals, in kB a second | 278 | 40 |
| a fault of 1% is paged after | 1.1 s | 1.6 s |
| ten faults of 0.1% | all, in 0.7 to 3.4 s | six within 10 s, three in 11 to 15 s, one not at all |
| sound switches paged | 0 | 0 |

So the last two gigabytes last seven times the 36 minutes that they would at the full rate: about four hours, where brief seals gave nine.
That is scaled from a tenth of the size. No cluster has been run for so long.

On a small cluster of real processes whose store was filled to 1,062 MB, the rate fell from 33,000 probes a second to 2,600, and `status` said why.
A ToR's 1% loss was alerted in about a second, and the other switches read `partial`. The rate came back once the store was emptied.
