"""Stands in for an api node beside a simulation: the same answers from the same code, with no threads or etcd."""

from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any, cast

import numpy as np

from hopsight.base.repairs import Verification, Work
from hopsight.cluster.messages import LedgerClient
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.repairs.stretch import SWITCH
from hopsight.ledger.repairs.timeline import TimelineStore
from hopsight.plan.classes import class_names
from hopsight.prober.prober import Prober
from hopsight.repair import between, drains, happenings, verify_doubts
from hopsight.repair.absences import absences, mitigations
from hopsight.repair.drain_schema import DrainReport
from hopsight.repair.labels import Labels
from hopsight.repair.members import UNKNOWN, Members
from hopsight.repair.parts import Parts
from hopsight.repair.paths import Paths
from hopsight.repair.recorder import Recorder, Seen
from hopsight.repair.schema import BetweenReport
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_results import LAST_COUNTS_S
from hopsight.repair.verify_schema import VerifyReport, VerifyRequest
from hopsight.repair.verify_verdict import judge
from hopsight.repair.wiring import NotFound, Place, Wiring
from hopsight.status.coverage import Picture
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation
from hopsight_lab.sim.topologies import Tick


class Desk(Simulation):
    """A simulation that answers an operator's questions. Call `look` before each moment's questions. They raise
    NotFound for a part that has left the topology."""

    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self.reserved: list[Work] = []  # links; the ledger has the switches
        self._running: list[Verification] = []
        self._counts: dict[tuple[str, str], np.ndarray] = {}  # by verification and sender
        self._alerts, self._labels = AlertState(), Labels(Wiring(self.site.fabric), {})
        self._dated = AlertState()  # the same, with each event dated by when it was written
        store = cast(TimelineStore, SimpleNamespace(stretches=lambda *_: []))
        self._recorder, self._timeline = Recorder(store), Recorder(store)

    def look(self, at: float, picture: Picture) -> None:
        self._now, self._picture = ZERO + at, picture
        news = self.ledger.alerts[self._alerts.cursor :]
        self._alerts = self._alerts.followed_by([event for _, event in news])
        self._dated = self._dated.followed_by([event.model_copy(update={"at": at}) for at, event in news])
        if self._labels.wiring.fabric is not picture.fabric:
            self._labels = Labels(Wiring(picture.fabric), {})
        self._wiring = self._labels.wiring
        self._recorder.note(picture, self._wiring, AlertState(), self._besides_alerts, self._now)

    @property
    def works(self) -> list[Work]:
        return self.reserved + [Work(**dict(work)) for work in self.ledger.works]

    def drain(self, parts: list[str], asked_at: float) -> DrainReport | None:
        """A drain check's report; None while it waits for evidence."""
        known, places = Parts(self._picture, self._wiring, self._alerts), self._wiring.named(parts)
        given = self._labels, known, absences(known, self.works), places, 0.5
        check = partial(drains.check_drain, *given, members=self._members(places), works=self.works)
        return drains.settled(check, ZERO + asked_at, self._now)

    def reserve(self, links: list[str]) -> None:
        self.reserved += [Work(**place._asdict(), by="lab", at=self._now) for place in self._wiring.named(links)]

    def between(self, terms: list[str]) -> BetweenReport:
        if not len((chosen := self._labels.select(terms)).hosts):
            raise NotFound(terms)
        others = self._besides_alerts(self._now)
        return between.at_present(
            self._labels, chosen, self._picture, self._alerts, others, self._now, self.site.probing.has_lossless
        )

    def between_from(self, terms: list[str], since: float, until: float) -> BetweenReport:
        """The answer for a past span."""
        if not len((chosen := self._labels.select(terms)).hosts):
            raise NotFound(terms)
        wiring, span = self._wiring, (ZERO + since, ZERO + until)
        paths, seen = (
            Paths(wiring, chosen.hosts, chosen.uppers, chosen.unprobed),
            Seen(np.zeros(len(wiring.fabric), SWITCH)),
        )
        seen.add(self._timeline.stretches(wiring, *span, self._now), paths.is_crossed, *span, paths.meets)
        return between.answer(self._labels, chosen, paths, seen, span, False, self.site.probing.has_lossless)

    def note_timeline(self) -> None:
        """Call it after each `look`, if there are to be questions about the past."""
        self._timeline.note(self._picture, self._wiring, self._dated, self._besides_alerts, self._now)

    def mitigated(self) -> dict[str, str | None]:
        """Why each open alert is mitigated, or None."""
        return dict.fromkeys(sorted(self._alerts.open)) | mitigations(self._picture, self._wiring, self._alerts)

    def verify(self, part: str) -> None:
        asked = VerifyRequest(part=part, by="lab", seconds=10, under=0.005)
        if not self._picture.blind:
            self._running.append(
                plan(asked, self._wiring, self._alerts, self.site.promise, self.site.probing, self._now)
            )

    def results(self) -> list[VerifyReport]:
        """The reports of the verifications that have just ended."""
        results, wiring, now = [], self._wiring, self._now
        for due in [each for each in self._running if now > each.at + each.seconds + LAST_COUNTS_S]:
            seen, stretches = (
                Seen(np.zeros(len(wiring.fabric), SWITCH)),
                self._recorder.stretches(wiring, due.at, now, now),
            )
            seen.add(stretches, np.zeros(0, int), due.at, now, verify_doubts.matters)
            doubts = verify_doubts.doubts_about(due, wiring, seen, self._picture, self._alerts, now)
            tables = [table for (name, _), table in self._counts.items() if name == due.id]
            results.append(self._judged(due, tables, doubts))
            self._running.remove(due)
        return results

    def ask(self, method: str, *args: Any, then: Callable[[Any], None], by: float = np.inf) -> None:
        """The ledger's part in the probers' errands."""
        if method == "exchange_verifications":
            sender, counts = args
            self._counts |= {(name, sender): table for name, table in counts.items()}
        then([*self._running])

    def _members(self, drained: list[Place]) -> Members:
        """A subclass may have the switches' own state."""
        return UNKNOWN

    def _judged(self, due: Verification, tables: list[np.ndarray], doubts: verify_doubts.Doubts) -> VerifyReport:
        return judge(due, tables, class_names(self.site.probing, self.site.fabric), doubts)

    def _besides_alerts(self, since: float) -> Any:
        return happenings.of_picture(self._picture, self.works, since, self._now)

    def _length_s(self) -> float:
        return self.scenario.duration

    def _tick_of(self, prober: Prober, name: str, ledger_client: LedgerClient | None) -> Tick:
        return super()._tick_of(prober, name, self)
