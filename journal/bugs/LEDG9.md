# LEDG9: A cluster that is restored from another's backup owns that one's archive files

- **State:** partly fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_shared_archive.py`; the remainder is in `tests/known_failures/LEDG9.txt`
- **Found by:** a reading of the limits in [KEEP3](KEEP3.md), then shown with a real restore

**How it showed.** A second cluster was restored from the first's backup, with the same archive and a shorter retention. It deleted the first's files, and `query` on the first counted the outcomes of both.

**Cause.** The backup has the ledger's ID and its list of files. Nothing tells such a copy from a true restore, except that the original goes on writing.

**Fix.** A ledger that has gone back deletes no file while the archive has one from the last three `file_seconds` that is signed as its own and that it does not list. If that is from after the restore, `status` says to give each cluster its own archive.

**Cost.** After a true restore, old files are dropped up to 90 s later. From then on, each drop lists that day's folder.

**What is left.** `query` still counts both clusters' outcomes. Leaving out unlisted files by their time would hide a ledger's own after a wrong clock.
A new ID at each restore would keep them apart for the original, but then a query without the ledger would be refused after every restore. And if the original is stopped, the copy does drop its files.
