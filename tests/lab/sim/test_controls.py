"""Operators pause, limit and exclude. What leaves the probers is read from the packets themselves."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
import pytest

from hopsight.base.controls import Change
from hopsight.base.records import Reason
from hopsight.plan.deadlines import CONFIRM_AFTER_S
from hopsight.status.coverage import Picture
from hopsight.status.schema import ProbingRequest
from hopsight.wire.probe import IP_BYTES, IP_IN_IP
from hopsight.wire.trains import Packets
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.ports import SimulatedWire
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 12}
IN_EFFECT_S = CONFIRM_AFTER_S + 2  # from a change's commit
PAUSE, RESUME = {"action": "pause"}, {"action": "resume"}
POD_1 = {"leaf-1-0", "leaf-1-1", "tor-1-0", "tor-1-1"}


def targets_of(packets: Packets) -> tuple[np.ndarray, np.ndarray]:
    """The destination in every IP header of every packet, and when each was to leave."""
    trains, found, times = packets.trains, [], []
    place = np.arange(trains["count"].sum()) - np.repeat(np.cumsum(trains["count"]) - trains["count"], trains["count"])
    offsets, sizes, due = (np.repeat(trains[name], trains["count"]) for name in ("offset", "size", "arrived_at"))
    offsets = offsets + place * sizes
    while len(offsets):
        found.append(packets.data[offsets[:, None] + np.arange(16, 20)].view(">u4").ravel())
        times.append(due)
        is_wrapped = packets.data[offsets + 9] == IP_IN_IP
        offsets, due = offsets[is_wrapped] + IP_BYTES, due[is_wrapped]
    return np.concatenate(found), np.concatenate(times) - ZERO


@dataclass
class Run:
    simulation: Simulation
    sent: list[tuple[np.ndarray, np.ndarray]]
    pictures: dict[float, Picture] = field(default_factory=dict)

    @cached_property
    def _headers(self) -> list[np.ndarray]:
        return [*map(np.concatenate, zip(*self.sent, strict=True))]

    def times(self, *names: str) -> np.ndarray:
        """When a probe was sent to any of these hosts or switches; or without names, to anything."""
        fabric, (targets, times) = self.simulation.site.fabric, self._headers
        addresses = [
            *fabric.address[np.isin(fabric.names, names)],
            *fabric.nic_address[np.isin(fabric.nic_host, names)],
        ]
        assert len(addresses) == len(names)
        return np.sort(times[np.isin(targets, addresses) | (not names)])

    def count(self, start: float, end: float, *names: str) -> int:
        return int(np.diff(np.searchsorted(self.times(*names), [start, end]))[0])

    def hosts(self, *tors: str) -> list[str]:
        fabric = self.simulation.site.fabric
        return [host for host, tor in zip(fabric.nic_host, fabric.nic_switch, strict=True) if fabric.names[tor] in tors]

    def reasons(self, at: float) -> dict[str, str]:
        picture = self.pictures[at]
        return {name: Reason(reason).name for name, reason in zip(picture.fabric.names, picture.reasons, strict=True)}

    @property
    def events(self) -> list[tuple[str, str]]:
        return [(event.switch, event.state) for _, event in self.simulation.ledger.alerts]

    def assert_calm(self) -> None:
        """No notice, no suspect, and nothing that would page for hopsight itself."""
        for at, picture in self.pictures.items():
            assert at < 0 or not (picture.notices or picture.blindness), (at, picture.notices, picture.blindness)


@pytest.fixture
def run(monkeypatch: pytest.MonkeyPatch) -> Callable[..., Run]:
    def run(duration: float, requests: dict[float, dict], *events: dict, cell_size: int | None = None) -> Run:
        scenario = {"duration": duration, "fabric": FABRIC, "events": events, "record": {"sample": 1009}}
        scenario["probing"] = {"headroom": 1, "cell_size": cell_size}
        sent, send = [], SimulatedWire.send

        def tap(wire: SimulatedWire, packets: Packets) -> bool:
            sent.append(targets_of(packets))
            return send(wire, packets)

        def watch(at: float, picture: Picture) -> None:
            done.pictures[at] = picture
            if at in requests:
                asked = ProbingRequest(by="Ada", **requests[at])
                change = Change(action=asked.action, places=asked.places, limit=asked.limit, by=asked.by, at=at)
                done.simulation.ledger.change_controls(change)

        monkeypatch.setattr(SimulatedWire, "send", tap)
        done = Run(Simulation(Scenario.model_validate(scenario)), sent)
        done.simulation.run(watch)
        return done

    return run


def test_a_pause_stops_every_probe_and_raises_nothing(run: Callable[..., Run]) -> None:
    done = run(30, {2: PAUSE, 16: RESUME})
    assert done.count(0, 2) and not done.count(3.2, 16) and done.count(16, 17)
    assert set(done.reasons(2.125).values()) == set(done.reasons(16).values()) == {"paused"}
    assert done.pictures[9].status("api-0", [], []).waiting_for == ["probing was paused by Ada"]
    assert set(done.reasons(30).values()) == {"watched"}
    assert not done.events
    done.assert_calm()


@pytest.mark.parametrize("kind", ["cut", "kill", "pause"])
def test_a_prober_that_never_hears_of_the_pause_stops_too(run: Callable[..., Run], kind: str) -> None:
    """The prober is cut off from all but the network that it probes, or dead, or asleep; and it returns in the
    pause."""
    peers = {"peers": "[as]*"} if kind == "cut" else {}
    done = run(8, {1.125: PAUSE}, {"at": 1, "for": 4, "kind": kind, "process": "prober-0"} | peers)
    assert done.count(0, 1) and done.times().max() < 1.125 + IN_EFFECT_S
    assert not done.events and not any(picture.notices for at, picture in done.pictures.items() if at > 0)


@pytest.mark.parametrize("stop", [PAUSE, {"action": "exclude", "pods": ["pod-1"]}], ids=["pause", "exclusion"])
def test_an_alert_stays_open_while_its_switch_is_not_probed(run: Callable[..., Run], stop: dict) -> None:
    fault = {"at": 0, "kind": "loss", "switch": "tor-1-0", "rate": 0.005}
    done = run(56, {4: stop, 50: RESUME if stop is PAUSE else stop | {"action": "lift"}}, fault)
    assert [event for event in done.events if event[1] != "updated"][:1] == [("tor-1-0", "firing")]
    assert {(event.switch, event.state) for at, event in done.simulation.ledger.alerts if 4 < at - ZERO < 56} <= {
        ("tor-1-0", "updated")
    }
    assert done.reasons(40)["tor-1-0"] == "alert_open"


def test_a_pilot_in_one_pod_sends_nothing_to_the_rest_and_still_pages(run: Callable[..., Run]) -> None:
    fault = {"at": 14, "for": 6, "kind": "loss", "switch": "leaf-0-1", "rate": 0.003}
    done = run(20, {1: {"action": "only", "pods": ["pod-0"]}}, fault)
    assert done.count(0, 1, *POD_1) and done.times(*POD_1, *done.hosts("tor-1-0", "tor-1-1")).max() < 1 + IN_EFFECT_S
    reasons = done.reasons(14)
    assert {name for name, reason in reasons.items() if reason == "excluded"} == POD_1
    assert {reason for name, reason in reasons.items() if name.startswith(("tor-0", "leaf-0"))} == {"watched"}
    assert done.pictures[14].status("api-0", [], []).ready
    assert done.events[0] == ("leaf-0-1", "firing") and {switch for switch, _ in done.events} == {"leaf-0-1"}
    done.assert_calm()


@pytest.mark.parametrize("cell_size", [None, 4])
def test_excluding_and_lifting_raises_nothing(run: Callable[..., Run], cell_size: int | None) -> None:
    places = {"pods": ["pod-1"], "racks": ["tor-0-0"], "hosts": ["host-0-1-0", "host-0-1-5"]}
    requests = {2: {"action": "exclude", **places}, 16: {"action": "lift", **places}}
    done = run(30, requests, cell_size=cell_size)
    spared = [*POD_1, "tor-0-0", *done.hosts("tor-0-0", "tor-1-0", "tor-1-1"), *places["hosts"]]
    assert not done.count(2 + IN_EFFECT_S, 16, *spared) and done.count(17, 18, "host-0-1-5")
    assert done.reasons(15)["tor-0-0"] == "excluded" and done.reasons(15)["tor-0-1"] == "watched"
    assert set(done.reasons(30).values()) == {"watched"} and not done.events
    done.assert_calm()


def test_limits_hold_in_every_second_also_beside_a_fault(run: Callable[..., Run]) -> None:
    requests = {
        0: {"action": "limit", "limit": 300, "racks": ["tor-0-0"]},
        0.125: {"action": "limit", "limit": 60, "hosts": ["host-0-0-3", "host-1-0-3"]},
        0.25: {"action": "limit", "limit": 20, "hosts": ["host-1-0-4"]},
        0.375: {"action": "exclude", "hosts": ["host-1-0-5"]},
    }
    faults = [{"at": 4, "kind": "loss", "switch": tor, "rate": 0.01} for tor in ("tor-0-0", "tor-1-0")]
    done = run(14, requests, *faults)
    limits = dict.fromkeys(done.hosts("tor-0-0"), 300) | {"host-0-0-3": 60, "host-1-0-3": 60, "host-1-0-4": 20}
    for host, limit in (limits | {"host-1-0-5": 0}).items():
        times = (times := done.times(host))[times > 0.375 + IN_EFFECT_S]
        assert (np.searchsorted(times, times + 1) - np.arange(len(times))).max(initial=0) <= limit, host
        assert bool(len(times)) == bool(limit), host
    assert {switch for switch, _ in done.events} == {"tor-0-0", "tor-1-0"}
    done.assert_calm()
