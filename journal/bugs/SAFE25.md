# SAFE25: A hostfile's options and counts are taken for hosts

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/test_between.py::test_a_hostfiles_other_words_are_no_hosts`

**How it showed.** An independent test with inputs from real gear gave `between` a hostfile with `port=2222`, and got `unknown` for a host of that name.

**Cause.** Only `slots=` and its like were skipped.

**Fix.** The options of Open MPI and MPICH, and the counts of LSF and Grid Engine, are skipped after a host.

**Cost.** A label such as `user=ada` must begin its line in such a file.
