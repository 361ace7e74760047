# LEDG8: Three slips around an etcd of one's own and an adopted archive

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/ledger/store/test_own_etcd.py`, `tests/ledger/archive/test_shared_archive.py`, `tests/security/test_files.py`
- **Found by:** leads of an independent test of the operator's tools, each then shown by its test

| how it showed | cause | fix |
| --- | --- | --- |
| Behind etcd's proxy with `--namespace`, hopsight compacted the old revisions of the etcd's other users. | It saw no keys but its own. | A proxy lists itself as a member with no peers, and nothing is compacted through one. |
| After `adopt-archive`, `query` left out old alerts that `ebbdb235` had archived. | Files with no owner did not count as a former ledger's. Before the first api node had started, they were not even adopted. | Any ID that was added after the ledger's own counts. |
| On a full disk, each write of a node's own file left a draft behind. | The draft was not removed after an error. | It is. |

**Cost.** An etcd behind a proxy must compact itself, as the manual already asks of all.
