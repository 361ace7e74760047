# N449: A damaged folder ends its store's guard again and again, and the ledger waits for a person

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_damaged_folders.py`
- **Found by:** a tester of the operator's tools

**How it showed.** With the inode of `etcd/`, `member/` or `wal/` spoilt on ext4, the guard ended about 20 times in 40 s. After a stop of all stores the other two waited; with a quorum it never rejoined.

**Causes.** [N448](N448.md) caught errors from a log's file, and from nothing else. And a name whose inode is lost can be neither moved nor deleted, so no new copy could be called `etcd`.

**Fix.** Marks are read from a folder's list of names. An error anywhere in a copy is damage. A copy that cannot be moved is abandoned by a mark beside it, and the next name takes its place.
Any other error from the disk, at any step, stops etcd and is reported to the others, who go on as without an empty disk. A disk that takes no writes is the last choice for a second copy.

**Cost.** New names in a store's folder, `abandoned.*` and `etcd-2`, which an older version does not know: to it that disk is an old or damaged one. One more field in a guard's report, which it ignores.
