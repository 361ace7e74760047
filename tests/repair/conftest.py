"""A fabric whose view, alerts and labels the test sets. No process runs."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from hopsight.base.records import AlertEvent, Coverage, Loss, Notice, Reason, Suspect
from hopsight.base.repairs import Label
from hopsight.ledger import topologies
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair.labels import Labels
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import Picture, Reading
from hopsight.topology.load import build_fabric
from hopsight_lab.answers.traffic import with_traffic
from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from tests.api.conftest import client, desk, running_desk, until

SHAPE = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 3}

__all__ = ["client", "desk", "running_desk", "until"]

TOPOLOGIES = Path(__file__).parents[2] / "drills" / "topologies"


class Scene:
    def __init__(self, file: str = "", **shape: int) -> None:
        fields = {"duration": 1, "fabric": SHAPE | shape}
        self.fabric = build_fabric(
            topology_of(on_topology(TOPOLOGIES / file) if file else Scenario.model_validate(fields))
        )
        if file and (stored := Path(file).with_suffix(".stored")).exists():  # as an earlier release built it
            self.fabric = topologies.decode(stored.read_bytes())
        self.wiring, self.alerts, self.age_s = Wiring(self.fabric), AlertState(), 0
        self.notices: list[Notice] = []
        self.reasons: dict[str, Reason] = {}
        self.ages_s: dict[
            str, float
        ] = {}  # of the last traffic on a link or a port; by default 0, unless it has a notice
        self.suspects: list[Suspect] = []
        self.in_maintenance: list[str] = []
        self.unmeasured: list[str] = []  # the switches whose hosts' ports have no bound
        self.labelled: dict[str, list[str]] = {}

    def alert(self, switch: str, state: str = "firing", at: float = 0, **fields: object) -> AlertEvent:
        seq = self.alerts.last[switch].last.seq + 1 if switch in self.alerts.last else 1
        head = {
            "switch": switch,
            "seq": seq,
            "state": state,
            "at": at,
            "kind": "loss",
            "loss": Loss.measured(20, 10_000),
        }
        self.alerts = self.alerts.followed_by([event := AlertEvent.model_validate(head | fields)])
        return event

    def notice(self, kind: str, switch: str, peer: str | None = None, host: str = "") -> None:
        nics = [n for n in self.wiring.nics_under(self.fabric.number[switch]) if self.fabric.nic_host[n] == host]
        ports = {".".join(map(str, int(self.fabric.nic_address[nic]).to_bytes(4))): host for nic in nics}
        self.notices.append(Notice(kind=kind, switch=switch, peer=peer, text=kind, ports=ports))

    @property
    def picture(self) -> Picture:
        reasons = np.array([self.reasons.get(name, Reason.watched) for name in self.fabric.names], np.uint8)
        floors = np.full(len(self.fabric), 0.0005, np.float32)
        shown = np.where(np.isin(self.fabric.names, [*self.alerts.open]), Reason.alert_open, reasons).astype(np.uint8)
        shown[np.isin(self.fabric.names, self.in_maintenance) & (shown != Reason.alert_open)] = Reason.maintenance
        port_floors = np.where(np.isin(self.fabric.names, self.unmeasured), np.float32(1), 8 * floors)
        view = Coverage(
            shown, floors, [*self.notices], port_floors=port_floors, own_reasons=reasons, suspects=self.suspects
        )
        dead = {name: np.inf for name in self.alerts.open if self.alerts.last[name].claim.kind == "down"}
        view = with_traffic(view, self.wiring, dead | self.ages_s)
        return Picture(self.fabric, Reading(view, 0), self.alerts.open, self.age_s)

    @property
    def labels(self) -> Labels:
        return Labels(self.wiring, {n: Label(name=n, hosts=hosts, by="", at=0) for n, hosts in self.labelled.items()})


@pytest.fixture
def scene_of() -> Callable[..., Scene]:
    return Scene


@pytest.fixture
def scene() -> Scene:
    return Scene()
