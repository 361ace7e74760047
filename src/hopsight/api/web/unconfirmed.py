"""The alerts that the console shows: the confirmed ones, and those that paged while the ledger was away. No I/O."""

from dataclasses import replace

from hopsight.ledger.alerts.state import Alert, AlertState


def with_unconfirmed(confirmed: AlertState, known: AlertState) -> tuple[AlertState, frozenset[str]]:
    """The alerts to show, and the switches whose last alert says more than the ledger has confirmed. `known` has the
    unconfirmed events too. An all-clear among those is left out, as it is for the pager."""
    newer = {}
    for switch, alert in known.last.items():
        read_to = confirmed.last[switch].last.seq if switch in confirmed.last else 0
        if alert.last.seq > read_to:
            claims = tuple(event for event in alert.events if event.state != "resolved")
            if claims and claims[-1].seq > read_to:
                newer[switch] = Alert(claims, alert.position)
    if not newer:
        return confirmed, frozenset()
    earlier = confirmed.earlier | {switch: known.earlier[switch] for switch in newer.keys() & known.earlier.keys()}
    shown = replace(confirmed, last=confirmed.last | newer, open=confirmed.open.union(newer), earlier=earlier)
    return shown, frozenset(newer)
