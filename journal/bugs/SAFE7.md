# SAFE7: `verify` passes what it did not test

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_verdicts.py::test_a_pass_says_which_sizes_went_each_way`

**How it showed.** An independent test of the commands, on real processes, found it. It gave a plain pass to links that drop every full-size frame upwards, and passed one whose ToR had no mirror and was in maintenance.

**Cause.** A loopback has 1,420 bytes as it leaves a ToR, and a reset has 40, but the answer owned up only to packets over 1,500. `maintenance` hid `mirror_silent`.

**Fix.** A pass gives the size that went each way. There is none while the part's alert is for a size or direction that was not sent, while an end is out of sight by its own reason, or unless marked probes crossed the link both ways.

**Cost.** None. Full-size frames upwards are still not tested: no probe that leaves a prober with 1,500 bytes comes back as large.
