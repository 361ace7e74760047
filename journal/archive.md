# The archive: etcd is a short buffer

etcd holds seals for about 30 s. Then they go to a Parquet file, and only then are they trimmed.

## A row for each batch

A row for each probe would be 25 million rows a second. A row is a seal instead: first probe ID, count, usual outcome,
and lists of the exceptions (`archive_format.SCHEMA`). DuckDB reads `outcomes/*/*.parquet` as it is. The feed expands a seal only as
far as its reader asks. For one of 1.7 million probes with 1% of exceptions:

| the reader wants | time |
| --- | --- |
| a row for each probe | 4.6 ms |
| runs of equal outcomes | 0.4 ms |
| IDs that are multiples of 1,009 | 0.1 ms |

A partition is a set of whole batches, so in etcd a reader does not even fetch the others' seals.

## Two archivers, no leader

- *A lease.* A paused holder resumes and writes anyway, so the steps would have to be safe without it. Not built.
- *Each writes a file, and the first to record it wins.* A loser that dies leaves a file that SQL would count twice. Not built.
- *Agree first* (chosen). A compare-and-set in etcd fixes the next file's name and positions. Whoever writes it writes the same
  rows, to a draft that is synced and renamed. Anyone can finish a file that another began.

Those records are also the table of contents, so the feed never searches a folder. Seals are trimmed oldest first, together with a
floor. A reader that loses a seal to trimming between two reads starts its page again, and finds it in the archive.
In the test, a reader that alternates between two api nodes, while two archivers cut a file every 30 ms, sees each of 600
seals once, in the archive's own order.

## Back-pressure

A prober looks at the ledger's size every 2 s, and commits no intents beyond `backlog_mb` (1 GB of a quota of 8) or
`backlog_seals`. It decides for itself, since the archivers may be what is dead. Seals and alerts are never refused. The
leader's guard raises a flag while a store that answers has less than `min_free_mb`; a dead store cannot keep it raised.
Either way the prober logs one sentence that says what to check, and `Ledger.room` gives it to the API.

## Does it level off?

`pytest -s tests/ledger/measure.py -k soak`: 6 minutes at up to 180 batches and 25 million probes a second, on two cores,
with `backlog_seals` at 20,000 and the archive away from second 90 to 210.

| second | seals in etcd | in use | etcd's file | a store's memory |
| --- | --- | --- | --- | --- |
| 45 to 90 | 900 to 3,600 | 13 to 30 MB | 30 to 40 MB | 185 to 221 MB |
| 195, probing stopped | 20,282 | 79 MB | 79 MB | 250 MB |
| 225, draining | 8,472 | 89 MB | 89 MB | 286 MB |
| 240 to 360 | 1,300 to 5,500 | 14 to 34 MB | 93 MB | 249 to 275 MB |

All 56,117 confirmed seals were read back once, in 4.6 s. Finding an archived probe took 18 ms. The soak's seals are all
alike, so the size of its archive says nothing.

etcd compacts itself every 10 s and reuses its pages, so the file stays at its highest size. Defragmenting stops a
member for as long as it copies, so a guard does it only with over 256 MB to gain and under 128 MB to copy. After a backlog
of 317 MB, all three files shrank from 309 MB to under 1 MB within 20 s, and the slowest write meanwhile took 20 ms.

The soak found two faults of mine: the cost of a poll grew with the backlog (see ledger.md), and an archiver reported
that all was well whenever no new file was due, although the last one had failed.

## Limits

- On separate machines the archive must be one shared folder, or `archive.url`. That goes through pyarrow.fs, and has been
  run against SeaweedFS (security.md), but no other S3 server.
- Finding an old probe reads the table of contents from its start: some 20,000 records for 7 days. Not measured at that size.
- An archiver killed in mid-write leaves a hidden draft behind, and retention leaves each day's empty folder.
- An etcd cluster that someone else runs must be compacted and defragmented by them.

## The whole system for 20 minutes

`python benchmarks/soak.py drills/tenth.yaml`: 3 million probes a second, a new 0.1% fault every 5 s, and the archive
unreachable from second 360 to 540. All 237 faults were alerted and nothing else was; none of 3.3 million sampled
outcomes was repeated, or gone on a second reading.

| MB at second | 30 | 300 | 480 | 660 | 930 | 1,170 |
| --- | --- | --- | --- | --- | --- | --- |
| the ledger | under 1 | 1 | 3 | 1 | 1 | 1 |
| three stores | 297 | 358 | 388 | 393 | 416 | 410 |
| two probers | 518 | 527 | 527 | 529 | 538 | 537 |
| two APIs | 389 | 458 | 479 | 467 | 481 | 497 |
| three analyzers with their localizers | 1,303 | 1,341 | 1,363 | 1,384 | 1,405 | 1,417 |

The last row was still rising by some 4 MB a minute. We guessed at the localizers' ring of crossings, which takes memory
only as it first fills. That was half of it. With the ring filled at the start they still grew, and `tracemalloc` in the
simulator pointed to the cache of hops' traits (`blame.py`), which stops at 65,536 entries. With that made small too, nothing grew:

| MB at second | 30 | 300 | 480 | 660 | 750 | 870 |
| --- | --- | --- | --- | --- | --- | --- |
| three localizers, with the ring filled at the start | 782 | 790 | 797 | 810 | 813 | |
| and the cache cut to 1,024 entries | 785 | 785 | 785 | 785 | 785 | 785 |
| three analyzers, in that run | 691 | 707 | 709 | 715 | 714 | 715 |

Both are bounded, so both stay as they were: the ring at 40 MB for each localizer, and the cache at roughly 25 MB.
