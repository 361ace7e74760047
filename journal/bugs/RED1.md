# RED1: A second restore brings back a pause or rule that was ended long before

- **State:** open
- **Kind:** lost data
- **Test:** `tests/ledger/test_controls.py::test_a_resume_outlasts_the_restore_of_an_older_backup_and_then_of_a_newer`

**How it showed.** An independent attempt to break the fix of DAT6 found it, on real processes. A backup from before a pause was restored, and then one from during it. Probing was paused again, though every node had seen the `resume`, 50 changes earlier.

**Cause.** The first restore has no pause, so the `resume` is not made again. The nodes then take over that ledger's controls, and forget their `earlier_ends`.

**Fix.** None tried. Ends that are kept across a restore must not undo a pause that was asked for later.

That attempt also left two leads, by reading. `mirror-config --out` now replaces a link, and an existing file's mode. While one topology's file cannot be archived, older topologies stay in the ledger.
