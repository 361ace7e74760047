"""An alert's kind, link and chip claim no more than is so of the fault that it names."""

from collections.abc import Iterator

from hopsight.lab.drill.checks.limits import AFTERMATH_S
from hopsight.lab.drill.checks.ordering import repeated_alerts
from hopsight.lab.drill.layout import tier_of
from hopsight.lab.drill.record import Alert, Record
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import SwitchFault
from hopsight.topology.load import build_fabric

NEARLY_ALL = 0.9  # such loss kills short bursts whole, and "every packet of some flows" is true of total loss


def check(record: Record) -> Iterator[str]:
    yield from repeated_alerts(record)
    fabric = build_fabric(topology_of(record.scenario))
    for alert in record.firing:
        faults = [fault.spec for fault in record.blamed_by(alert) if fault.start <= alert.seen_at]
        if not faults:
            continue  # a false alert, which another check reports
        if not any(alert.kind in _kinds(fault) for fault in faults):
            yield f"{alert} calls {faults[-1].kind} `{alert.kind}`"
        # A link has one chip at each end, and a chip may have only one link on a side.
        chips = {fabric.names[peer]: chip for peer, chip in fabric.chips.get(fabric.number[alert.switch], {}).items()}
        bad_links = {fault.switch if fault.peer == alert.switch else fault.peer for fault in faults} - {None}
        bad_chips = {fault.chip for fault in faults} | {chip for peer, chip in chips.items() if peer in bad_links}
        if alert.chip is not None and alert.chip not in bad_chips:
            yield f"{alert} blames chip {alert.chip}"
        if alert.peer and alert.peer not in bad_links:
            side = {other for other in record.layout.neighbours(alert.switch) if tier_of(other) == tier_of(alert.peer)}
            on_chip = {other for other in side if alert.chip is not None and chips.get(other) == alert.chip}
            if on_chip != {alert.peer} and not _were_hidden(record, side - {alert.peer}, alert):
                yield f"{alert} blames its link with {alert.peer}"


def _kinds(fault: SwitchFault) -> set[str]:
    if fault.kind != "loss":
        return {fault.kind.removeprefix("switch_")}
    every_packet = fault.rate == 1 and fault.peer is None and fault.chip is None and not fault.min_bytes
    every_way_in = fault.direction == "any" or (tier_of(fault.switch), fault.direction) == ("tor", "down")
    shows_nothing = every_packet and every_way_in and fault.eats_mirror
    is_true = {"loss": True, "blackhole": fault.rate >= NEARLY_ALL, "down": shows_nothing}
    return {kind for kind, true in is_true.items() if true}


def _were_hidden(record: Record, far_ends: set[str], alert: Alert) -> bool:
    """Each by a fault of its own, or its lack of a mirror. Then the named link's far end cannot be cleared."""
    recent = (f.spec.switch for f in record.faults if f.start <= alert.seen_at <= f.end + AFTERMATH_S)
    return far_ends <= {*recent, *record.layout.unmirrored}
