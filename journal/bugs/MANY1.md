# MANY1: Of a thousand switches that fail at once, half are never paged

- **State:** open
- **Kind:** late or missed
- **Test:** none yet; `benchmarks/eighth/rollout.yaml` shows it in 70 s on ten cores
- **Found by:** a drill at 12,000 switches on separate machines

**How it showed.** Of 1,100 faults, 264 were paged in time and 509 never. Whole cells read `unobserved` for a while. On 146 switches, 60 faults of 5% stall the one localizer in the same way.

**Cause.** Marked probes go to boosts of routes and not to the trials, and the owner's one thread spends half of its time on alerts that have already paged. [a-thousand-faults.md](../a-thousand-faults.md) has the trace.

**Fix.** None yet. Two trial changes together paged all 125 faults of an eighth, 107 of them in time.
