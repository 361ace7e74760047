# PAGE15: A label import holds back every page

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_last_known.py::test_a_page_waits_for_labels_only_so_long`
- **Found by:** an independent stress test

**How it showed.** After an import of 1,500 labels, at a round trip of 80 ms, a fault was paged after 35 to 42 s. A node that had just started waited in the same way.

**Cause.** Before a page the notifier read every changed label, 16 to a commit, with no deadline. The maintenance was read in the same thread.

**Fix.** A page waits 1.5 s for the labels, or 3 s at a node that has never read them. They are read in a thread of their own, up to 126 to a commit while they are small, and a read that fails goes on where it stopped.

**Cost.** A page in the seconds after a large import has the labels from before it, and keeps them.
