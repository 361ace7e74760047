"""An alert's kind, link and chip claim no more than is so of the fault that it names."""

from collections.abc import Iterator

from hopsight.lab.drill.checks.limits import AFTERMATH_S
from hopsight.lab.drill.layout import tier_of
from hopsight.lab.drill.record import Alert, Record
from hopsight.lab.scenario import SwitchFault

CORRECTION_S = 3
NEARLY_ALL = 0.9  # such loss kills short bursts whole, and "every packet of some flows" is true of total loss


def check(record: Record) -> Iterator[str]:
    for alert in record.firing:
        faults = [fault.spec for fault in record.blamed_by(alert) if fault.start <= alert.seen_at]
        if not faults:
            continue  # a false alert, which another check reports
        # A switch may die half way through a burst, which is loss. The next alert must then put that right.
        soon = [a for a in record.firing if a.switch == alert.switch and 0 <= a.seen_at - alert.seen_at < CORRECTION_S]
        kinds = {alert.kind, "down"} if any(a.kind == "down" for a in soon) else {alert.kind}
        if not any(kinds & _kinds(fault) for fault in faults):
            yield f"{alert} calls {faults[-1].kind} `{alert.kind}`"
        # A link has one chip at each end, and a chip may have only one link.
        on_link = any(fault.peer in (alert.peer, alert.switch) for fault in faults if fault.peer)
        on_chip = any(fault.chip == alert.chip for fault in faults if fault.chip is not None)
        if alert.chip is not None and not on_link and not on_chip and not any(fault.peer for fault in faults):
            yield f"{alert} blames chip {alert.chip}"
        if alert.peer and not on_link and not on_chip and not _other_links_were_hidden(record, alert):
            yield f"{alert} blames its link with {alert.peer}"


def _kinds(fault: SwitchFault) -> set[str]:
    if fault.kind != "loss":
        return {fault.kind.removeprefix("switch_")}
    every_packet = fault.rate == 1 and fault.peer is None and fault.chip is None and not fault.min_bytes
    every_way_in = fault.direction == "any" or (tier_of(fault.switch), fault.direction) == ("tor", "down")
    shows_nothing = every_packet and every_way_in and fault.eats_mirror
    is_true = {"loss": True, "blackhole": fault.rate >= NEARLY_ALL, "down": shows_nothing}
    return {kind for kind, true in is_true.items() if true}


def _other_links_were_hidden(record: Record, alert: Alert) -> bool:
    """By another neighbour's fault, or its lack of a mirror. Then the far end of this link cannot be cleared."""
    recent = (f.spec.switch for f in record.faults if f.start <= alert.seen_at <= f.end + AFTERMATH_S)
    return any(
        other != alert.switch
        for other in record.layout.around(frozenset({alert.switch})) & {*recent, *record.layout.unmirrored}
    )
