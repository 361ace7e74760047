"""What to call a fault. Flows that lose every probe may be a black hole, a dead link or a dead switch."""

from collections import Counter

from hopsight.localizer.boundaries import Clue, Symptom
from hopsight.localizer.experiments import FRESH_FLOWS
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.verdict import Finding
from hopsight.records import Kind

PATIENCE_S = 1.5  # by then the probers' counts are all from after the fault began
LEAST_SPARED = 2


def kind_of(finding: Finding, mirrors: Mirrors, carrying: bool, since: float, now: float) -> Kind | None:
    """None while the probes that would tell are still to come. Flows have been dying `since`."""
    if finding.symptom is Symptom.CORRUPTION:
        return "corruption"
    if finding.symptom is Symptom.LOSS:
        return None if now - finding.clues[0].at < PATIENCE_S and _may_be_worse(finding.clues) else "loss"
    patient = now - since < PATIENCE_S
    if not mirrors.shown(finding.switch, max(finding.clues[0].at, now - PATIENCE_S)):
        if not carrying:
            return "down"
        if patient:
            return None
    # A lead was chosen for being lost, so only flows with fresh ports say whether every flow is.
    firsts = {clue.path.trail.flow.port: clue for clue in reversed(finding.clues)}.values()
    if max(Counter(clue.at for clue in firsts if clue.path.trail.tag).values(), default=0) >= FRESH_FLOWS - 1:
        return "loss"
    return None if patient and finding.spared < LEAST_SPARED else "blackhole"


def _may_be_worse(clues: list[Clue]) -> bool:
    """Than loss. A switch that dies cuts off the bursts that are under way, and only later ones
    can tell. Probes that are spoilt after their last
    mirror point just fail to arrive, but resets have nothing to spoil."""
    bunched = [clue for clue in clues if clue.found.bunched]
    cut_off = 2 * sum(clue.found.probes for clue in bunched) > sum(clue.found.probes for clue in clues)
    cut_off = cut_off and not any(clue.path.sent_at > bunched[0].at and not clue.found.bunched for clue in clues)
    at_the_end = sum(clue.found.point == clue.path.points[-1] for clue in clues)
    spoilt = 2 * at_the_end > len(clues) and all(clue.path.hops[clue.places[0].hop].outward for clue in clues)
    return cut_off or spoilt
