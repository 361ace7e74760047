# ADM2: One unreadable topology file keeps all later ones out of the archive

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/api/test_old_topologies.py::test_a_topology_that_the_disk_can_neither_read_nor_replace_keeps_no_later_one_out`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** One file's inode was damaged. After a restore, the outcomes of later topologies had lost their hosts and hops.

**Cause.** The oldest is copied first, and its error ended each turn. A query took the same error for the whole archive's.

**Fix.** A file that the disk cannot read counts as damaged, and is written again. If that fails too, the later ones are still copied, and whole where they would have needed it.
