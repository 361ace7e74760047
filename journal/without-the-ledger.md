# Probing and paging while every store is away

While no api node can reach the ledger, they stand in for it together: each keeps the probers' batches and the localizers' alerts on its own disk.
Faults are paged as unconfirmed, and join the ledger in order when it is back. All-clears, acknowledgements and `healthy` wait for it.
It needs every api node, since any one of them could have confirmed a pause.

**The problem.** No probe left without a commit. With all three stores away for two minutes, a dead ToR was paged 7 s after they returned, and one that was dead for 30 s meanwhile never was.

## Who may say that probing goes on

A prober that cannot reach the ledger does not know whether the ledger is down, or has just confirmed a pause.

| who vouches | why not |
| --- | --- |
| nobody: a range of IDs is granted ahead, and used when commits fail | a prober that is cut off alone would probe through a pause |
| the other probers and the analyzers, or some api node | they may be on the prober's side of a cut, with the stores and the operator on the other |
| the stores' guards | those that are silent may be serving. With all three machines off, none answers |
| a majority of the api nodes | a pause would then need a majority too, so with two nodes it would fail whenever one is down |
| **every api node** | a pause is confirmed only by an api node. The cost is that with one of them down as well, nothing is probed, as before |

The last row is the least that is safe while one api node can confirm a pause: a silent node and a node that has just confirmed one look alike.

## Why it is safe

**A pause stops the probes.** An api node lends a batch only if it has read the ledger since it started, and since the last request to pause, limit or exclude that it received; if that reading had the rules by which the prober plans, and room; and if its last try to read failed.
Take a pause that node A has confirmed. A refuses from when the request arrived until its next reading, and afterwards its rules differ from the prober's. So every batch that lacks the pause was asked for before the request arrived, and is over 2.2 s later, as with the ledger.
A pause that is asked for during the outage is answered with 503, and stops the lending all the same. A node that restarts lends only on a reading that it kept in the machine's memory, and removed before that request. A prober that is cut off alone finds api nodes that have the ledger, or none.

**No ID is used twice.** Borrowed batches are numbered from an epoch that the prober reserved in the ledger earlier. It is in memory only, and is given up if the ledger loses writes. No number is offered twice, whatever the answer was.
Epochs are reserved no faster than the calendar passes them, or one in 15 s, so that the record stays near the calendar, on which the safety of restores rests.

**Each probe has one outcome.** A batch is sent only once every api node has it on its disk. Afterwards each node opens the epoch's batches in the ledger, by compare-and-set on a mark, so each is opened once. From there on it is a batch like any other: the first seal stands, and one without a seal is given up as unknown.
An outcome is missing only if every api node's disk is lost during the outage. The analyzers keep their seals in memory, so one that restarts turns its outcomes into `insufficient_evidence`.

**No alert repeats.** The first api node takes a switch's events only in the order of `seq`, which decides between two localizers. The page has the labels that the confirmed alert will have, so Alertmanager takes the two for one.
Each node then appends the events by the ledger's own compare-and-set, and passes over one if the ledger has it or a localizer's later one: see [admission](one-admission.md). Until it has done so it tells Alertmanager nothing of that switch, and [acknowledges nothing of it](bugs/GAP2.md). The localizers keep writing to the api nodes until the batches are handed over too.
A localizer that goes back to the ledger sooner [appends them itself](bugs/GAP1.md) first.

**Nothing is confirmed without a quorum.** `/alerts`, the feeds, webhooks and acknowledgements know nothing of all this. The events are served apart, at `/unconfirmed-alerts`.

## Options that were not taken

| option | why not |
| --- | --- |
| each prober keeps its batches on its own disk | a prober that never comes back would leave probes with no outcome. It must ask the api nodes anyway |
| unconfirmed events in `/alerts` | a program that lists and then follows the feed would get each twice, and would keep for ever one that a restore or a maintenance left out |
| an all-clear during the outage | it cannot be taken back. The page says "over since" instead |
| views through the api nodes, so that switches read `healthy` | it needs a second fence for owners. Silence during an outage should not reassure |

**A wrong guess:** that the page's labels follow from the event alone. After a restore every later alert gets the label `after_lost_writes`, so two of three seeded runs paged twice.
Such a firing now has a `note`, and counts only the losses from before it was decided. One seed then still paged twice: an api node that had restarted in the outage posted from its disk, without knowing of the earlier restore. Such a node now posts nothing.

