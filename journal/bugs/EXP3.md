# EXP3: By experiments, a switch with a faulty link reads healthy

- **State:** gone; that decider was deleted. 2a57ba4d holds it and its tests
- **Kind:** wrong answer
- **Found by:** a sweep of held seeds

**How it showed.** In `production:8200030`, at 63601c87, for one link of a leaf. That was one run of 126.

**Cause.** `localizer/experiments/health.py` bounds a switch's sides, not its links.

**What is left to try.** A bound on each link before `healthy`. See [experiments.md](../experiments.md#where-it-stands).
