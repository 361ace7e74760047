# N463: Loss of 0.02% pages if it takes its copies too and its switch's mirror has gaps

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_mirror_gaps.py`, `tests/localizer/test_mirror_gaps.py::test_what_a_switch_eats_with_the_copy_does_not_read_higher_for_its_gaps`
- **Found by:** trying to break the second fix for [O5](O5.md); it was there before that

**How it showed.** Three ToRs lost 0.02% with the copies, and their mirrors were dark for 0.8 s of each second. In one of two seeds, two of them paged, at 0.08% and 0.045%.

**Cause.** A trial leaves out of its count the probes that its switch did not copy, since a loss after the copy could not have been placed. But a probe that is dropped with
its copy is placed by the hop before. So those losses all counted, against as little as a sixteenth of the probes. A policer at the mirror did the same.

**Fix.** The probes that were left out are counted apart, and `probed_by` adds them back for such a fault. We saw that seed page without the fix. With it, the six alerts in three
runs were all warnings, at 0.012% to 0.019%.

**Cost.** Such loss now reads a little low while its mirror has gaps, since a rival takes some of it. So a page that is due can take longer.
