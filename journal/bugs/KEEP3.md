# KEEP3: Two clusters with one archive delete each other's outcomes

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/archive/test_shared_archive.py`
- **Found by:** a reading of the code, confirmed with a real etcd

**How it showed.** A second cluster, with a retention of one day, was given the archive of one that keeps seven. It dropped the first's files, and `query` counted the outcomes of both.

**Cause.** A file's name does not say whose it is. Each ledger took the other's for its own from before a loss.

**First fix.** A ledger that has never archived, and knows of no loss, takes no place that has had a file in the last three `file_seconds`, and says why. No unlisted file or old topology is dropped while another unlisted file is within the retention.

Both still took the place if they began together, or one began while the other was down. `query` then counted both, files of the same second and positions overwrote each other, and a cluster that had stopped for the other's whole retention lost its files.

**Fix.** Each file of outcomes or alerts has its ledger's ID in its name (`ledger/archive/owners.py`). The api nodes keep the IDs in their folders too, so a ledger that is founded anew, or restored from before it had one, owns the files before it. Without those folders, `hopsight adopt-archive` says so.
Topologies are named by their content and stay shared, so none is deleted while another ledger's files are there.

| option | why not |
| --- | --- |
| a folder for each ledger | it breaks every user's `outcomes/*/*.parquet` |
| the archive's own identity as the ID | `give-up-archive` draws a new one |
| a hash of the secret | a copied configuration has the same, and a new secret would orphan the files |
| the first generation | it is a time, which two clusters that begin together may share |

A file's record now stores its time under another name. An older api node thus refuses the record; otherwise it would have written that file under the old name, or told readers of a hole.

**Not covered.** Files from before the names had IDs, in an archive that two clusters shared then, have only the first fix. A cluster that is restored from another's backup is that ledger: see [LEDG9](LEDG9.md).

**Cost.** A ledger that is founded anew, if no node knows of the old one, archives nothing until 90 s after the last file of the old one.
