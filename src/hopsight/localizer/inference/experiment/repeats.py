"""Whether a fault has grown worse or milder: two of its measurements, compared arm by arm."""

from hopsight.base.records import Part

AGREEING = 3.0  # chosen: two counts of a few losses each may be so many times apart by chance


def change_in_loss(old: Part, new: Part) -> float:
    """The factor by which the same probes lose more now. That is the ratio of the two rates only if their common arms
    bear it out: a rate also changes when larger probes are sent, or other classes. Without a common arm, no change has
    been shown. Parts that have no arms, or are of different places, have only their rates."""
    plain = new.share_lost / max(old.share_lost, 1e-12)
    before, after = ({arm.probes: arm for arm in part.arms if arm.compares == "rate"} for part in (old, new))
    if not (before and after) or old.place != new.place:
        return plain
    pairs = [(before[probes], after[probes]) for probes in before.keys() & after.keys()]
    # The Mantel-Haenszel ratio of the two.
    more = sum(now.lost * then.of / (then.of + now.of) for then, now in pairs)
    less = sum(then.lost * now.of / (then.of + now.of) for then, now in pairs)
    if more + less < 1:
        return 1.0
    alike = more / less if less else max(plain, 1.0)
    return plain if plain / AGREEING < alike < plain * AGREEING else min(max(alike, min(plain, 1.0)), max(plain, 1.0))
