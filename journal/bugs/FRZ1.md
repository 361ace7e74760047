# FRZ1: A prober that is frozen as it sends can send one burst during a pause

- **State:** open
- **Kind:** other
- **Test:** `tests/prober/test_large_probes.py::test_nothing_leaves_after_its_deadline_though_the_prober_is_frozen_as_it_calls_the_kernel`

**How it showed.** A review of the promises (P51). The test holds the call to the kernel until the deadline has passed, and the packet then leaves. It has not been seen on a running prober.

**Cause.** Reading the clock and sending are two steps, some microseconds apart.

**Why it stays.** No order of those steps closes the gap. Only the kernel could refuse the packet, by a time that each one carries, and that would need a queueing discipline on the prober's interface. That was not tried.
