# UPG1: As an analyzer was stopped, a link's alert paged again for its whole switch

- **State:** open
- **Kind:** wrong answer
- **Test:** none. It showed once, on real processes on an overloaded machine
- **Found by:** [the check of the upgrade](../full-size-audit.md#the-upgrade-from-ebbdb235)

**How it showed.** A link between a leaf and a spine lost 5%, and its alert was open. Halfway through a rolling upgrade from `ebbdb235`, an analyzer was stopped.
An update named the whole leaf, with `grew: scope`, and so paged again. A second later another named the link again.

**Tried.** It did not show in a second upgrade, or in twelve simulations that kill an analyzer under such an alert.
An upgraded localizer wrote it. Its log has a proof of 0.5% after 0.3 s of losses, and 0.7 s later one of 3%, which the second update followed.
It may be the gap in the copies that a failed analyzer leaves, as in [SIX2](SIX2.md) and [VAR1](VAR1.md).
Nor did it show in seven more that kill three analyzers in turn.
