# OUT9: Just after probing resumes, `between` is clear for a host that is off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_gaps.py::test_between_is_never_clear_for_a_host_that_stays_off_through_a_gap`

**How it showed.** On real processes, with one host off throughout. `between` for it and its neighbour read `clear` for 0.8 s after a pause, and for 2.4 s after its rack's exclusion was lifted. Then it read `hosts` again.

**Cause.** For 6 s after a control ends, a prober calls none of its NICs unheard. The localizer counted them as answering, and gave their ports a bound. The same followed a rule for one host.

**Fix.** The api node gives a rack's ports no bound for 10 s after any such control. For one that starts within those seconds, see [OUT13](OUT13.md).

**A wrong guess.** That the counts from before the gap were the cause. Making each NIC be heard anew for 3 s changed nothing, and restarts never showed the bug.
