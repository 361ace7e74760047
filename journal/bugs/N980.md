# N980: A switch with a bad link pages twice when it dies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_a_switch_that_dies_as_the_localizer_restarts_pages_once_more_and_for_all_its_servers`

**How it showed.** On real processes, a ToR with an acknowledged alert for one host's port died as the analyzers restarted. It paged "forwards nothing; 1 server affected", and 0.3 s later again, for 16.

**Cause.** An alert's kind may be put right without two proofs in a row, but its place may not. So `down` came first, on the old link, and the whole switch then counted as growth.

**Fix.** A switch is down only as a whole, so that update now takes its place, loss and servers from the same proof.
