# X14: The test of a swamped capture failed on a busy machine

- **State:** fixed
- **Kind:** other
- **Test:** `tests/analyzer/test_swamped.py::test_nothing_is_healthy_while_one_capture_is_swamped`

**How it showed.** Once, not every switch came to read `mirror_lossy` in 20 s. On 8 cores beside 12 busy loops it failed at the same line, in 1 run of 1.

**Cause.** The test was wrong: it did not always swamp the capture. It stopped and continued an analyzer so as to give it 0.3% of the
time, but the analyzer in fact got 7 to 38% of a core, and needs about 15%. Beside 12 busy loops it kept up: for 14 s it was 0 s behind
and read every copy, so `watched` was true. With no busy loop it fell 6 s behind, and some switches rightly read `mirror_silent`.

**Fix.** The analyzer's reads are now held back until its socket's queue is 0.8 s long, which does not depend on the machine. It reported
0.64 to 0.8 s beside 0, 8, 12 and 20 busy loops, and every switch read `mirror_lossy` within 3 s. The assertions, their limits and the
workload are as they were. The test passes beside 12 busy loops, and fails if the localizer ignores `capture_behind_seconds`.
