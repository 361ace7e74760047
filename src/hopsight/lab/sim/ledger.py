"""A ledger in memory, with the calls that probers, analyzers and localizers make of the real one."""

from collections.abc import Callable

from hopsight.lab.sim.agenda import Agenda
from hopsight.ledger.remembered import Memory
from hopsight.records import AlertEvent, Coverage, Intent, Maintenance, OpenBatch, Publication, Seal, epoch_of


class MemoryLedger:
    """Seals are handed to `sealed` and not kept."""

    def __init__(self, agenda: Agenda, sealed: Callable[[float, Seal], None]) -> None:
        self._agenda, self._sealed = agenda, sealed
        self.works: list[Maintenance] = []  # under way
        self.last_epoch = 0
        self._epochs: dict[str, tuple[int, int]] = {}  # each prober's, and the one that it used up
        self._fences: dict[int, int] = {}  # for each epoch that stands, its last batch
        self._open: dict[int, Intent] = {}
        self._latest: dict[str, AlertEvent] = {}
        self.alerts: list[tuple[float, AlertEvent]] = []  # each with the moment at which it became durable
        self._newest = Publication(0, None)  # only views count as revisions
        self._memory = b""

    def new_epoch(self, prober: str, used_up: int = 0) -> int:
        for previous in self._epochs.get(prober, ()):
            if previous != used_up:
                self._fences.pop(previous, None)
        self.last_epoch += 1
        self._epochs[prober], self._fences[self.last_epoch] = (self.last_epoch, used_up), 0
        return self.last_epoch

    def commit_intent(self, intent: Intent) -> bool:
        if not self.is_fenced(epoch := epoch_of(intent.batch)) and self._fences[epoch] < intent.batch:
            self._fences[epoch], self._open[intent.batch] = intent.batch, intent
        return self._open.get(intent.batch) == intent

    def is_fenced(self, epoch: int) -> bool:
        return epoch not in self._fences

    def open_batches(self) -> list[OpenBatch]:
        return [OpenBatch(batch, abandoned=self.is_fenced(epoch_of(batch))) for batch in self._open]

    def read_intent(self, batch: int) -> Intent | None:
        return self._open.get(batch)

    def seal(self, seal: Seal) -> bool:
        if first := self._open.pop(seal.intent.batch, None) is not None:
            self._sealed(self._agenda.now, seal)
        return first

    def append_alert(self, event: AlertEvent, generation: int | None = None, is_rise: bool = False) -> bool:
        last, theirs, is_new = (
            self._latest.get(event.switch),
            self._latest.get(event.peer or ""),
            event.state == "firing",
        )
        is_barred = (is_new or is_rise) and any(work.switch in (event.switch, event.peer) for work in self.works)
        if event != last and (is_barred or (is_new and theirs and theirs.names_link_of(event))):
            return False
        if follows := event.seq == (last.seq if last else 0) + 1:
            self._latest[event.switch] = event
            self.alerts.append((self._agenda.now, event))
        return follows or event == last

    def latest_alerts(self) -> dict[str, AlertEvent]:
        return dict(self._latest)

    def maintenance(self) -> list[Maintenance]:
        return list(self.works)

    def members(self) -> dict[str, str]:
        return {}

    def publish_coverage(self, view: Coverage) -> Publication:
        if view.after_revision < self._newest.revision:
            return self._newest
        self._newest = Publication(self._newest.revision + 1, view)
        self._memory = view.memory or self._memory
        return Publication(self._newest.revision, None)

    def read_memories(self) -> list[Memory]:
        """Only a loss of writes leaves a record without a view."""
        memory = self._memory and Memory.decode(self._memory, is_outdated=self._newest.view is None)
        return [memory] if memory else []

    def read_coverage(self) -> tuple[Publication, int]:
        return self._newest, len(self.alerts)
