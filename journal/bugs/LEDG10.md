# LEDG10: One flipped bit on one store makes the archiver delete a file, or stop for good

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_damaged_listing.py`
- **Found by:** an independent test of damaged disks

**How it showed.** A bit was flipped in a running store's database. In the record of an archive's file, it had that file deleted as too old, or listed under a wrong name and lost.
In the key of a waiting seal, it stopped archiving until the api node was restarted, even after the store had been replaced.

**Cause.** The files' records had no checksum. And the order of the seals is kept in memory, with the damaged key, whose seal was then taken for one that another archiver had just trimmed.

**Fix.** A file's record ends with a checksum, as a field that earlier releases pass over, and for a damaged one the client asks the next store. The order is read afresh whenever a seal in it is missing, and a file that was agreed on from a damaged order is listed again.
A reader of the feed gets 503 meanwhile, where it was kept in a loop.

**Cost.** Each race with another archiver's trimming lists the waiting seals once more. Records that an earlier release wrote have no checksum until they expire.
