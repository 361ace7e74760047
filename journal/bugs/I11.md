# I11: `import-netbox` writes a partial file if a row leaves NetBox between two pages

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_netbox_answers.py::test_a_row_that_goes_between_two_pages_takes_no_other_with_it`, `tests/topology/test_netbox_answers.py::test_an_answer_that_makes_no_sense_is_one_more_failed_import`, `tests/topology/test_netbox_answers.py::test_the_new_file_is_found_and_may_be_read_as_the_old_one_was`

**How it showed.** Another row was skipped, in 3 of 3 tables. An odd answer also ended `--every` in a traceback. And the file lost
its mode and its symlink, so under umask 077 the nodes could not read it.

**Cause.** `netbox.import_netbox` paged by offset, and `replace.replace_topology` made a new file.

**Fix.** It pages by ID, outlives a senseless answer, and keeps the file's mode and links. The tests use a stand-in for NetBox;
`make netbox` uses a real one. (Commit c8db8f9.)
