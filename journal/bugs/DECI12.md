# DECI12: Alerts stayed open too long while a prober shed

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_resting_trials.py`
- **Found by:** a review of the code, which ran it in the simulator. It is likely one cause of [N966](N966.md)

**How it showed.** A mended leaf's all-clear took 57 to 63 s in place of 32 to 42, and a ToR's alert was still open after 80 s.

**Cause.** While a prober sheds, a paged trial with new losses rests for 2.5 s. Its probes were not counted meanwhile, and a clean spell gains at most a second for each count.

**Fix.** Only the weighing rests. Probes are counted twice a second, and an alert still resolves only within a second of having its losses weighed. The same four simulations now take 30, 37, 51 and 33 s.

**Cost.** One more count for each resting fault, twice a second.
