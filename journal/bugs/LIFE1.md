# LIFE1: A second fault's end gives an all-clear for a first that no probe can meet

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_open_faults.py::test_a_new_localizer_knows_of_an_earlier_fault_that_no_probe_can_meet`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A bad link was paged and shut. Its switch then lost 1% as a whole for 6 s, and 30 s later the alert was resolved. The same happens if a host or a rack is off.

**Cause.** `Trials._accept` overwrites the trial's fault, though nothing has shown that one to be mended.

**Tried.** Keeping such a link as a part of the alert, and following a wider fault again once the second has ended. That passed these tests. It was not compared on unused seeds, and is not included.

**Later.** That change is now in, and held 4 of 4 times in an independent rerun. By reading, a whole rack's earlier fault is lost with the localizer's memory; that has no test.

**Fix.** Every proved fault stays in one list, which is stored with the alert: see [open-faults.md](../open-faults.md).
