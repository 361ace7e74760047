"""How much an alert may say of a link. Loss that was seen on one link alone need not be that link's alone."""

from collections.abc import Iterable
from dataclasses import replace

from hopsight.localizer.boundaries import LIKELY, Clue
from hopsight.localizer.culprits import Culprit
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.verdict import LEAST_PROBES, Finding
from hopsight.records import Kind

PATIENCE_S = 5.0  # half of the time that an alert may take
STRAY_SHARE = 0.1  # of the link's drops. The background leaves a few elsewhere, the more the longer it is probed.


def within_bounds(
    finding: Finding, kind: Kind, culprits: dict[int, Culprit], mirrors: Mirrors, pursued_since: float, now: float
) -> Finding | None:
    """The finding, claiming no more than was shown. None while more probes may yet show more.
    A long pursuit pushes its own first clues out of the file, hence `pursued_since`."""

    def hides_its_links(switch: int) -> bool:
        return mirrors.is_dark(switch) or (switch in culprits and culprits[switch].explains(now))

    if kind == "down":
        return replace(finding, peer=None, chip=None, maybe_wider=False)
    if (peer := finding.peer) is None:
        return finding
    losses = {end: _losses_elsewhere(finding, end) for end in finding.ends & {finding.switch, peer}}
    alone = {
        end: [c for c in clues if not any(map(hides_its_links, c.likely - {end}))] for end, clues in losses.items()
    }
    unexplained = {end for end, clues in alone.items() if _are_many(clues, finding)}
    if peer in unexplained and peer in culprits and culprits[peer].harms:
        return None  # more likely the peer's fault has come back, and seems to be each link's in turn
    is_unsettled = unexplained or not all(map(hides_its_links, finding.others))
    if is_unsettled and now - min(_first_seen_at(finding), pursued_since) < PATIENCE_S:
        return None  # one end may yet be named for all of it, or its other links be seen to be clean
    known = culprits.get(finding.switch)
    may_be_known = known and (peer in known.always_beside or hides_its_links(peer))
    if may_be_known or _are_many(losses.get(finding.switch, ()), finding):
        return replace(finding, chip=None, maybe_wider=True)
    return finding


def _first_seen_at(finding: Finding) -> float:
    """Of loss that fits the fault, even before its likeliest onset: it may come and go."""
    weights = zip(finding.inquiry.clues, finding.inquiry.weights[finding.fault.theory], strict=True)
    return next(clue.at for clue, weight in weights if weight >= LIKELY and not clue.is_closed)


def _losses_elsewhere(finding: Finding, switch: int) -> list[Clue]:
    """The clues that a switch may have left since the fault began, and that the fault cannot have left."""
    weights = zip(finding.inquiry.clues, finding.inquiry.weights[finding.fault.theory], strict=True)
    unfit = (clue for clue, weight in weights if not weight and not clue.is_closed)
    return [clue for clue in unfit if clue.at >= finding.clues[0].at and switch in clue.likely]


def _are_many(clues: Iterable[Clue], finding: Finding) -> bool:
    return sum(clue.count for clue in clues) >= max(LEAST_PROBES, STRAY_SHARE * sum(c.count for c in finding.clues))
