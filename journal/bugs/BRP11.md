# BRP11: With two clustered Alertmanagers, a page can come again after its all-clear

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/notify/test_clustered_peers.py::test_a_page_does_not_come_again_after_its_all_clear`
- **Found by:** an independent attempt to break the fix of [PAGE1](PAGE1.md)

**How it showed.** Both peers were away while an alert came and went. The pager then got firing, resolved, firing and resolved. Once it happened to an ordinary page too.

**Likely cause.** The second peer takes its copy of a group, waits 15 s, and only then reads the shared log. If the first has sent the all-clear meanwhile, the old copy looks like news.
With the shipped `group_interval` of 1 s, that may be so at the end of any alert.

**An attempt that failed.** Keeping a late page for 30 s, not 15, changed nothing, and was undone.

**Left to try.** A `--cluster.peer-timeout` below `group_interval`.
