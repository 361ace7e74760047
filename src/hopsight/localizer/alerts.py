"""This localizer's copy of each switch's last alert event, and its appends, which are compare-and-set."""

from collections.abc import Callable
from functools import partial

from hopsight.messages import Clerk
from hopsight.records import AlertEvent, Maintenance

REFRESH_S = 1.5
GRAVE_SHARE = 0.03  # a black hole is no worse than such loss, and loss of nearly everything may be measured this low


def is_news(firing: AlertEvent, said: AlertEvent) -> bool:
    """Whether it is worth firing again on a switch whose alert is open, and perhaps acknowledged. Only if it cannot be
    the same fault seen another way: it is of another kind, or away from the link or the chip that was named.
    Or if it is surely of one link, and so may be the fault of a neighbour that has not been named."""
    harmed = 1.0 if said.kind == "blackhole" else said.loss.high if said.loss else 0.0
    worse = firing.kind == "down" or (firing.kind == "blackhole" and harmed < GRAVE_SHARE)
    other_chip = None not in (firing.chip, said.chip) and firing.chip != said.chip
    beside = (probe.path[max(0, probe.last_point // 2 - 1) : probe.last_point // 2 + 3] for probe in firing.evidence)
    link_only = said.peer not in (None, firing.peer) and not said.maybe_wider
    off_link = link_only and any(not {said.peer, None} & {*near} for near in beside)
    corrupts = firing.kind == "corruption" != said.kind  # not the other way round: a spoilt checksum looks like loss
    on_the_wire = all(firing.peer in (probe.last_seen, probe.next) for probe in firing.evidence)
    is_narrow = not firing.maybe_wider or firing.chip not in (None, said.chip)  # the link, or at most its chip
    is_new_link = firing.peer not in (None, said.peer) and is_narrow and on_the_wire
    new_suspect = is_new_link and (said.peer is None or said.maybe_wider)
    return new_suspect or (said.kind != "down" and (worse or other_chip or off_link or corrupts))


class AlertBook:
    def __init__(self, clerk: Clerk, changed: Callable[[AlertEvent], None]) -> None:
        self._clerk, self._changed = clerk, changed
        self.latest: dict[str, AlertEvent] = {}
        self.wanted: dict[str, AlertEvent] = {}  # events not yet known to be in the ledger
        self._said: dict[str, list[AlertEvent]] = {}  # for each switch, its events since it last resolved
        self.in_maintenance: set[str] = set()
        self.silenced: set[str] = set()  # at fault, but with no alert because of maintenance
        self._writing: set[str] = set()
        self._refresh_at, self._loaded = 0.0, False

    def is_open(self, switch: str) -> bool:
        return switch in self.latest and self.latest[switch].state != "resolved"

    def append(self, event: AlertEvent) -> None:
        """Its `seq` is filled in. It is dropped if another localizer makes the same change first."""
        self.wanted[event.switch] = event
        self._write()

    def _is_due(self, event: AlertEvent) -> bool:
        if event.state == "firing":
            return all(is_news(event, said) for said in self._said.get(event.switch, ()))
        return self.is_open(event.switch)

    def tick(self, now: float) -> None:
        if now >= self._refresh_at:
            self._refresh_at = float("inf")
            self._clerk.ask("maintenance", then=self._note_maintenance)
            self._clerk.ask("latest_alerts", then=partial(self._refreshed, now))

    def _note_maintenance(self, works: list[Maintenance] | Exception) -> None:
        if not isinstance(works, Exception):
            self.in_maintenance = {work.switch for work in works}

    def _refreshed(self, asked_at: float, latest: dict[str, AlertEvent] | Exception) -> None:
        self._refresh_at = asked_at + REFRESH_S
        if not isinstance(latest, Exception):
            self._loaded = True
            for event in latest.values():
                self._learn(event)
            self._write()

    def _learn(self, event: AlertEvent) -> None:
        if event.switch not in self.latest or event.seq > self.latest[event.switch].seq:
            earlier = self._said.pop(event.switch, [])
            if event.state != "resolved":
                self._said[event.switch] = [*earlier, event]
            self.latest[event.switch] = event
            self.silenced.discard(event.switch)
            self._changed(event)

    def _write(self) -> None:
        for switch in sorted(self.wanted.keys() - self._writing) if self._loaded else ():
            if not self._is_due(self.wanted[switch]):
                del self.wanted[switch]
                continue
            if switch in self.in_maintenance and self.wanted[switch].state == "firing":
                del self.wanted[switch]
                self.silenced |= set() if self.is_open(switch) else {switch}
                continue
            seq = self.latest[switch].seq + 1 if switch in self.latest else 1
            event = self.wanted[switch].model_copy(update={"seq": seq})
            self._writing.add(switch)
            self._clerk.ask("append_alert", event, then=partial(self._written, event))

    def _written(self, event: AlertEvent, won: bool | Exception) -> None:
        self._writing.discard(event.switch)
        if won is True:
            self.wanted.pop(event.switch, None)
            self._learn(event)
        elif self._refresh_at < float("inf"):
            self._refresh_at = 0.0
