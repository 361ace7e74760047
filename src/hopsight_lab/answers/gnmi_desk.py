"""An api node with gNMI beside a simulation. Real messages pass from the lab's agents to the collector's own state."""

from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

import numpy as np
from pygnmi.spec.v080 import gnmi_pb2 as pb

from hopsight.base.gnmi_settings import Gnmi
from hopsight.base.records import AlertEvent
from hopsight.base.repairs import Verification
from hopsight.ledger.alerts.state import Alert
from hopsight.repair.gnmi import cables, report
from hopsight.repair.gnmi.power import PowerHolds, forwarding_s, maybe_off
from hopsight.repair.gnmi.protocol import Protocol
from hopsight.repair.gnmi.state import Switch, by_switch, dated, views_of
from hopsight.repair.gnmi.views import Port, Views
from hopsight.repair.members import Members
from hopsight.repair.verify_doubts import Doubts
from hopsight.repair.verify_schema import VerifyReport
from hopsight.repair.wiring import Place
from hopsight.status.coverage import Picture
from hopsight.topology.fabric import Fabric
from hopsight_lab.answers.desk import Desk
from hopsight_lab.gnmi.agents import Agents
from hopsight_lab.gnmi.troubles import Trouble
from hopsight_lab.network.port_model import Event
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO

SETTINGS = Gnmi(gnmic=["localhost:57400"], out_of_band=True)
HEAD_START_S, STEP_S = 15, 0.25  # the collector has run for so long by second 0


class SimulatedFeed:
    """A `views.Source` in virtual time."""

    def __init__(self, fabric: Fabric, now: float) -> None:
        self.now, self._protocol, self._agents = now, Protocol(SETTINGS), Agents(fabric, now)
        self.switches: dict[str, Switch] = {}

    def run_until(self, until: float, events: Sequence[Event] = (), troubles: Sequence[Trouble] = ()) -> None:
        while self.now < until:
            self.now = now = min(self.now + STEP_S, until)
            for leaf in self._agents.step(events, troubles, now):
                notification = leaf.notification(pb.JSON_IETF, True)
                switch = self.switches.setdefault(leaf.switch, Switch(self._protocol, SETTINGS.sample_s))
                switch.take_change(notification, now, now)

    def read(self, ports: Collection[Port], counted: bool = False, patience_s: float = 0.0) -> Views:
        for name, interfaces in by_switch(ports).items():
            if (switch := self.switches.get(name)) and switch.is_followed(self.now):
                if not switch.is_whole:
                    switch.take_status(self._once(self._protocol.status(name).subscribe), switch.spell)
                if counted:
                    found = self._once(self._protocol.counters(name, interfaces).subscribe)
                    switch.take_counters((each, dated(each, self.now, self.now)) for each in found)
        return views_of(self.switches, ports, self.now)

    def _once(self, asked: Any) -> list[Any]:
        paths, held = [each.path for each in asked.subscription], self._agents.held(asked.prefix.target)
        return [leaf.notification(asked.encoding, True) for leaf in held if any(map(leaf.matches, paths))]


class Page(NamedTuple):
    alert: Alert
    is_held: bool
    claim: AlertEvent  # with the causes that are left
    readings: list[str]


class GnmiDesk(Desk):
    """Run its `feed` up to each moment before the `look`."""

    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self.feed = SimulatedFeed(self.site.fabric, ZERO - HEAD_START_S)
        self.restart_api_node()

    def restart_api_node(self) -> None:
        self.feed.switches.clear()
        self._power, self._cables = PowerHolds(SETTINGS, self.feed.now), dict[str, cables.CableWatch]()

    def look(self, at: float, picture: Picture) -> None:
        super().look(at, picture)
        for each in self._running if at % 0.5 == 0 else ():
            self._cables.setdefault(each.id, cables.CableWatch(each, self._wiring, self._now)).look(self.feed)

    def pages(self, with_readings: bool) -> list[Page]:
        """What each switch's last alert would be to Alertmanager now."""
        alerts = [*self._dated.last.values()]
        now, power, wiring, found = self._now, self._power, self._wiring, []
        reviewed = [alert for alert in alerts if alert.state != "resolved" and maybe_off(alert.claim)]
        power.review(reviewed, wiring, self.feed.read(power.ports(reviewed, wiring)), now, now)
        for alert in alerts:
            is_held = power.holds(alert, forwarding_s(alert.claim, self._picture), now, now)
            verdict, readings = power.verdict(alert, now), []
            if with_readings and alert.state != "resolved":
                views = self.feed.read([port for some in report.ports_of(alert.claim, wiring) for port in some], True)
                readings = report.report_on(alert.claim, wiring, views, verdict).readings
            found.append(Page(alert, is_held, verdict.narrowed(alert.claim), readings))
        return found

    def _members(self, drained: list[Place]) -> Members:
        return cables.members_near(self.feed, self._wiring, drained)

    def _judged(self, due: Verification, tables: list[np.ndarray], doubts: Doubts) -> VerifyReport:
        if watch := self._cables.get(due.id):
            due, doubts = cables.judged_with(watch, due, doubts, self._picture)
        return super()._judged(due, tables, doubts)
