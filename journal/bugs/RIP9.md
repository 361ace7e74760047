# RIP9: Where large copies never arrive, a mended fault of large packets keeps its alert

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_retests.py::test_a_mended_fault_is_cleared_though_large_copies_have_never_arrived`
- **Found by:** an independent test of the fix of [FAB2](FAB2.md), in the simulator

**How it showed.** A leaf lost 5% of large packets for 7 s. Its alert was still open 62 s later.

**Cause.** Large probes counted for nothing while their copies were missing, even if the fault had been proved in just that state.

**Fix.** They count unless more of their copies are missing than when the fault was proved.

**What is left.** By reading, a localizer that only adopted the alert does not know that, and keeps it open.
