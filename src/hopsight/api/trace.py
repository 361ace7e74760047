"""One probe's outcome and hops: from its seal, and where that kept no path, from an alert that lists the probe."""

from collections.abc import Callable, Iterable

from hopsight.base.records import AlertEvent, Evidence, Seal
from hopsight.ledger.outcomes import outcome_of
from hopsight.status.schema import Hop, ProbeReport
from hopsight.topology.fabric import Fabric


def trace(
    probe_id: int, seal: Seal | None, events: Iterable[AlertEvent], fabric_of: Callable[[int], Fabric | None]
) -> ProbeReport | None:
    """A probe's report; None if neither its seal nor an alert knows of it. An alert comes seconds before its probes'
    outcomes, and outlives them."""
    report = ProbeReport(probe_id=str(probe_id), outcome=None, marked=None, hops=[])
    if seal:
        from hopsight.analyzer.paths import describe_probe  # loads the planner, which no other route needs
        from hopsight.plan.rounds import Plan

        fabric = fabric_of(Plan.decode(seal.intent.plan).topology)
        planned = describe_probe(fabric, seal, probe_id) if fabric else {"topology_missing": True}
        sealed = {"outcome": outcome_of(seal, probe_id).name, **planned}
        report = ProbeReport.model_validate(report.model_dump() | sealed)
    if not report.hops and (listed := _listed(report.probe_id, events)):
        report.marked, report.hops_from_alert, report.hops = True, listed[0], _hops(listed[1])
    return report if seal or report.hops_from_alert else None


def outward_hops(probe: Evidence) -> int:
    """How many hops of its path are the probe's own, and not its reply's."""
    path, last_hop = probe.path, max(0, probe.last_point // 2)
    if probe.host:
        return len(path) // 2
    # Older alerts name no host. A reply enters the ToR that its probe left. Nowhere else does a switch follow itself.
    turns = (hop for hop in range(1, len(path)) if path[hop] and path[hop] == path[hop - 1])
    return next(turns, last_hop if probe.leg == "reply" else len(path))


def _listed(probe_id: str, events: Iterable[AlertEvent]) -> tuple[str, Evidence] | None:
    listings = ((event.switch, probe) for event in events for part in event.all_parts for probe in part.evidence)
    return next((listing for listing in listings if listing[1].probe_id == probe_id and listing[1].path), None)


def _hops(probe: Evidence) -> list[Hop]:
    outward = outward_hops(probe)
    return [
        Hop(
            switch=switch,
            leg="probe" if hop < outward else "reply",
            ingress=probe.last_point == 2 * hop,
            egress=probe.last_point == 2 * hop + 1,
            changed=False,
        )
        for hop, switch in enumerate(probe.path)
    ]
