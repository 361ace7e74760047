# BUN1: A bad member of a bundle was warned of as the whole sound spine at its far end

- **State:** open
- **Kind:** wrong answer
- **Test:** none. `hopsight sweep` shows it on `bundles:85001002` at `ec8ff02a`
- **Found by:** a sweep of new seeds

**How it showed.** One member of the bundle between leaf-1-3 and spine-3-3 lost 0.64% of the packets of 128 bytes or more, with their copies, as they entered the leaf. After 10.6 s spine-3-3 got a warning for 0.023%, with no link and no second cause.

**Cause.** Not traced. The alert's table has 12 of 11,942 large routed probes lost and 35 of 193,567 large loopbacks, so the routed ones lost five times as much. That fits one member of a bundle, and was not held against a fault of the whole spine.

Run alone on 23 unused seeds, that fault never gave this warning. It gave another wrong page once, which is [WRONG2](WRONG2.md).
