# N132: Congestion on a leaf's link to a stalled rack pages as loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_like_for_like.py`
- **Found by:** a sweep of new seeds

**How it showed.** In `loud:2600001` queues on `leaf-3-0` fill from 27.8 s, in bursts of 5 ms, and drop 30% of what meets them then. `tor-3-0` ends no IP-in-IP,
and from 31.5 s its hosts answer 0.5 to 12 s late. At 43.0 s the leaf is paged for 2% of loss on its link to that ToR. The place and the rate fit the
congestion; the kind and the severity are wrong.

**Cause.** Runs were sprayed, so the queue and a lossy link predicted just the same, and for 12 s the queue won. But the stalled rack's hosts need a cause for each port, and the
search finds those a few at a time. Its last step added two of them to the explanation with the leaf, and it stopped there. The whole margin of 21 came from those two ports.
This could happen to any suspect beside many other causes.

**Fix.** If the last step improved the explanation with the suspect, the rivals are tried in its place once more. On made-up mixtures with a rival that predicts the same, a margin
above 8 came in 14 of 200 before, and 37 of 200 with a large fleet's shorter search; now in none. That is the test, and it failed without the fix.

**Cost.** One more step of the search, only for a suspect that is winning. The step may find yet more for the rivals' side, and then the proof waits for the next weighing.
On the same new seeds, with this fix and those for N82, N131, N134 and O3, faults in time went from 60 to 57 of 66 in five `production` runs and from 33 to 32 of 34 in five `loud` ones,
and stayed the same in `links` and `beside-loud`. Whether that is chance, or which fix costs it, was not found.
