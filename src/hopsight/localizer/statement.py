"""What an alert says of its finding."""

import math

from hopsight.localizer.blame import ACROSS
from hopsight.localizer.boundaries import BEFORE, LIKELY, Clue, Symptom
from hopsight.localizer.rechecks import recheck_rows
from hopsight.localizer.verdict import Finding, Thresholds
from hopsight.localizer.witnesses import Witness
from hopsight.records import AlertEvent, Evidence, Kind, Loss
from hopsight.topology.fabric import Fabric

MOST_RECHECKS, MOST_RIVALS_NAMED = 6, 8


def firing(fabric: Fabric, finding: Finding, listed: list[Witness], kind: Kind, at: float) -> AlertEvent:
    def name(switch: int | None) -> str | None:
        return fabric.names[switch] if switch is not None and switch >= 0 else None

    evidence = [
        Evidence(
            probe_id=str(probe_id),
            leg="probe" if clue.path.hops[clue.places[0].hop].outward else "reply",
            last_seen=name(clue.boundary()[0]),
            next=name(clue.boundary()[1]),
            path=[name(hop.switch) for hop in clue.path.hops],
            last_point=clue.found.point,
        )
        for clue, probe_id in listed
    ]
    shown = finding.in_view
    flows = dict.fromkeys((clue.path.trail.prober, clue.path.trail.flow) for clue in reversed(shown))
    return AlertEvent(
        switch=fabric.names[finding.switch],
        seq=0,
        state="firing",
        kind=kind,
        at=at,
        peer=name(finding.peer),
        maybe_wider=finding.maybe_wider,
        chip=finding.chip,
        direction=_direction(finding, shown),
        loss=Loss.measured(finding.harmed, finding.crossed),
        evidence=evidence,
        eats_copies=finding.sides == {BEFORE} if len(finding.sides) == 1 else None,
        ruled_out=_ruled_out(fabric, finding, shown),
        recheck=recheck_rows(fabric, list(flows)[:MOST_RECHECKS]),
    )


def _direction(finding: Finding, shown: list[Clue]):
    """What all the harmed probes had in common. A direction that no probe has tested is not claimed to be clean."""
    hops = ([clue.path.hops[place.hop] for place in clue.places if place.weight >= LIKELY] for clue in shown)
    each = [{(hop.from_below, hop.to_below) for hop in some if hop.switch == finding.switch} for some in hops]
    # A tour that may have been lost on either of two crossings does not show that both ways are bad.
    ways = set().union(*([some for some in each if len(some) == 1] or each))
    if ways == {(True, True)}:
        return "across" if _spares_through_traffic(finding) else "any"
    down = not any(from_below for from_below, _ in ways) or all(to_below for _, to_below in ways)
    up = all(from_below for from_below, _ in ways) or not any(to_below for _, to_below in ways)
    return "any" if down == up else "down" if down else "up"  # a bounce comes down and goes up


def _spares_through_traffic(finding: Finding) -> bool:
    """A probe that goes across also enters from below and leaves downwards, so either fault would harm it too."""
    inquiry, own = finding.inquiry, finding.inquiry.about(finding.switch)
    across, wider = (inquiry.explain(own & ((inquiry.trait == ACROSS) == it_is), most=1)[0] for it_is in (True, False))
    return across - wider >= Thresholds.detail


def _ruled_out(fabric: Fabric, finding: Finding, shown: list[Clue]) -> list[str]:
    mirror = [clue.path.by_switch[finding.switch] for clue in shown]
    passed, missed = (sum(counts) for counts in zip(*mirror, strict=True))
    reasons = ["busy or silent hosts: these probes were harmed at a hop boundary, not at a host"]
    if finding.symptom is Symptom.LOSS:
        reasons.append(f"lost mirror copies: {missed / passed:.1%} of its copies were missing, too few to explain this")
        reasons.append("background loss: its peers lose far less")
    rivals = set().union(*(clue.switches() for clue in shown)) - {finding.switch, finding.peer}
    if names := sorted(fabric.names[rival] for rival in rivals if rival >= 0):
        odds = f"10^{min(finding.margin / math.log(10), 99):.0f}"
        neighbours = ", ".join(names[:MOST_RIVALS_NAMED])
        reasons.append(f"its neighbours {neighbours}: faults there fit the evidence {odds} times worse")
    return reasons
