"""An alert says no more than the probes have shown, and does not stand for a later fault."""

from hopsight_lab.checks import paging
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation
from tests.lab.sim.test_cut_seeds import SCENARIOS

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}


def scenario_of(duration: float, *events: dict, **fabric: object) -> Scenario:
    fields = {"duration": duration, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "events": events}
    return Scenario.model_validate(fields)


def test_the_page_for_a_pods_only_leaf_lists_its_uplinks() -> None:
    dead = {"at": 2, "kind": "loss", "rate": 1, "peer": "leaf-0-0", "stage": "egress"}
    links = (dead | {"switch": spine} for spine in ("spine-0-0", "spine-0-1"))
    record = Simulation(scenario_of(5, *links, leaves_per_pod=1, mirror_egress=False)).run(until=6)
    assert record.claims
    for alert in record.claims:
        assert alert.either.causes[-1].switches == ["leaf-0-0", "spine-0-0", "spine-0-1"]


def test_a_switch_that_was_listed_as_a_cause_pages_for_a_fault_that_begins_long_after_the_links() -> None:
    """The switch's other uplink is shut, so the first page cannot tell the link from the switch."""
    shut = {"at": 0, "kind": "link_down", "switch": "leaf-0-0", "peer": "spine-0-1"}
    link = {
        "at": 3,
        "for": 3,
        "kind": "loss",
        "rate": 0.01,
        "switch": "leaf-0-0",
        "peer": "spine-0-0",
        "stage": "egress",
    }
    whole = {"at": 20, "kind": "loss", "rate": 0.005, "switch": "leaf-0-0", "direction": "down", "stage": "egress"}
    record = Simulation(scenario_of(24, shut, link, whole)).run(until=24)
    first, *later = (alert for alert in record.claims if alert.switch == "leaf-0-0")
    assert ("fault", "leaf-0-0") in {(cause.kind, *cause.switches) for cause in first.either.causes}
    assert any(alert.grew for alert in later)
    assert not findings_of(record, [paging.growth_is_said]).problems


def test_a_shut_link_is_not_paged_beside_a_spine_whose_heavy_loss_goes_with_size() -> None:
    record = Simulation(load_scenario(SCENARIOS / "shut-link-beside-bit-errors.yaml")).run(until=8)
    assert {alert.switch for alert in record.claims} == {"spine-1-0"}
