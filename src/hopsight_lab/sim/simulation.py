"""One scenario in virtual time. It leaves the same Record as a drill, so the drill's checks can judge it."""

import math
from collections.abc import Callable
from functools import partial
from random import Random

import numpy as np

from hopsight.analyzer.analyzer import Analyzer
from hopsight.base.config import Promise, localizer_name
from hopsight.base.records import Maintenance, Seal
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, LedgerClient
from hopsight.cluster.node import keep_freed_memory
from hopsight.cluster.versions import Versions
from hopsight.ledger.repairs.happening import Happening
from hopsight.localizer.node import LocalizerNode
from hopsight.plan.site import Site
from hopsight.prober.errands import Errands
from hopsight.prober.prober import Prober
from hopsight.prober.rows import SLICE_S
from hopsight.repair.pauses import PAUSE
from hopsight.status import coverage as console
from hopsight.status.mixed_views import MixedViews
from hopsight.status.restricted import Restricted
from hopsight.topology.load import build_fabric
from hopsight_lab.checks.coverage import READ_AFTER_END_S
from hopsight_lab.drill.runner import length_s
from hopsight_lab.network.churn import Edit, edited, steps_of
from hopsight_lab.network.clos import topology_as_told, topology_of
from hopsight_lab.network.model import Network
from hopsight_lab.record.layout import Layout
from hopsight_lab.record.record import NULL, Alert, Episode, Reading, Record, Run, Wire
from hopsight_lab.scenario.conditions import PlannedWork, ProbingRule
from hopsight_lab.scenario.schema import ProcessFailure, Scenario
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.delays import DelayReader
from hopsight_lab.sim.failures import Failures
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import Letters, SimulatedLedgerClient, SimulatedNode
from hopsight_lab.sim.on_call import OnCall, changes_for
from hopsight_lab.sim.outcomes import outcomes_of
from hopsight_lab.sim.ports import Ports, SimulatedWire
from hopsight_lab.sim.topologies import Tick, Topologies

BOOT, WARM_UP_S = 1000.0, 3.0  # a monotonic clock does not start at 0 either
ZERO = BOOT + WARM_UP_S
DRAINS_PER_S = 8  # a dead switch can fill the recorder in less than a second
SAMPLE = 7  # of the probes that no switch harmed the record keeps one in so many, unless there are few in all


