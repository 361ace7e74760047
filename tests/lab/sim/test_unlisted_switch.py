"""The topology file lags the fabric: a switch carries traffic, and hopsight has not been told of it."""

import pytest

from hopsight.topology.schema import TopologyFile
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 3, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 300]}


def named(unlisted: str, fault: dict, monkeypatch: pytest.MonkeyPatch, **more: object) -> set[str]:
    def as_told(scenario: Scenario) -> TopologyFile:
        told = topology_of(scenario)
        told.switches = [switch for switch in told.switches if switch.name != unlisted]
        for switch in told.switches:
            switch.ports = [peer for peer in switch.ports if peer != unlisted]
            switch.chips = switch.chips[: len(switch.ports)]
        return told

    monkeypatch.setattr(simulation, "topology_as_told", as_told)
    mistakes = [{"kind": "hosts_swapped", "name": "host-0-0-0", "other": "host-0-0-1"}]  # so that it is asked for
    fields = {"seed": 1, "duration": 7, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE} | more
    scenario = Scenario.model_validate(fields | {"topology_mistakes": mistakes, "events": [fault | {"at": 1}]})
    return {alert.switch for alert in simulation.Simulation(scenario).run().firing}


@pytest.mark.parametrize("fault", [{"kind": "loss", "rate": 0.01}, {"kind": "switch_down"}], ids=["lossy", "dead"])
@pytest.mark.parametrize("unlisted", ["leaf-1-1", "spine-1-1"])
def test_an_unlisted_switchs_neighbours_are_not_named_for_what_it_loses(
    unlisted: str, fault: dict, monkeypatch
) -> None:
    assert not named(unlisted, fault | {"switch": unlisted}, monkeypatch)


REPLY_LOSS = {"kind": "loss", "switch": "leaf-1-1", "rate": 0.02, "direction": "up"}


def test_an_unlisted_switchs_neighbours_are_not_named_while_the_mirrors_miss_many_copies(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    fields = {"fabric": FABRIC | {"tors_per_pod": 2}, "noise": NOISE | {"mirror_loss": 0.3}}
    assert not named("leaf-1-1", REPLY_LOSS, monkeypatch, **fields)


def test_an_unlisted_switchs_neighbours_are_not_named_beside_a_listed_leaf_with_no_mirror(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    paged = named("leaf-1-1", REPLY_LOSS, monkeypatch, fabric=FABRIC | {"unmirrored": ["leaf-1-0"]})
    assert not paged, f"paged: {' '.join(sorted(paged))}"


def test_an_unlisted_switchs_neighbours_are_not_named_while_the_mirrors_miss_most_copies(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    fields = {"fabric": FABRIC | {"tors_per_pod": 2}, "noise": NOISE | {"mirror_loss": 0.62}}
    assert not named("leaf-1-1", REPLY_LOSS, monkeypatch, **fields)


def test_a_leaf_is_not_named_for_the_lone_replies_that_an_unlisted_spine_loses(monkeypatch: pytest.MonkeyPatch) -> None:
    assert not named("spine-1-1", {"kind": "loss", "switch": "spine-1-1", "rate": 0.01}, monkeypatch, seed=100000001)


def test_one_that_loses_replies_itself_is(monkeypatch: pytest.MonkeyPatch) -> None:
    fault = {"kind": "loss", "switch": "tor-1-1", "rate": 0.01, "direction": "up"}
    assert named("leaf-1-1", fault, monkeypatch) == {"tor-1-1"}


def test_an_unlisted_leafs_tors_are_not_named_for_a_black_hole_that_lets_most_replies_by(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    hole = {"kind": "blackhole", "switch": "leaf-1-1", "rate": 0.2, "direction": "up"}
    assert not named("leaf-1-1", hole, monkeypatch)
