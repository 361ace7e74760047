# REST2: After a restore of an outside etcd, pages are cleared or repeated, and readers skip events

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_pages_after_an_unnoted_restore.py`, `tests/api/test_unnoted_restore.py::test_no_reader_skips_anything_if_note_restore_is_run_only_after_new_writes`
- **Found by:** an independent attempt to break the fix of [U10](U10.md)

**Cause.** The new generation begins at the api node's last mark in the backup. That is far back if the node was down then, and at 0 in a backup of `ebbdb235`.
That is safe for readers, but pages took every later event for one from after the restore. So a page that the ledger lacked was resolved, and a mended fault was paged again.

A `note-restore` that was run after the feeds had grown began the generation at their present ends. The marks and the cursors' checksums were then ignored, so readers skipped what lay between.

**Fix.** A generation also records where the alert feed ended when the loss was noted, and pages are judged by that. `note-restore` goes by the newest mark. A cursor's checksum is ignored only if a noted loss ended its own generation.

**Cost.** After a `note-restore` in good time, readers read up to a second again.
