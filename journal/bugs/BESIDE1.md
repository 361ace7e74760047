# BESIDE1: Beside other faults, a sound neighbour is now and then paged for a link

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet; the campaigns `loud` with seed 91300001 and `production` with seed 91300005 show it
- **Found by:** a comparison of two commits in the simulator, on new seeds

**How it showed.** In `loud`, the sound `tor-2-0` was paged for a black hole of 32% with `leaf-2-1`, beside event 18. In `production`, the sound `leaf-1-3` was paged for 0.47% with `tor-1-1`, beside events 4 and 10. `ce5227de` pages both alike.

**Cause.** Not traced. They may have two causes, and either may be a bug that is listed already.

**Fix.** None yet.