**Another:** that the analyzers would seal the opened batches before any is given up. On a starved machine 55% of an outage's outcomes became unknown: the batches counted as abandoned, which leaves 2.3 s, and the standby had dropped its seals as not needed.
They now get the usual 5 s, and a standby keeps its seals for a minute after an outage.

## Runs

| what | result |
| --- | --- |
| `drills/no-stores.yaml`, once | passed: 4 of 4 faults alerted, none false, no outcome missing or repeated. It times alerts by the feed, so those of the outage read as late as its end |
| round trips of 80 ms with TLS, every store killed | 1% loss was paged after 3.0 s |
| the audit's run `restores`, twice with one seed, on a crowded machine | the first broke the probe budget, with 153 for 150 in one second while batches were borrowed; the cause was not traced. The second, on later code, held everything, with 146 at most |

## What is left

- The simulator has no api nodes, so its campaigns still stop probing without a quorum. The seeded outages run on real processes, in `tests/api/test_without_the_ledger.py`.
- Probing stops for 2 to 5 s as the outage begins, and for good after about 15 minutes, when the four reserved epochs are used up.
- A node that restarts during the outage waits for the ledger. If it is a prober, the others take its racks; an api node goes on from [what it left in memory](bugs/ADMIT14.md), unless its machine restarted.
- If a restore loses earlier events of the same switch, the unconfirmed ones get lower numbers, and Alertmanager a new page.
- It has not been run at 12,000 switches. There the analyzers keep 20,000 seals each, and the older ones become unknown.

## A check by someone who did not write it

`tests/api/test_clients_without_the_ledger.py` records what a pager, a webhook, a follower of the feed and a reader of coverage get, on real processes with 16 switches and a busy machine.

| promise | what failed meanwhile | result |
| --- | --- | --- |
| a fault pages in 10 s, and once | all stores, and all again as the batches were being handed over | held |
| a maintenance and an exclusion hold; a refused `lift` stops nothing | the same | held |
| no acknowledgement, no end of a maintenance, no event in a feed or webhook, and no `healthy` without a quorum | the same | held |
| afterwards the follower and the webhook have each event once, in order | the same, and each case below | held |
| each probe has one outcome, and no page is lost | all stores, both probers for good, and both api nodes, of which the first lost its disk | held |
| an upgrade pages nothing again, and a webhook gets what it had refused | all nodes of `ebbdb235` stopped with two alerts open, one acknowledged; then all stores. Run once, by hand | held |
| no page is repeated | one api node was down or paused from one outage into the next | **broken:** it paged the old alert again, after its all-clear. Mended |

**The mend.** A node pages an unconfirmed event only for 10 s, or for as long as it has since lent batches without a break. Each loan shows that no api node has the ledger, so none can have sent an all-clear.
The cost is that a page which Alertmanager did not take in those 10 s waits for the ledger if probing has stopped too.

## A second check, by another who did not write it

| what failed meanwhile | result |
| --- | --- |
| a prober was killed, restarted or paused | held: 1% loss in a rack of each prober was paged in 2.8 to 2.9 s, once |
| `hopsight probing pause` | the probes stopped, and the command failed after 13 s and said so |
| only the api node without a way to Alertmanager had the event | held, through the relay |
| both api nodes were paused as a restored ledger came back | **broken:** [GAP1](bugs/GAP1.md). Mended |
| an api node's disk filled up | **all probing stopped.** The log now takes 16 MB ahead of need |
| an api node's disk was slow | **loans waited for each other's `fdatasync`,** so at 100 ms eight probers would ask for more than it can give. They now wait together. Shown with a stand-in for the disk only |
| `drills/tenth-no-stores.yaml`: 1,200 switches, two minutes, seed 84700001, once | passed, with 24 of 24 faults and none false. The 18 that began in the outage were decided after 0.7 to 1.9 s. Probing stopped for 4 s as it began, and 0.3% of outcomes were `insufficient_evidence`, as before it. The drill has no Alertmanager |

**The tests' own check of outcomes was too weak.** It compared signed with unsigned IDs, which NumPy does as floats; 60% of a sample were then "found" among unrelated ones. It now compares them exactly, and all its tests pass.

Not checked: a cut between some nodes only, and 12,000 switches. The 153 probes for a budget of 150 are still not traced.
