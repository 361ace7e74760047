"""What users' networks have and the campaigns' never do: two levels, parallel links, and a single prober."""

from pathlib import Path

import pytest
import yaml

from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.record.record import Reading, Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

TOPOLOGIES = Path(__file__).parents[3] / "drills" / "topologies"
PLAIN, BUNDLED = TOPOLOGIES / "two-nics-two-ips.yaml", TOPOLOGIES / "parallel-links.yaml"


def run(file: Path, event: dict, duration: int, seed: int = 0) -> Record:
    fields = {"seed": seed, "duration": duration, "events": [{"at": 4} | event]}
    return Simulation(Scenario.model_validate(on_topology(file).model_dump(exclude_unset=True) | fields)).run()


def last_reading(record: Record) -> Reading:
    return next(reading for reading in record.coverage if reading.seen_at == record.scenario.duration)


@pytest.mark.parametrize("file", [PLAIN, BUNDLED], ids=lambda file: file.stem)
def test_a_dead_tor_right_below_the_top_level_is_alerted(file: Path) -> None:
    record = run(file, {"kind": "switch_down", "switch": "leaf1"}, 14)
    assert last_reading(record).faulty == {"leaf1"}
    assert {alert.switch for alert in record.firing} == {"leaf1"}


def test_once_a_bundle_is_known_to_be_shut_every_switch_is_healthy_again() -> None:
    record = run(BUNDLED, {"kind": "link_down", "switch": "spine1", "peer": "leaf1"}, 18)
    assert (record.firing, last_reading(record).partial) == ([], set())


def test_a_dead_link_beside_a_wide_bundle_is_not_taken_for_a_shut_one(tmp_path: Path) -> None:
    """The link carries a ninth of its ToR's traffic, and not a half."""
    described = yaml.safe_load(BUNDLED.read_text())
    ports = {switch["name"]: switch["ports"] for switch in described["switches"]}
    ports["spine1"] += ["leaf1"] * 6
    ports["leaf1"] += ["spine1"] * 6
    ports["spine2"].remove("leaf1"), ports["leaf1"].remove("spine2")
    (file := tmp_path / "uneven.yaml").write_text(yaml.safe_dump(described))
    record = run(file, {"kind": "loss", "switch": "spine2", "peer": "leaf1", "stage": "egress", "rate": 1}, 14)
    assert last_reading(record).faulty in ({"leaf1"}, {"spine2"})


@pytest.mark.parametrize(("seed", "rate"), [(1, 0.01), (3, 0.002)])
def test_replies_that_the_only_prober_drops_are_put_on_no_switch(seed: int, rate: float) -> None:
    record = run(PLAIN, {"kind": "prober_loss", "prober": "prober-0", "direction": "up", "rate": rate}, 14, seed)
    assert record.firing == []


@pytest.mark.parametrize("rate", [0.001, 0.05])
def test_a_top_switch_that_loses_on_its_way_to_the_only_prober_is_named(tmp_path: Path, rate: float) -> None:
    """The top switch has no egress copies, as the importers propose. The prober loses nothing by way of the other top
    switch."""
    (file := tmp_path / "plain.yaml").write_text(PLAIN.read_text().replace("egress: edge", "egress: none"))
    record = run(file, {"kind": "loss", "switch": "spine1", "direction": "up", "stage": "egress", "rate": rate}, 14)
    assert last_reading(record).faulty == {alert.switch for alert in record.firing} == {"spine1"}


def test_a_dead_link_is_one_alert_for_as_long_as_it_is_dead() -> None:
    """Probes go round it, so its fault soon seems to have paused, and its other end is then proved too."""
    record = run(PLAIN, {"kind": "loss", "switch": "spine2", "peer": "leaf1", "stage": "egress", "rate": 1}, 50, seed=3)
    assert [alert.switch for alert in record.firing] in (["leaf1"], ["spine2"])
    assert last_reading(record).faulty == {record.firing[0].switch}


@pytest.mark.parametrize("rate", [0.001, 0.05])
def test_loss_on_a_tors_only_uplink_is_named(rate: float) -> None:
    event = {"kind": "loss", "switch": "leaf1", "direction": "up", "stage": "egress", "peer": "spine2", "rate": rate}
    (alert,) = run(TOPOLOGIES / "one-uplink-missing.yaml", event, 14, seed=105).firing
    assert {alert.switch, alert.peer} in ({"leaf1", None}, {"leaf1", "spine2"})
    assert alert.seen_at < 14
