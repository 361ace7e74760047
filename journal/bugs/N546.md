# N546: After a restart of everything, a few switches read healthy after 2.7 s of probes, not 3

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/test_healthy.py::test_the_three_seconds_are_counted_from_the_first_probe`
- **Found by:** the check from outside

**How it showed.** With `python -m audit stutters --seed 75003` at e06c770, six of 207 switches read healthy 2.7 s after the first probe was on the wire. P28 says
none before 3 s. No faulty switch did.

**Cause.** The 3 s were counted from the localizer's start, or from its last view in which the switch was not probed. Either can be a little before the
first probe.

**Fix.** They are counted from when the baseline began, if that is later. A prober's report says for how much of its time it sent nothing. The test fails
without the fix.

**Cost.** After a gap, the first switches read healthy up to half a second later. The report has one more field.
