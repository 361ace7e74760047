# A ledger that goes back

The stores put a new value in one key whenever they start without a quorum, which is the only time that writes can vanish.
Whoever keeps something from the ledger in memory reads that key along with it, and starts afresh when it changes.
An api node that had seen a later revision than that put's knows that writes are lost, notes it in the ledger, and pages.

## The problem

An outside check restored a backup in the documented order: first the stores, then the other nodes. In between:

- the probers went on in their old epoch, whose fence the backup still held. `hopsight query` took every batch below an epoch's
  highest listed one to be in a listed file, and left out 4.0 of 22.9 million probes without a word;
- each localizer remembered events that the ledger no longer had, numbered its next one after them, and was refused for ever.

And when two old disks and a lagging one lost confirmed writes, nothing said so.

## Noticing

| option | why not, or why |
| --- | --- |
| a counter is lower than it was, as the API did for alerts | true only until others have written as much again. The test has that case: three new events in place of three lost ones |
| a reply's revision is lower than one seen before | the same: a busy ledger catches up on 67 writes in about a second |
| every node exits, and its service manager restarts it | a total outage of the stores would then restart everything, and a node still has to notice |
| a key that each recovery puts (chosen) | exact: its revision is where the new history begins. It rides in transactions that were made anyway |

The api nodes read it twice a second, so they miss a loss of less than that. The guards also pass on the highest committed index
that any has heard of, which shows a loss when no api node was up. Either way the ledger skips 256 epochs and drops every fence.

The stores go on after such a loss and do not wait: no copy is left to wait for, and a blind hopsight helps nobody.

## The query

Dropping the fences would have been enough for our own restore. But the rule itself was a guess, and an etcd that someone else
runs is restored without us. Now a batch in an unlisted file is left out only if another file is read and found to hold it.
That also mends two cases that nobody had reported: a backup made before the first file, and two restores of one backup.
