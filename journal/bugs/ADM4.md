# ADM4: `mirror-config --out` leaves some files, and an empty undo, on a disk that fills

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_switches.py::test_no_file_is_left_when_the_disk_fills`
- **Found by:** an independent test of the operator's tools, on real processes

**Cause.** Each file was written in its place.

**Fix.** All are written to a folder of drafts, and only then moved.