class Simulation:
    def __init__(self, scenario: Scenario) -> None:
        keep_freed_memory()
        self.scenario = scenario = scenario.model_copy(deep=True)
        scenario.record.sample = max(scenario.record.sample, 1 if scenario.probe_budget else SAMPLE)
        fabric, secret = build_fabric(topology_of(scenario)), f"seed {scenario.seed}".encode()
        told = build_fabric(topology_as_told(scenario)) if scenario.topology_mistakes else fabric
        site_of = partial(Site.of, promise=Promise(), probing=scenario.system_probing, secret=secret)
        self.site = site_of(told)  # as it is at the start
        self._agenda, self._random = Agenda(BOOT), Random(scenario.seed)
        self._topologies = Topologies(self._agenda, self.site, site_of)
        self._network, self._wired = Network(scenario, fabric, origin=BOOT), fabric.names
        self.seals: list[tuple[float, Seal]] = []  # each with its time from second 0
        self.ledger = MemoryLedger(self._agenda, lambda at, seal: self.seals.append((at - ZERO, seal)))
        self.ledger.read_applied = self._topologies.applied
        self.noticed: set[tuple[str, str]] = set()  # the kind and switch of each notice so far
        self._delay_reader = DelayReader(self.site, self.ledger) if scenario.lossless else None
        self.delays: list[Happening] = []  # with a lossless class: the pauses, and all else that is slow, just now
        self._has_failures = any(isinstance(event, ProcessFailure) for event in scenario.events)
        self._failures = Failures(self._agenda, scenario.cluster, scenario.seed, self._start)
        self._ports = Ports(self._agenda, self._network, self._failures.links.is_open)
        self.localizers: dict[str, LocalizerNode] = {}  # the last of each name, running or not
        for machine in (*self._network.probers, *self._network.analyzers):
            self._start(machine)
        self._on_call = OnCall(self._agenda, self.ledger, self._failures.quorum)
        if self._has_failures:
            self._on_call.look()
            self._failures.steer_copies(self._network, self._ports.take_in)
        self._plan_events()

    def _start(self, name: str) -> None:
        """The processes of one machine, with nothing in memory."""
        agenda, site, ports, failures = self._agenda, self._topologies.latest, self._ports, self._failures

        def process(role: str, name: str = name) -> SimulatedNode:
            node = SimulatedNode(agenda, failures.roster, role, name, failures.links)
            if self._has_failures:
                SimulatedLedgerClient(agenda, self.ledger, node, failures.links.random, failures.quorum).keep_in_touch()
            return node

        def ledger_client(node: SimulatedNode) -> SimulatedLedgerClient:
            return SimulatedLedgerClient(agenda, self.ledger, node, self._random, failures.quorum)

        def with_clock(tick: Callable[[Letters, float], float]) -> Callable[[Letters], float]:
            return lambda received: tick(received, agenda.now)

        def serve(node: SimulatedNode, versions: Versions, tick: Tick) -> None:
            node.serve(self._topologies.taking_in(node, versions, tick) if self.scenario.topology_churn else tick)

        ports.open(name)
        versions = self._topologies.at_start()
        if name in self._network.probers:
            node, number = process(PROBER), self._network.probers.index(name)
            prober = Prober(site, number, SimulatedWire(ports, name), node, ledger_client(node), versions=versions)
            client = ledger_client(node) if self.scenario.lossless else None
            serve(node, versions, self._tick_of(prober, name, client))
        else:
            node = process(ANALYZER)
            analyzer = Analyzer(site, partial(ports.receive, name), node, ledger_client(node), versions=versions)
            serve(node, versions, with_clock(analyzer.tick))
            for number in range(self.scenario.localizers_each):
                node, versions = process(LOCALIZER, localizer_name(name, number)), self._topologies.at_start()
                cells = LocalizerNode(site, node, ledger_client(node), ledger_client(node), versions=versions)
                self.localizers[node.name] = cells
                serve(node, versions, with_clock(cells.tick))

    def _tick_of(self, prober: Prober, name: str, ledger_client: LedgerClient | None) -> Tick:
        """With a client of the ledger, it runs its errands too."""
        if not ledger_client:
            return prober.tick
        errands = Errands(name, ledger_client)

        def tick(received: Letters) -> float:
            due_at = prober.tick(received)
            errands.tick(prober, self._agenda.now)
            return due_at

        return tick

    def change_topology(self, at: float, *edits: Edit) -> None:
        """Gives the system's topology these edits, and no others, from second `at`. The scenario needs a
        `topology_churn`."""
        told = topology_as_told(self.scenario)
        self._agenda.at(ZERO + at, lambda: self._topologies.apply(build_fabric(edited(told, edits))))

    def _plan_events(self) -> None:
        network, duration = self._network, self.scenario.duration
        for index, event in enumerate(self.scenario.events):
            if isinstance(event, ProcessFailure):
                for start, end in event.spells(duration):
                    self._agenda.at(ZERO + start, partial(self._failures.begin, index, event))
                    self._agenda.at(ZERO + end, partial(self._failures.end, index, event))
                continue
            if isinstance(event, ProbingRule):
                for change in changes_for(event, ZERO + event.at, ZERO + event.ends_at(duration)):
                    self._agenda.at(change.at, partial(self.ledger.change_controls, change))
                continue
            if isinstance(event, PlannedWork):
                work = Maintenance(switch=event.switch, by="drill", at=ZERO + event.at)
                self._agenda.at(ZERO + event.at, partial(self.ledger.works.append, work))
                self._agenda.at(ZERO + event.ends_at(duration), partial(self.ledger.works.remove, work))
            for moment in (event.at, event.ends_at(duration)):
                self._agenda.at(ZERO + moment, self._ports.catch_up)
            self._agenda.at(ZERO + event.at, partial(network.events.begin, index, event, ZERO + event.at))
            self._agenda.at(ZERO + event.ends_at(duration), partial(network.events.end, index))
        for step in steps_of(self.scenario):
            self.change_topology(step.at, *step.edits)
        network.recorder.start(ZERO)
        network.recorder.stop(ZERO + duration + SLICE_S)  # the last faults meet the whole slice that is being sent

    def run(
        self,
        watch: Callable[[float, console.Picture], None] = lambda at, picture: None,
        until: float = math.inf,
        is_over: Callable[[], bool] = lambda: False,
    ) -> Record:
        """`watch` is shown what the API would answer, several times a second. The run is cut short at second `until`,
        or at the first whole second at which `is_over`. Up to then it is the same as the whole run."""
        truth, readings, view, restricted = [], [], console.Reading(), None
        fabric, mixed = self.site.fabric, MixedViews(self._topologies.fabric, self._topologies.applied)
        for second in range(-1, math.ceil(min(self._length_s(), until)) + 1):
            for now in np.linspace(ZERO + second - 1, ZERO + second, DRAINS_PER_S + 1)[1:].tolist():
                self._agenda.run_until(now)
                truth.append(self._network.recorder.drain())
                found, fabric = mixed.in_one(self.ledger.read_coverage()[0], fabric)
                view = view.followed_by(found, now, fabric)
                alerting = [name for name, event in self.ledger.latest_alerts().items() if event.state != "resolved"]
                restricted = Restricted.following(restricted, fabric, self.ledger.read_controls(), now)
                picture = console.Picture(fabric, view, alerting, now, restricted=restricted)
                if self._delay_reader:
                    self.delays = self._delay_reader.happenings(picture, now)
                watch(now - ZERO, picture)
            report = picture.report()
            notices = frozenset((notice.kind, notice.switch) for notice in report.notices)
            self.noticed |= notices
            faulty, unobserved, partly = map(frozenset, (report.faulty, report.unobserved, report.partial))
            caveats = (*report.untested, *(notice.text for notice in report.notices))
            unlisted = frozenset(self._wired).difference(fabric.names)
            pauses = tuple(happening.text for happening in self.delays if happening.kind == PAUSE)
            readings.append(
                Reading(second, faulty, unobserved, partly, notices, caveats, unlisted=unlisted, pauses=pauses)
            )
            if is_over():
                break
        return self._record(np.concatenate(truth), readings)

    def _length_s(self) -> float:
        return length_s(self.scenario) if self._has_failures else self.scenario.duration + READ_AFTER_END_S

    def _record(self, truth: np.ndarray, readings: list[Reading]) -> Record:
        scenario, network, layout = self.scenario, self._network, Layout(self.scenario.fabric)
        truth = truth[np.argsort(truth["probe_id"])]
        wire = Wire(**{name: truth[name].copy() for name in Wire.__annotations__})
        wire.sent_at -= ZERO
        wire.switch = np.array([*(layout.number[name] for name in self._wired), NULL])[wire.switch]
        events, struck = network.events, self._failures.struck
        episodes = [
            Episode(
                index=index,
                spec=event,
                start=event.at,
                end=event.ends_at(scenario.duration),
                switches=layout.place_of(event),
                on_host_port=layout.is_on_host_port(event),
                matched=events.matched(index),
                nodes=struck.get(index, ()),
                overtaken=events.overtaken(index),
            )
            for index, event in enumerate(scenario.events)
        ]
        alerts = [Alert.of(event, at - ZERO) for at, event in self.ledger.alerts]
        run = Run(
            started_at=0,
            ended_at=scenario.duration,
            nics=len(self.site.fabric.nic_address),
            probes_sent=network.recorder.total("recorded_probes"),
            copies_sent=network.recorder.total("recorded_copies"),
            copies_received=0,
            cpu_seconds={},
            peak_rss_mb={},
        )
        outcomes = outcomes_of(self.seals, scenario.record.sample)
        record = Record(
            scenario, layout, run, episodes, wire, outcomes, outcomes, alerts, alerts, self._on_call.acks, readings
        )
        if readings[-1].seen_at < scenario.duration + READ_AFTER_END_S:
            record.cut_at = readings[-1].seen_at
        return record
