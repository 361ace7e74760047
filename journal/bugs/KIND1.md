# KIND1: Heavy outages that only sprayed probes had met were called a black hole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_kinds.py::test_outages_that_only_sprayed_probes_have_met_are_not_called_a_black_hole`
- **Found by:** a sweep of new seeds

**How it showed.** In `loud:85001001` a link lost everything for a third of the time, in spells of 5 ms. Its alert said `blackhole` from its first page.

**Cause.** Each sprayed probe is a run of its own, so the loss was read as random. Random loss takes one probe of a repeat more often than both, and here 98 repeats had lost both and none just one. That is true of outages too.

**Fix.** Heavy loss whose proof lists only such probes is held to the bar for outages: three quarters of the repeats that reach it must die again. Here a third did.
