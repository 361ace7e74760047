# RIP9: Where large copies never arrive, a mended fault of large packets keeps its alert

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_retests.py::test_a_mended_fault_is_cleared_though_large_copies_have_never_arrived`
- **Found by:** an independent test of the fix of [FAB2](FAB2.md), in the simulator

**How it showed.** A leaf lost 5% of large packets for 7 s. Its alert was still open 62 s later.

**Cause.** Large probes counted for nothing while their copies were missing, even if the fault had been proved in just that state.

**Fix.** They count unless more of their copies are missing than when the fault was proved.

**What is left.** A localizer that only adopted the alert does not know that, and keeps it open. `test_a_new_localizer_knows_whether_the_fault_was_proved_without_large_copies` shows this.

**Tried.** A remembered flag for faults that were proved with over three quarters of their large copies missing. The leaf in that test misses only half, so the share itself must be kept.

**Second fix.** That share is stored with the alert, as `signature_missed`. An alert from before has none, and stays open as it did.
