"""A ledger in memory, with the calls that probers, analyzers and localizers make of the real one."""

from collections import Counter
from collections.abc import Callable

from hopsight.base.controls import Applied, Change, Controls
from hopsight.base.records import (
    AlertEvent,
    Coverage,
    Fenced,
    Intent,
    Maintenance,
    OpenBatch,
    Owner,
    Publication,
    Seal,
    epoch_of,
)
from hopsight.base.repairs import DelayReport, Verification
from hopsight.ledger import admission
from hopsight.ledger.remembered import Memory
from hopsight.ledger.repairs import delays
from hopsight_lab.sim.agenda import Agenda


class MemoryLedger:
    """Seals are handed to `sealed` and not kept."""

    def __init__(self, agenda: Agenda, sealed: Callable[[float, Seal], None]) -> None:
        self._agenda, self._sealed = agenda, sealed
        self.works: list[Maintenance] = []  # under way
        self.read_applied: Callable[[], Applied | None] = lambda: None
        self.last_epoch, self._controls = 0, Controls()
        self._epochs: dict[str, tuple[int, int]] = {}  # each prober's, and the one that it used up
        self._fences: dict[int, int] = {}  # for each epoch that stands, its last batch
        self._open: dict[int, Intent] = {}
        self._latest: dict[str, AlertEvent] = {}
        self.alerts: list[tuple[float, AlertEvent]] = []  # each with the moment at which it became durable
        self._newest = Publication(0, None)  # only views count as revisions
        self._others: dict[int, Coverage] = {}  # the views of the cells after the first
        self._revisions: Counter[int] = Counter()  # of each cell's view
        self._memories: dict[int, bytes] = {}  # by cell
        self._owners: dict[int, Owner] = {}
        self.delays: dict[str, tuple[int, bytes]] = {}  # as `delays.read` gives them

    def new_epoch(self, prober: str, used_up: int = 0) -> int:
        for previous in self._epochs.get(prober, ()):
            if previous != used_up:
                self._fences.pop(previous, None)
        self.last_epoch += 1
        self._epochs[prober], self._fences[self.last_epoch] = (self.last_epoch, used_up), 0
        return self.last_epoch

    def read_controls(self) -> Controls:
        return self._controls

    def change_controls(self, change: Change) -> None:
        changes = self._controls.changes + 1
        self._controls = self._controls.after(change).model_copy(update={"changes": changes, "stamp": str(changes)})

    def commit_intent(self, intent: Intent, stamp: str = "", *later: Intent) -> bool | Controls:
        if stamp != self._controls.stamp and self._open.get(intent.batch) != intent:
            return self._controls
        if not self.is_fenced(epoch := epoch_of(intent.batch)) and self._fences[epoch] < intent.batch:
            self._fences[epoch] = (intent, *later)[-1].batch
            self._open |= {each.batch: each for each in (intent, *later)}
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

    def append_alert(
        self, event: AlertEvent, generation: int | None = None, is_rise: bool = False, owner: Owner | None = None
    ) -> bool | Fenced:
        if term := self._later_term(owner):
            return Fenced(term)
        last, theirs = self._latest.get(event.switch), self._latest.get(event.peer or "")
        if event != last and admission.is_barred(event, is_rise, {work.switch for work in self.works}, theirs):
            return False
        if follows := event.seq == (last.seq if last else 0) + 1:
            self._latest[event.switch] = event
            self._owners |= {owner.cell: owner} if owner else {}
            self.alerts.append((self._agenda.now, event))
        return follows or event == last

    def latest_alerts(self) -> dict[str, AlertEvent]:
        return dict(self._latest)

    def maintenance(self) -> list[Maintenance]:
        return list(self.works)

    def members(self) -> dict[str, str]:
        return {}

    def publish_delays(self, prober: str, report: DelayReport) -> None:
        revision = 1 + max((revision for revision, _ in self.delays.values()), default=0)
        self.delays[prober] = revision, delays.encode(report)

    def is_short_of_room(self) -> bool:
        return False

    def exchange_verifications(self, sender: str, counts: object) -> list[Verification]:
        return []

    def _later_term(self, owner: Owner | None) -> int:
        """The term of the cell's owner, if that is not this one; or 0."""
        latest = owner and max(owner, self._owners.get(owner.cell, owner))
        return latest.term if latest and latest != owner else 0

    def _view_of(self, cell: int) -> Coverage | None:
        return self._others.get(cell) if cell else self._newest.view

    def publish_coverage(self, view: Coverage, owner: Owner | None = None) -> Publication:
        cell, term, revision = owner.cell if owner else 0, self._later_term(owner), self._newest.revision + 1
        if term or view.after_revision < self._revisions[cell]:
            return Publication(self._newest.revision, self._view_of(cell), term)
        self._newest, self._revisions[cell] = Publication(revision, self._newest.view if cell else view), revision
        self._others |= {cell: view} if cell else {}
        self._owners |= {cell: owner} if owner else {}
        self._memories[cell] = view.memory or self._memories.get(cell, b"")
        return Publication(revision, None)

    def read_memories(self) -> list[Memory]:
        """The cells' records. Only a loss of writes leaves one without a view."""
        records = ((record, self._view_of(cell) is None) for cell, record in self._memories.items() if record)
        return [memory for record, is_outdated in records if (memory := Memory.decode(record, is_outdated))]

    def read_coverage(self) -> tuple[Publication, int]:
        return self._newest._replace(others=dict(self._others)), len(self.alerts)
