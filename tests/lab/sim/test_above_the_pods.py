"""A fault above the pods shows in every cell at once. It gets one alert, and no switch below is blamed for it."""

import pytest
from false_statements import with_events

from hopsight.localizer.cells.cell_peers import CellPeers
from hopsight.localizer.cells.placement import Share
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 4, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
SPINE, FIRST_PLANE = "spine-0-0", 1
LOSSY_LEAF = {"kind": "loss", "switch": "leaf-3-0", "rate": 0.001, "direction": "down", "eats_mirror": True}
ABOVE = {
    "the whole spine": {"kind": "loss", "rate": 0.002},
    "on its way to the leaves": {"kind": "loss", "rate": 0.02, "direction": "down", "stage": "egress"},
    "dead": {"kind": "switch_down"},
}


def run(*events: dict, seed: int = 1, duration: float = 13) -> Record:
    """Without egress copies, what a spine drops on its way down looks the same as what a leaf drops with its copy."""
    fields = {"seed": seed, "duration": duration, "fabric": FABRIC | {"mirror_egress": False}}
    fields |= {"cluster": {"analyzers": 1}, "probing": {"cell_size": 8}, "noise": {"mirror_loss": 0.01}}
    return Simulation(Scenario.model_validate(fields | {"events": [{"at": 2} | each for each in events]})).run()


@pytest.mark.parametrize(("fault", "can_share"), [("the whole spine", True), ("on its way to the leaves", False)])
def test_a_spine_gets_one_alert_whether_or_not_cells_hear_each_other(fault, can_share, monkeypatch):
    if not can_share:
        monkeypatch.setattr(CellPeers, "share", lambda *_: None)
    record = run(ABOVE[fault] | {"switch": SPINE})
    assert [alert.switch for alert in record.firing] == [SPINE]
    assert not [it for it in findings_of(record).problems if can_share or it.check != "healthy_when_quiet"]


@pytest.mark.truth.with_args(with_events({"at": 0, "kind": "flaky", "process": "analyzer-0"}))
@pytest.mark.parametrize("fault", ["on its way to the leaves", "dead"])
def test_while_its_cell_has_no_owner_no_switch_below_is_blamed_or_falsely_healthy(fault, monkeypatch):
    wanted = Share.wanted
    monkeypatch.setattr(Share, "wanted", lambda *args: [cell for cell in wanted(*args) if cell != FIRST_PLANE])
    record = run(ABOVE[fault] | {"switch": SPINE}, LOSSY_LEAF)
    assert {alert.switch for alert in record.firing} <= {"leaf-3-0"}
    readings = [reading for reading in record.coverage if 12 <= reading.seen_at <= 13]
    assert readings and all(SPINE in reading.unobserved for reading in readings)
    assert all("leaf-3-0" in reading.faulty | reading.partial for reading in readings)


def test_a_link_between_two_cells_gets_one_alert():
    ends = SPINE, "leaf-3-0"
    record = run({"kind": "loss", "switch": ends[0], "peer": ends[1], "rate": 0.02, "stage": "egress"})
    assert [{alert.switch, alert.peer} for alert in record.firing] == [{*ends}]
    assert not findings_of(record).problems


def test_what_a_leaf_drops_is_not_put_on_its_last_live_spine():
    record = run(ABOVE["dead"] | {"switch": SPINE}, LOSSY_LEAF, seed=6800002, duration=5)
    assert SPINE in (named := {alert.switch for alert in record.firing}) and named <= {SPINE, "leaf-3-0"}


def test_the_borders_are_healthy_beside_shut_links_that_their_own_cell_does_not_have():
    """Loopbacks go on testing those links, and are last seen as they come from a border into the spine."""
    links = [(f"leaf-{pod}-{plane}", f"spine-{plane}-{pod % 2}") for pod in (1, 2) for plane in (0, 1)]
    shut = [{"kind": "link_down", "at": 0, "switch": leaf, "peer": spine} for leaf, spine in links]
    fields = {"duration": 13, "fabric": FABRIC, "cluster": {"analyzers": 1}, "probing": {"cell_size": 8}}
    record = Simulation(Scenario.model_validate(fields | {"events": shut})).run(until=13)
    assert [sorted(reading.not_healthy) for reading in record.coverage[-2:]] == [[], []]
