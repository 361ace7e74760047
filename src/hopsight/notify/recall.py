"""Reads back the ended alerts that Alertmanager may not have had, though this node no longer has them in memory."""

from collections.abc import Mapping
from dataclasses import replace

from hopsight.ledger.alerts.reader import AlertReader
from hopsight.ledger.alerts.state import AlertState


class Recall:
    """The alerts read back for one thread, in one generation of the ledger. `paged` is each switch's `seq` up to which
    nothing is owed."""

    def __init__(self, reader: AlertReader) -> None:
        self._reader = reader
        self._read_to: dict[str, int] = {}  # for each switch, a `seq`
        self._found: dict[str, AlertState] = {}

    def lacks(self, alerts: AlertState, switch: str, paged: Mapping[str, int], last_seq: int = 0) -> bool:
        """Whether the switch has unread events before those in `alerts`; or up to `last_seq`, if it has none there."""
        known = alerts.alerts_of(switch)
        unknown_to = known[-1].fired.seq - 1 if known else last_seq
        return unknown_to > max(paged.get(switch, 0), self._read_to.get(switch, 0))

    def read(self, alerts: AlertState, last_seqs: Mapping[str, int], paged: Mapping[str, int]) -> None:
        """Reads back those switches' ended alerts. Raises LedgerUnavailable."""
        for switch, own in self._reader.alerts_since(alerts, {name: paged.get(name, 0) for name in last_seqs}):
            if own.last:
                self._read_to[switch], self._found[switch] = own.last[switch].last.seq, own
            elif own.lacking:  # otherwise its first event is newer than `alerts`
                self._read_to[switch] = last_seqs[switch]

    def forget_unowed(self, paged: Mapping[str, int]) -> None:
        self._found = {switch: own for switch, own in self._found.items() if _is_owed(own, switch, paged)}

    def added_to(self, alerts: AlertState) -> AlertState:
        """The state with the ended alerts that have been read, and not forgotten again."""
        if not self._found:
            return alerts
        last, earlier, claimed, fired = dict(alerts.last), dict(alerts.earlier), dict[str, int](), dict[str, int]()
        for switch, own in self._found.items():
            ended = (alert for alert in own.alerts_of(switch) if alert.state == "resolved")
            if both := {alert.fired.seq: alert for alert in (*ended, *alerts.alerts_of(switch))}:
                *earlier[switch], last[switch] = (both[seq] for seq in sorted(both))
                claimed[switch], fired[switch] = own.claimed[switch], own.fired[switch]
        return replace(alerts, last=last, earlier=earlier, claimed=claimed | alerts.claimed, fired=fired | alerts.fired)


def _is_owed(own: AlertState, switch: str, paged: Mapping[str, int]) -> bool:
    critical = (alert for alert in own.alerts_of(switch) if alert.claim.severity == "critical")
    return any(alert.state == "resolved" and alert.raised.seq > paged.get(switch, 0) for alert in critical)
