# N134: A sound spine gets a warning beside quiet loss at a leaf below it

- **State:** open
- **Kind:** wrong answer
- **Test:** none: it comes 38 s into a seed that takes minutes. Run `hopsight sweep replay production:2600011`
- **Known issue:** Beside a leaf's quiet loss, a sound spine above it once got a warning for about 0.01% of loss.

**How it showed.** In `production:2600011` the background loss is 2 in 100,000, and mirrors lose 1.8% of their copies. From 34.6 s `leaf-0-3` drops 0.1% of large
packets on their way up, with their copies, and is rightly paged 1.2 s later. At 38.4 s `spine-3-0`, which is sound, gets a warning for 0.009%. Nobody is paged for it.

It was not traced, so the leaf may have no part in it. No fix was tried.
