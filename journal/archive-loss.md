# Proving that a folder is the archive, and reporting what it loses

Outcomes leave the ledger only after their file has been read back from the one folder that two api nodes share.
Every file carries a SHA-256 of itself, checked at each read. A file that is missing or damaged is a *hole*:
every reader is told so, and can go past it.

## The problem

An outside check found that confirmed outcomes were lost with a green status when each api machine had its own folder
at the same path, and when the shared one was unmounted for 8 s: the archiver made the folder again, wrote there, and
trimmed. One lost file stopped the feed for ever, SQL counted what it happened to find, and an exception ended the
archiver's thread with `archive_up` still 1. `tests/ledger/archive/test_archive_loss.py` and `tests/api/test_holes.py`
reproduce each.

## Which folder is the archive?

| option | why not, or why |
| --- | --- |
| ask whether the path is a mount point | says nothing of sharing, of S3, or of a folder below the mount point |
| a second api node reads each file back before it is trimmed | with one of two nodes dead nothing is trimmed, and probing stops after 100,000 batches: nine minutes at 180 a second |
| a fixed ID in the folder and in the ledger | the first node to start would make its private folder the archive, and a copy of the folder passes for it |
| **an ID that a second node has found, and a mark that moves with each file** | chosen: sharing is proven once, one node can carry on alone, and an old copy lacks the newest mark |

Checking the ID before and after a write is not enough: the folder can be unmounted between the two. So the draft is
written inside the ID's own folder and renamed from there, and either step fails on a bare mount point.

The price: a cluster with two api nodes archives nothing until both have run once, and an archive that is lost for good
is replaced only by `hopsight give-up-archive`. Status says so in both cases.

## Checking what is read

`python benchmarks/archive_flips.py --seed 1` flips 1,000 single bits, one at a time, in three small files.

| | feed | probe lookup | SQL |
| --- | --- | --- | --- |
| Parquet's page checksums, as before | 779 blocked by an error | 529 blocked by an error | 324 wrong, 429 errors |
| a SHA-256 of the whole file and its name | 1,000 holes reported | 1,000 holes reported | 1,000 holes reported |

The checksum is in the footer, not in the ledger. So SQL can check files while the ledger is down, and two archivers
whose libraries write different bytes for the same rows are both right. Reading and checking ran at 1.5 GB/s.

One bit costs a whole file, some 30 s of outcomes. A checksum for each row would lose less, but would leave the
parser reading damaged bytes. It was not built.

## Holes

The feed answers 410 with the cursor after the hole. A field in an ordinary page was the alternative, and a reader
that did not know of it would have lost outcomes silently. A reader goes past a hole for good, so a file is called lost
only if the archive's mark is in view before and after a second try; otherwise the answer is 503. Each api node also
reads one file every 5 s, so a week of files is checked in about 28 hours with no reader. A hole closes when its file
is put back.

## What failed

- The first version passed its tests and still lost a file when a real bind mount was taken away and put back 300 times:
  writing the mark made the ID's folder anew under the mount point. Now that folder is made only once. Three more such
  runs, each with 8 s unmounted as well, read back all of their 18,753 seals, and a test unmounts at every step of a write.
- SQL checks files as Arrow opens them, so that a query bounded in time reads no others. Arrow's read-ahead threads then
  called Python while it was exiting: 12 of 12 queries that stopped early hung or aborted. The scan now waits for them.
- After a restore from a backup, SQL counted twice the batches that the ledger archived again, and the files that it no
  longer listed never expired. Both are mended, but the feed cannot serve those files: their positions were used again.
