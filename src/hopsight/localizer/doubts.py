"""Switches whose own fault could not be named just now, though their mirrors work. None may be called healthy."""

from hopsight.localizer.boundaries import AFTER, BEFORE, LIKELY, UNKNOWN, Clue, Symptom
from hopsight.localizer.culprits import Culprit
from hopsight.localizer.mirrors import Mirrors
from hopsight.messages import LOUD_SHARE
from hopsight.topology.fabric import Fabric

AT_LOWER_LINKS = {(AFTER, False, True), (BEFORE, True, False)}  # as in Culprit.harms
HEAVIER = 8


def beside_known_faults(fabric: Fabric, culprits: list[Culprit], now: float) -> list[int]:
    """Those under a loud fault whose other ways up lose probes as they would, and far ends of loud or dark links."""
    losing = [culprit for culprit in culprits if culprit.explains(now)]
    loud = {culprit.switch for culprit in losing if culprit.share >= LOUD_SHARE}
    masking = loud.union(culprit.switch for culprit in losing if culprit.harms & AT_LOWER_LINKS)
    below = {lower for upper in loud for lower in fabric.below[upper]}
    unsettled = (one for one in losing if not one.recheck or (one.switch in loud and one.uncleared <= one.peers))
    far_ends = [end for culprit in unsettled for end in culprit.uncleared]
    return [lower for lower in below if masking.issuperset(fabric.above[lower])] + far_ends


def at_heavier_loss(known: list[Culprit], clues: list[Clue]) -> list[int]:
    """Those at a boundary whose loss is put down to a known fault, though that fault drops far fewer."""
    share = sum(culprit.share for culprit in known)
    heavy = (clue for clue in clues if clue.count > HEAVIER * (share * clue.path.trail.sent + 1))
    explained = (clue for clue in heavy if any(culprit.weight_in(clue) >= LIKELY for culprit in known))
    return [switch for clue in explained for switch in clue.boundary() if switch != UNKNOWN]


def before_the_dark(fabric: Fabric, mirrors: Mirrors, clues: list[Clue]) -> list[int]:
    """Those at which a flow was last seen before it died, if it may have gone on to a switch with no mirror."""
    dead_ends = (clue for clue in clues if clue.symptom is Symptom.DEAD_FLOW and UNKNOWN in clue.likely)
    lasts = (clue.path.hops[clue.places[0].hop] for clue in dead_ends)
    return [
        last.switch
        for last in lasts
        if last.switch >= 0
        for onward in (fabric.below if last.to_below else fabric.above)[last.switch]
        if mirrors.is_dark(onward) and (mirrors.bypassed[onward] or not fabric.erspan[onward])
    ]
