# N916: When the stores' leader is paused, hopsight can be blind for about a second

- **State:** open
- **Kind:** other
- **Test:** none: `python -m audit singles --seed 77002` showed it once, at b91dd09
- **Found by:** the outside check of the promises
- **Known issue:** When the stores' leader hangs, hopsight can read blind for a second or so. No page goes out for that.

**How it showed.** 1.7 and 2.0 s after the pause both api nodes said `no switch is being probed` (P5). The four faults of that moment were alerted within 2 s.

**Cause.** Not traced. Probers may send only what the ledger has taken, so probably the election outlasted what they had committed ahead. No fix was tried.
