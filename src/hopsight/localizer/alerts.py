"""This localizer's copy of each switch's last alert event, and its appends, which are compare-and-set."""

from collections.abc import Callable
from functools import partial

from hopsight.messages import Clerk
from hopsight.records import AlertEvent, Maintenance

REFRESH_S = 1.5


class AlertBook:
    def __init__(self, clerk: Clerk, changed: Callable[[AlertEvent], None]) -> None:
        self._clerk, self._changed = clerk, changed
        self.latest: dict[str, AlertEvent] = {}
        self.wanted: dict[str, AlertEvent] = {}  # events not yet known to be in the ledger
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
            self.latest[event.switch] = event
            self.silenced.discard(event.switch)
            self._changed(event)

    def _write(self) -> None:
        for switch in sorted(self.wanted.keys() - self._writing) if self._loaded else ():
            if self.is_open(switch) == (self.wanted[switch].state == "firing"):
                del self.wanted[switch]
                continue
            if switch in self.in_maintenance and not self.is_open(switch):
                del self.wanted[switch]
                self.silenced.add(switch)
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
