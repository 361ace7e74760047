# FALS1: A ToR's loss on the way up is said to be on the way down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_loopbacks_that_a_tor_eats_as_they_turn_show_no_direction`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `production:65000017` a ToR dropped 0.1% on the way up, with the copies, while loopbacks went round one of its two leaves. The page named the other link or the ToR, and said `down`.

**Cause.** Loopbacks that turn at a switch show the direction of a link's loss. They were used for that though the page listed the whole switch as a cause too, and a switch may take them on their way out.

**Fix.** They count only once the link is named alone (`events.py`).
