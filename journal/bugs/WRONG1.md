# WRONG1: Two neighbours' losses made an alert take back its direction, and page again

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_belied_direction.py`
- **Found by:** a comparison of two commits in the simulator, on `production:92100001`

**How it showed.** A border lost 0.1% on the way up, and was rightly paged. After 11 s an update said that it lost packets in both directions, and paged again for its scope.

**Cause.** Losses on the way down were allowed to be one neighbour's. A spine with a proved fault of its own used up that allowance. Then a link below another spine was shut, and loopbacks that died there lacked that spine's copy.

**Fix.** Losses on a link to a proved fault are left out first, and those on one more link after that.

**Cost.** If all but one of a switch's neighbours on one side are faulty, new loss towards them does not widen its alert.
