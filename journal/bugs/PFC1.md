# PFC1: A storm of pauses in a class that is not declared lossless can page sound switches

- **State:** open
- **Kind:** wrong answer
- **Test:** the one that `tests/known_failures/PFC1.txt` lists, in `tests/lab/sim/test_pfc_storms.py`
- **Found by:** [the campaign `storms`](../lossless.md)

**How it showed.** A storm holds a ToR's uplinks for 30 ms while its hosts are stalled, and that ToR is paged for 0.8% loss. With 100 ms at each port and three hops, most switches were paged.

**Cause.** A reply that is still held at a look counts as lost. Only in a class with `lossless: true` does the prober wait for it. A standing queue of 30 ms on the same uplinks paged nothing in two simulations.

**What is left.** `Prober._awaits_paused` and `_paused_replies_s` would serve every class, and act only after a late loopback. That changes the timing of all simulations with deep queues, and was not scored.
