# M5: 80% loss, with the copies, on a spine with two uplinks is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_switch_that_eats_most_packets_is_not_taken_for_a_fault_on_each_link`

**How it showed.** It was the one miss among 75 simulated shapes of 80% loss.

**Cause.** At such rates chance takes whole runs of probes. In `weigh.weigh` only the rivals gained from those.

**Fix.** Above a quarter, a rival switch gains nothing from runs that chance took whole. (Commit 10963e9.)

**Cost.** That form of the fix brought a false page, for stalled hosts behind a lossy mirror. X3 says what was done about it.

**Attacked.** A leaf that ate 80%, below spines that lost half their copies and above a stalled rack, was named in 1.5 s, and no other switch.
