# I17: An alert gives the wrong port number, and `sweep run --help` crashes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_port_numbers.py::test_a_port_without_a_name_keeps_its_place_in_the_file_when_one_before_it_is_not_probed`, `tests/cli/test_help.py::test_every_command_has_its_help`

**How it showed.** An alert's `port N` was wrong for any port that came after one that is not probed. Apart from that, one
command's help crashed.

**Cause.** `watchable._with_ports` counted only the probed ports. Rich took the help's brackets for a tag.

**Fix.** Port numbers count every port in the file, and the help prints. (Commits 28494ca, 6c06f53.)
