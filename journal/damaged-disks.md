# Damaged disks, the only copy, and backups

The guard checks a log before etcd opens it, and stores compare their contents before they serve and once a minute after.
A store's old copy is set aside until it has a new one, and a ledger is founded only when an operator says so.
A backup is etcd's own snapshot; a restored ledger skips epochs, so that no probe ID is used again.

## The problem

One flipped bit in a log's first length made the guard read it as empty, and three empty disks founded a new ledger. A
rejoining store deleted its disk before it had another. Writing tests for those showed a third fault: etcd's database has no
checksums, and a store served `00.0.0.1:7` for `10.0.0.1:7`.

## The log

etcd mends what looks like a torn write by cutting the log, and a flipped length can look like one. So the guard reads the
last file first. It checks each record's running checksum, that its two lengths agree, and that its data has the shape of
its type, which the checksum leaves out. A torn write ends in an empty sector; anything else is damage. It reads on past
damage, since a damaged log that goes furthest may hold a confirmed write, and then the stores wait for the operator.

## The database

| option | why not, or why |
| --- | --- |
| checksums in values | done for alerts, intents, seals and coverage, but they miss keys and counts |
| etcd's check at start-up | not tried: it compares only with peers that are already up |
| a digest of every key as a client reads it, at one revision | used at first, but too slow for a large ledger: see [S2](bugs/S2.md) |
| etcd's hash of revisions | chosen. It depends on how far each member has compacted, so all are asked at once, and again if that differs |

After all stores have stopped, two start on a port that no client knows, compare digests, and restart on their own port.
If they differ, the other pairs are tried. That costs one more start and election after every total outage.

## Going on from one disk

*This lost data, and is gone: see [fixed-members.md](fixed-members.md).*

The copy that was set aside belongs to a member that has been removed, so it can have no majority. If it is the newest, its
store starts alone. `--force-new-cluster` drops entries not known to be committed, so the guard first appends a record that
commits the whole log. The same is done when the two newest disks elect nobody in 15 s, or one
is told that it was removed; at first that counted as damage, and two old disks held up a sound one. Such a ledger skips 256 epochs.

## Backups

Writing the keys out and back was rejected: positions are counts of puts, which cannot be set, and each new key would need
code. A snapshot has everything, at the price of shipping `etcdctl`. A restored ledger's terms start over, so an old disk
could pass for newer. Each disk therefore carries a generation, in a file's name.

An epoch has 18 bits, too few to hold the time of a restore. So a restore goes past the highest of four bounds
([docs/stores.md](../docs/stores.md)). That is no proof: without the archive and the note of earlier restores, two restores
on one day start at the same epoch.

## Measured

`python benchmarks/store_damage.py --flips 100` flips a bit in a stopped store's files, in every fourth trial one in each
store. Two seeds, on four shared cores, each gave these counts. No answer was wrong, and no trial was stuck.

| a bit in | of one store | of all three |
| --- | --- | --- |
| the log | 25 intact | 9 refused to serve, and said why |
| the database | 25 intact | 1 intact, 7 refused |
| the snapshot file | 25 intact | 8 intact |

The backup then restored onto three empty stores with every key. Over 64 failures under load, as in
[store-guard.md](store-guard.md), all 12,637 confirmed seals were kept. With everything killed there was no seal for 2.5 s
at the median and 3.5 s at worst, against 2.1 and 3.0 s before.

Not covered: the same flip in two databases, outside a value with a checksum; and a running store's keys and counts for the
minute until the next comparison.
