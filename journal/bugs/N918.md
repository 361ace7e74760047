# N918: One of an alert's listed probes was lost by another switch

- **State:** open
- **Kind:** wrong answer
- **Test:** none: `python -m audit stutters --seed 77004` showed it once, at 1b60eb5
- **Found by:** the outside check of the promises
- **Known issue:** Rarely, one of the probes that a true alert lists was lost by another switch, further on.

**How it showed.** A ToR was rightly paged for 0.1%. Two of its three probes were its own. The third was background loss at a spine, two hops on (P15).

**Cause.** Not traced; presumably the copies from the switches between were lost too, which leaves the same trace as a loss at the ToR. No fix was tried.
