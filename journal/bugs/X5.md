# X5: Congestion, a deep queue or a flapping link pages or warns as loss

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** see [W2](W2.md), [A2](A2.md) and [W14](W14.md)
- **Found by:** a sweep of new seeds
- **Known issue:** A full queue that drops nearly everything while it is full, over about 95%, can page as loss. So can one that drops 90%, if it takes fewer than ten runs of probes a second.

**How it showed.** `innocent:700004`, on c69a81e. That seed now gives only a true `congestion` warning, and in 12 new `innocent` seeds no congestion
was taken for loss. The three known causes have their own files. Only W2 has something left.
