# KEEP4: `mirror-config --out` replaces a link, and loses a file's mode

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_switches.py::test_a_file_that_is_written_again_keeps_its_mode_and_a_link_stays_one`, `tests/cli/test_switches.py::test_no_file_is_written_if_a_folder_is_in_the_place_of_one`
- **Found by:** a reading of the code

**How it showed.** The file that the link led to kept its old content. A folder in a file's place left only some files written.

**Cause.** Each draft was renamed over its path, whatever that was.

**Fix.** It writes as the importers do, through `base/drafts.py`, which follows links and keeps the owner and mode. Anything but a regular file is refused before any is replaced.
