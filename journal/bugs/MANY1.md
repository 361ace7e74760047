# MANY1: Of a thousand switches that fail at once, four in ten are never paged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_many_faults.py` and `tests/lab/sim/test_many_at_once.py` hold the fixed parts. None shows the rest; `benchmarks/third-rollout.yaml` does, in 100 s on 16 cores
- **Found by:** a drill at 12,000 switches on separate machines

**How it showed.** Of 1,100 faults, 264 were paged in time and 509 never. Whole cells read `unobserved` for a while. On 146 switches, 60 faults of 5% stalled the one localizer in the same way.

**Cause.** Marked probes went to boosts of routes and not to the trials, each proof wiped every other suspicion, and the owner's one thread spent half of its time on alerts that had already paged.

**Fix.** [a-thousand-faults.md](../a-thousand-faults.md) has each change. The 60 faults are paged in time, and at an eighth of the size all 140 are paged.

**What remains.** At full size 383 were paged in time and 453 never, and 86 alerts resolved late. An owner cannot weigh 170 faults quickly enough.
