# N402: A ToR that eats replies reads healthy while a prober loses probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_a_lossy_prober_does_not_explain_replies_that_no_switch_copied`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500041`, `tor-3-1` ate 0.1% of its hosts' replies, and read healthy 10 s on. `prober-1` was known to lose 1% of what came home.

**Cause.** A hop that no copy names is taken to miss its copies for certain. That is cautious before an alert, but not before `healthy`: the prober was thought to explain
a tenth of its rate, 0.1%, of replies that no switch had copied. Each of the ToR's 11 losses then counted for a third of its worth.

**Fix.** For `healthy`, such a reply got home only as often as the worst mirror of each level misses a copy. In the seed the odds go from -11 to +16. The test fails without the fix.
