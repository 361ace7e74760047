# FALS4: A right page gives a wrong direction, class, rate or link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_swept_seeds.py`, `tests/lab/sim/test_experiments.py`
- **Found by:** a sweep of simulated campaigns

**How it showed.** Only the second has a test. The first no longer shows on its seed, though nothing was done about it.

| run | what is said |
| --- | --- |
| `production:65000030` | a spine's east-west loss is on the way up, by seven losses behind policed mirrors |
| `failures:65000004` | while one prober keeps failing, a border's loss is put on one prober's link and then on both, with a second page |
| `production:65000041`, `cells:65000003` | a fault of every class is in one alone |
| `production:65000005` | 0.1% is 0.5%, by five losses behind policed mirrors |

**Cause.** Not traced, and no fix was tried.

**Since details are [measured](../arms.md).** Links beside which none was spared are told as their switch, so the border pages once. A direction or class needs the others spared in the same moments, which takes six losses or more. A first rate from five losses can still be five times too high by chance, as its interval says, until the experiment puts it right. Only the border's seed was run again.
