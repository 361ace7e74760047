# FALS3: Sound spines are named for their leaves' quiet black holes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_swept_seeds.py`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `production:65000023` both leaves of a plane had, one after the other, a black hole of 0.1% that took the copies too. Sound `spine-1-1` got a warning.
`spine-1-0`, whose own fault had ended 32 s before, paged again as a black hole.

**Cause.** Of the page: an alert's kind may change without a new proof, and this one's was from before the fault ended (`Alerting._tell_kind`).
Of the warning: losses between two switches count against a whole switch only if they lie on several of its links. Those on the way to the first leaf counted for that,
though that leaf's proved fault lost over three times as much and left the same copies. All the rest were on the way to the second leaf.

**Fix.** A loss becomes a black hole only on a proof that is under 15 s old. A loss that a louder proved fault may have had does not show that a fault is spread over several links.

**A wrong guess.** That the two leaves' losses seemed spread because the first one's were old. To count only those of the last 8 s changed nothing, and was taken back.
