"""`verify`, `mitigated` and delay with the real probers and localizers, in virtual time."""

from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.repairs import DelayReport, Verification
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.repairs.stretch import SWITCH
from hopsight.prober.errands import Errands
from hopsight.prober.prober import Prober
from hopsight.repair import absences, happenings
from hopsight.repair.recorder import Recorder, Seen
from hopsight.repair.verify_doubts import Doubts, doubts_about, matters
from hopsight.repair.verify_plan import plan
from hopsight.repair.verify_results import LAST_COUNTS_S
from hopsight.repair.verify_schema import VerifyReport, VerifyRequest
from hopsight.repair.verify_verdict import judge
from hopsight.repair.wiring import Wiring
from hopsight.wire.probe import IP_IN_IP
from hopsight_lab.network.churn import Edit, Step
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation
from hopsight_lab.sim.ports import SimulatedWire
from hopsight_lab.sim.simulation import Simulation
from tests.repair.test_drains import TOPOLOGIES

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 6}
CABLE, LINK = {"switch": "leaf-0-0", "peer": "tor-0-1"}, "leaf-0-0:tor-0-1"


class Night:
    """Stands in for the api node, and for the ledger's part in the probers' errands."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, asks: list[tuple[float, dict]], **scenario: object) -> None:
        self.results: list[VerifyReport] = []
        self.delays: dict[str, DelayReport] = {}
        self.queues, self.mitigated, self.alerts = set[tuple](), dict[float, set[str]](), AlertState()
        self._asks, self._running, self._counts = asks, list[Verification](), {}
        errands, tick = {}, Prober.tick

        def tick_with_errands(prober: Prober, received: list) -> float:
            due_at = tick(prober, received)
            errands[prober] = errands.get(prober) or Errands(str(prober._number), self)
            errands[prober].tick(prober, prober._wire.now())
            return due_at

        monkeypatch.setattr(Prober, "tick", tick_with_errands)
        self.simulation = Simulation(Scenario.model_validate({"fabric": FABRIC, "noise": {"loss": 2e-6}} | scenario))
        self._wiring, self._recorder = (
            Wiring(self.simulation.site.fabric),
            Recorder(SimpleNamespace(stretches=lambda *_: [])),
        )
        monkeypatch.setattr(Simulation, "_length_s", lambda run: run.scenario.duration)
        self.simulation.run(self._watch)

    def ask(self, method: str, sender: str = "", told=None, *, then) -> None:
        if method == "is_short_of_room":
            then(False)
        elif method == "publish_delays":
            self.delays[sender] = told
            self.queues |= {(queue.switch, queue.peer, queue.traffic_class) for queue in told.queues}
        else:
            self._counts |= {(name, sender): table for name, table in told.items()}
        then(self._running)

    def _watch(self, at: float, picture) -> None:
        site, wiring = self.simulation.site, self._wiring
        self.alerts = self.alerts.followed_by(
            [event for _, event in self.simulation.ledger.alerts[self.alerts.cursor :]]
        )
        self.mitigated[at] = set(absences.mitigations(picture, wiring, self.alerts))
        self._recorder.note(
            picture, wiring, AlertState(), lambda since: happenings.of_picture(picture, [], since, at), at
        )
        for fields in (fields for due_at, fields in self._asks if due_at == at):
            self._running.append(
                plan(VerifyRequest(by="ada", **fields), wiring, self.alerts, site.promise, site.probing, at)
            )
        for due in [each for each in self._running if at > each.at + each.seconds + LAST_COUNTS_S]:
            seen = Seen(np.zeros(len(site.fabric), SWITCH))
            seen.add(self._recorder.stretches(wiring, due.at, at, at), np.zeros(0, int), due.at, at, matters)
            tables = [table for (name, _), table in self._counts.items() if name == due.id]
            self.results.append(
                judge(due, tables, [*site.probing.classes], doubts_about(due, wiring, seen, picture, self.alerts, at))
            )
            self._running.remove(due)

    @property
    def verdicts(self) -> dict[str, str]:
        return {result.part: result.verdict for result in self.results}


def test_a_cable_is_mitigated_while_it_is_shut_and_fails_once_it_is_up(monkeypatch):
    events = [
        {"at": 0, "kind": "loss", "rate": 0.004} | CABLE,
        {"at": 5, "for": 13, "kind": "link_down"} | CABLE,
    ]
    asks = [(5, {"part": LINK}), (21, {"part": LINK}), (21, {"part": "leaf-0-0:tor-0-0"})]
    night = Night(monkeypatch, asks, duration=35, events=events)
    assert [result.verdict for result in night.results] == ["unknown", "failed", "passed"]
    assert "shut" in night.results[0].answer and night.results[-1].bound < 0.00025
    assert (
        len(night.alerts.last) == 1
        and night.results[1].legs[0].loss.high > 0.004 > night.results[1].legs[0].control.high
    )
    assert [night.mitigated[at] for at in (5, 18, 21)] == [set(), {*night.alerts.last}, set()]


def test_a_faulty_switch_that_is_switched_off_is_mitigated_and_a_dead_one_is_not(monkeypatch):
    events = [
        {"at": 0, "kind": "loss", "switch": "leaf-0-0", "rate": 0.004},
        {"at": 4, "kind": "switch_off", "switch": "leaf-0-0"},
        {"at": 0, "kind": "switch_down", "switch": "leaf-1-1"},
    ]
    night = Night(monkeypatch, [], duration=16, events=events)
    assert night.alerts.open == {"leaf-0-0", "leaf-1-1"} and not night.mitigated[4]
    assert night.mitigated[16] == set().union(*night.mitigated.values()) == {"leaf-0-0"}


def test_a_verification_and_the_round_trips_go_on_while_the_topology_changes(monkeypatch):
    monkeypatch.setattr(Night, "_watch", lambda *_: None)
    monkeypatch.setattr(simulation, "steps_of", lambda _: [Step(2, (Edit("tor-0-0"),))])
    site = Simulation(Scenario.model_validate({"fabric": FABRIC, "duration": 1})).site
    request = VerifyRequest(by="ada", part=LINK, seconds=10)
    asked, follow = plan(request, Wiring(site.fabric), AlertState(), site.promise, site.probing, 0), Errands._follow
    monkeypatch.setattr(Errands, "_follow", lambda errands, prober, _: follow(errands, prober, [asked]))
    fault = {"at": 4, "kind": "loss", "rate": 0.004} | CABLE  # after the change
    night = Night(monkeypatch, [], duration=9, events=[fault], topology_churn={})
    assert judge(asked, [*night._counts.values()], ["default"], Doubts(None, [], False)).verdict == "failed"
    assert {report.topology for report in night.delays.values()}.isdisjoint([site.fabric.fingerprint])
    assert sum(np.isfinite(report.p50_s).sum() for report in night.delays.values()) == 3


def test_one_bad_link_in_one_class_fails_its_switch_and_no_part_below_it(monkeypatch):
    fault = {"at": 0, "kind": "loss", "switch": "spine-0-0", "peer": "leaf-0-0", "rate": 0.001, "queue": "storage"}
    asks = [(5, {"part": part, "seconds": 10}) for part in ("leaf-0-0", LINK, "leaf-1-1")]
    night = Night(monkeypatch, asks, duration=19, events=[fault], classes=["default", "storage"])
    assert night.verdicts["leaf-0-0"] == "failed" != night.verdicts[LINK] and night.verdicts["leaf-1-1"] != "failed"
    assert "spine-0-0:leaf-0-0 in the storage class" in night.results[0].answer


def test_hosts_are_verified_within_nic_cap_and_one_that_is_busy_or_off_neither_passes_nor_fails(monkeypatch):
    sent, send = [], SimulatedWire.send

    def noting(wire: SimulatedWire, packets) -> bool:
        for train in packets.trains[packets.data[packets.trains["offset"] + 9] != IP_IN_IP]:
            starts = train["offset"] + train["size"] * np.arange(train["count"])
            sent.append((packets.data[starts[:, None] + np.arange(16, 20)].view(">u4").ravel(), train["arrived_at"]))
        return send(wire, packets)

    monkeypatch.setattr(SimulatedWire, "send", noting)
    events = [
        {"at": 0, "kind": "loss", "switch": "tor-0-0", "peer": "host-0-0-0", "rate": 0.015},
        {"at": 0, "kind": "host_stall", "host": "host-0-1-0", "delay_ms": [200, 3000], "drop": 0.2},
        {"at": 8, "kind": "host_off", "host": "host-1-0-0"},
    ]
    hosts = ["host-0-0-0", "host-0-1-0", "host-1-0-0", "host-1-1-0"]
    night = Night(monkeypatch, [(3, {"part": host, "seconds": 15}) for host in hosts], duration=22, events=events)
    assert [night.verdicts[host] for host in hosts] == ["failed", "unknown", "unknown", "passed"]
    targets = np.concatenate([addresses for addresses, _ in sent])
    times = np.repeat([at for _, at in sent], [len(addresses) for addresses, _ in sent])
    for own in (np.sort(times[targets == address]) for address in night.simulation.site.fabric.nic_address):
        assert (np.searchsorted(own, own + 1) - np.arange(len(own))).max() <= night.simulation.site.probing.nic_cap


def test_a_policer_fails_no_link_and_raises_no_alert_and_a_probers_death_only_costs_probes(monkeypatch):
    events = [
        {"at": 0, "kind": "decap_limit", "switch": "tor-0-1", "per_second": 5000, "burst": 200},
        {"at": 9, "for": 2, "kind": "kill", "process": "prober-1"},
    ]
    night = Night(monkeypatch, [(5, {"part": LINK}), (5, {"part": "leaf-1-0:tor-1-0"})], duration=19, events=events)
    assert night.verdicts == {LINK: "unknown", "leaf-1-0:tor-1-0": "passed"} and not night.alerts.last


@pytest.mark.parametrize("limit", [11_000, 11_500])
def test_a_policer_that_takes_only_a_few_probes_once_they_have_slowed_down_fails_no_link(monkeypatch, limit):
    policer = {"at": 0, "kind": "decap_limit", "switch": "tor-0-1", "per_second": limit, "burst": 200}
    assert Night(monkeypatch, [(5, {"part": LINK})], duration=19, events=[policer]).verdicts[LINK] != "failed"


def test_a_standing_queue_is_named_by_its_port_and_class_and_shows_in_the_racks_below(monkeypatch):
    standing = {"at": 0, "kind": "congestion", "direction": "down", "rate": 1e-9, "drop": 1e-9, "queue_ms": 3}
    events = [
        standing | {"switch": "leaf-0-0", "queue": "storage"},
        standing | {"switch": "leaf-1-1", "rate": 3e-10, "burst_ms": 100, "queue": "default"},
        {"at": 0, "kind": "host_stall", "rack": "tor-1-1", "delay_ms": [20, 30]},
    ]
    night = Night(monkeypatch, [], duration=18, events=events, classes=["default", "storage"])
    assert night.queues == {("leaf-0-0", f"tor-0-{rack}", "storage") for rack in (0, 1)}
    p50_s, p99_s = (np.concatenate([getattr(night.delays[n], name) for n in "01"]) for name in ("p50_s", "p99_s"))
    assert p99_s[:2, 0].max() < 0.001 and 0.003 <= p99_s[:2, 1].min() <= p99_s[:2, 1].max() < 0.004
    assert 0.02 < p50_s[3].min() <= p50_s[3].max() < 0.035 and p99_s[2, 1] < 0.001


def test_a_leaf_that_still_joins_its_racks_is_not_mitigated(monkeypatch):
    events = [{"at": 0, "kind": "loss", "switch": "leaf-0-0", "rate": 0.02}]
    events += [{"at": 4, "kind": "link_down", "switch": "leaf-0-0", "peer": f"spine-0-{n}"} for n in (0, 1)]
    night = Night(monkeypatch, [], duration=20, events=events)
    assert night.alerts.last.keys() == night.alerts.open == {"leaf-0-0"} and not any(night.mitigated.values())


def test_twice_the_loss_that_it_allows_fails_a_link_in_the_usual_time(monkeypatch):
    links = [(f"leaf-{pod}-{rack}", f"tor-{pod}-{rack}") for pod in (0, 1) for rack in (0, 1)]
    events = [{"at": 0, "kind": "loss", "rate": 0.0005, "switch": leaf, "peer": tor} for leaf, tor in links]
    night = Night(monkeypatch, [(3, {"part": ":".join(link)}) for link in links], duration=18, events=events)
    verdicts = [*night.verdicts.values()]
    assert verdicts.count("failed") >= 3 and "passed" not in verdicts, [result.answer for result in night.results]


def test_servers_that_limit_their_resets_or_are_busy_fail_neither_their_ports_nor_their_tor(monkeypatch):
    events = [
        {"at": 0, "kind": "host_policer", "host": "host-0-1-3", "per_second": 200, "burst": 50},
        {"at": 0, "kind": "host_stall", "rack": "tor-1-0", "drop": 0.01},
    ]
    night = Night(
        monkeypatch, [(3, {"part": p, "seconds": 12}) for p in ("host-0-1-3", "tor-1-0")], duration=19, events=events
    )
    assert night.verdicts == {"host-0-1-3": "unknown", "tor-1-0": "unknown"}


@pytest.mark.parametrize("rate", [0.02, 0.0001])
def test_a_leaf_that_is_back_without_its_mirror_and_ip_in_ip_is_not_mitigated(monkeypatch, rate):
    kinds = [(0, "loss", {"rate": 0.02, "for": 10}), (10, "loss", {"rate": rate}), (3, "switch_off", {"for": 13})]
    kinds += [(15, "mirror_off", {}), (15, "decap_limit", {"per_second": 0})]
    events = [{"at": at, "kind": kind, "switch": "leaf1"} | fields for at, kind, fields in kinds]
    night = Night(monkeypatch, [], duration=30, events=events, fabric={"file": TOPOLOGIES / "unlike-depth.yaml"})
    mitigated = [at for at, names in night.mitigated.items() if names]
    assert 15 in mitigated
    assert max(mitigated) <= 16 + 4, f"mitigated for {max(mitigated) - 16} s after its return"


def test_a_tor_is_not_mitigated_by_shutting_its_named_link_while_it_loses_on_the_other(monkeypatch):
    events = [
        {"at": 0, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-0", "rate": 0.1},
        {"at": 0, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-1", "rate": 0.002},
        {"at": 0, "kind": "mirror_off", "switch": "leaf-0-1"},
        {"at": 2, "kind": "link_down"} | CABLE,
    ]
    night = Night(monkeypatch, [], duration=18, events=events)
    assert night.alerts.open == {"tor-0-1"} and not any(night.mitigated.values())
