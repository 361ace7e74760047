# N220: One ToR without IP-in-IP leaves its pod's leaves untried

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py::test_the_fault_is_alerted_in_time[a ToR of the pod ends no IP-in-IP]`
- **Found by:** grouping the misses of [N5](N5.md)

**How it showed.** In `production:3700005` and `:3700017` a leaf that lost 0.1% east-west was a suspect at once, got 150 probes a second, and was
never alerted.

**Cause.** Loopbacks go round a switch that lets hardly any through. But `room.py` still charged that switch with its share of each stream through its
leaves, and cut the whole stream to fit its limit of 50 a second.

**Fix.** The share of a switch that loopbacks go round is charged to the others of its level. Without the fix the test's fault is never alerted; with
it, in 1.4 s.
