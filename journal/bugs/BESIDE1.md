# BESIDE1: Beside other faults, a sound neighbour is now and then paged for a link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_two_uplinks.py`, its last two tests
- **Found by:** a comparison of two commits in the simulator, on new seeds

**How it showed.** In `loud`, the sound `tor-2-0` was paged for a black hole of 32% with `leaf-2-1`, beside event 18. In `production`, the sound `leaf-1-3` was paged for 0.47% with `tor-1-1`, beside events 4 and 10. `ce5227de` pages both alike.

**Cause, in `production`.** The ToR began to eat 0.4% of what came down. Its leaf was suspected first and probed hard, so 13 losses were on that link and one elsewhere.
The ToR was cleared by its other links, which seemed to have had 56 losses' worth of probes. But counts of probes fade over half a second, and most of those were from before the fault. About five were due since.

**Cause, in `loud`.** The leaf's uplink was dead and ate the copies, and the ToR ended no IP-in-IP. So a count of replies put the lost ones on the link between them.
`is_count_misled` held that back for 22 s, but only for a fault that takes whole runs. In the last half second the count had only single probes, which fit random loss too.

**Fix.** `inference/since_onset.py` takes the probes from before the first loss out of both counts. `is_count_misled` now holds for random loss too, unless the survivors of its runs show the link, and also just after the leaf's fault has ended.

**Tried first.** Scaling the controls as if they had been steady and the suspect's probes all new. That is too strict where both begin together, and held back a right page in four tests. It is still done for the first loss of each class and size.

**Cost.** The first loss on a link no longer clears its far end. With the stricter first version, the median time to page a link's 0.1% or 0.4% rose by 0.1 s at most, in 16 seeds each.
