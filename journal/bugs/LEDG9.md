# LEDG9: A cluster that is restored from another's backup owns that one's archive files

- **State:** partly fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_shared_archive.py`; the remainder is in `tests/known_failures/LEDG9.txt`
- **Found by:** a reading of the limits in [KEEP3](KEEP3.md), then shown with a real restore

**How it showed.** A second cluster was restored from the first's backup, with the same archive and a shorter retention. It deleted the first's files, and `query` on the first counted the outcomes of both.

**Cause.** The backup has the ledger's ID and its list of files. Nothing tells such a copy from a true restore, except that the original goes on writing.

**Fix.** A ledger that has gone back deletes no file while the archive has one from the last three `file_seconds` that is signed as its own and that it does not list. If that is from after the restore, `status` says to give each cluster its own archive.

**Cost.** After a true restore, old files are dropped up to 90 s later. From then on, each drop lists that day's folder.

**The query** now leaves out a file that is signed as ours and not listed, if it is named later than the ledger's present generation began and lies beyond the files that were found after its last loss. It says that it did.
The second condition keeps a ledger's own files after a wrong clock. A new ID at each restore was the other option, but a query without the ledger would then be refused after every restore.

**What is left.** Once the stores have recovered from a lost quorum, the copy's earlier files count again, since that recovery may have lost writes unnoticed. So they do in a query without the ledger. And if the original is stopped, the copy does drop its files.
