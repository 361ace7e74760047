# X5: Congestion, a deep queue or a flapping link pages or warns as loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** see [W2](W2.md), [A2](A2.md) and [W14](W14.md)
- **Found by:** a sweep of new seeds

**How it showed.** `innocent:700004`, on c69a81e. That seed now gives only a true `congestion` warning, and in 12 new `innocent` seeds no congestion
was taken for loss. The three known causes have their own files. Only W2 has something left.

What was left of W2 has since been mended.
