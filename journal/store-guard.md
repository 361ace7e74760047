# The guard: a store that comes back may have forgotten

*The problem stands, but learners and going on from one disk are gone: see [fixed-members.md](fixed-members.md).*

Raft assumes that a disk never goes back in time. Stage it: one store lags, the second confirms 200 seals and comes back
with an old disk, the leader dies. The two that are left elect a leader, and overwrite the third when it returns.
`test_an_old_disk_and_a_lagging_store_cannot_outvote_a_dead_leader` does this. With the guard on it loses nothing. With
the guard off it must fail by losing data, and does.

A store cannot tell its disk from an old copy, so it trusts no disk.

## With a quorum elsewhere: come back as a new member

The guard has the others remove its old identity and add a learner, and only then sets the disk aside. etcd answers once it has
applied its own announcement, which follows all that it missed; then the guard has it promoted. Clients get no answer
from a learner.

*Not built:* keeping the disk and the identity once the others have committed one write without us. That is safe,
and would spare the copy. But a leader remembers how far each log went, and a member with a shorter log than that panics,
so replacement would still be needed. One path is better tested than two.

The starting design measured 6 s for a replacement. etcd's strict reconfiguration check makes a change wait for 5 s of
healthy peers; we add only learners, so it is off. Still, 12 of 50 joins took 6.2 or 6.3 s where most took 0.4 s, and
none of them early in the run. The explanation that fits: once the log is long the leader sends a snapshot, the learner's
announcement can arrive inside it unnoticed, and etcd announces again only after its request timeout of 6 s. Now the guard
restarts a learner that has a snapshot and does not answer. In the next run the slowest of 53 joins took 1.9 s.
This matters because a second failure during a join stops the ledger.

## Without a quorum: compare the logs

Every store must answer, and one that still runs stops, so that no log moves. Each reads its last term and index from
etcd's write-ahead log. How then to let only the newest win?

- *`--force-new-cluster` on the newest.* It drops the entries that this member does not know to be committed, and
  confirmed writes can be among them. Kept only for the operator's last resort.
- *Start everyone.* That is the losing case again: two stale logs are a majority.
- *Start a bare majority, the newest logs* (chosen). Each is needed for a quorum, and none votes for a log older than
  its own. The third then joins as above. No disk is touched before a quorum has committed something.

Guards decide alone, from the same reports. A decision names a random value that each store draws when it stops, so it
is void as soon as one of them has stopped again. `rules.py` has all of this, without I/O.

What went wrong: etcd saves how much of its log is committed only along with a later entry. If a promotion was the last
write before everything died, the promoted store restarted as a learner, and the bare majority could elect nobody. Now a
store counts as a voter only after one more write.

## Measured

`pytest -s tests/ledger/measure.py -k failures`: 64 failures in random order, under 50 batches a second and two
archivers, with all traffic through the lab's relay, on two cores. All 12,999 confirmed seals were in the feed, once each
(and all 17,069 in the run before the fix for snapshots). Times include starting Python. Median and worst of 8:

| failure | no seal for | all three serving, from the restart |
| --- | --- | --- |
| leader killed, disk kept | 0.70, 1.07 s | 1.3, 1.8 s |
| leader killed, disk empty | 0.98, 0.98 s | 1.3, 2.2 s |
| leader killed, disk old | 0.68, 0.71 s | 2.0, 2.7 s |
| everything killed | 2.1, 3.0 s | 2.5, 3.5 s |
| everything killed, one disk old | 2.1, 2.4 s | 2.4, 2.8 s |
| everything killed while one store was returning | 2.0, 2.2 s | 2.4, 2.6 s |

A store joined a ledger of 317 MB in 2.8 s. One other join, of a ledger that had just held as much, took 6.9 s, and I
did not find out why.

## What it costs, and the limits

- With two stores down, the return of one is not enough: the ledger waits for both. Either could hold the only copy.
- For a store that will never return, run `hopsight give-up-store NAME` on a surviving store's machine. With two given up,
  the last disk founds the cluster alone, and may lose the last writes. A new machine under an old name needs no command.
- While a store joins there are two voters. If one of them loses its disk in those seconds, that takes the command too.
- If all three disks are empty, the stores wait for a backup or a first start: [damaged-disks.md](damaged-disks.md).
- Guards' reports are not authenticated. Five stores are checked only in the rules' tests, and loss of power not at all.
