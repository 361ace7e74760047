"""Two of a plane's three spines, or of three top switches, stop in the same moment or nearly so."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 3, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
WORK = {"at": 0.5, "kind": "maintenance", "switch": "spine-0-0"}


def run(first: str, second: str, seed: int, *others: dict) -> Record:
    stops = [{"at": 2.5, "kind": kind, "switch": f"spine-0-{number}"} for number, kind in enumerate((first, second))]
    fields = {"duration": 6, "seed": seed, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": [*stops, *others]})).run()


@pytest.mark.parametrize(
    ("first", "second", "seed", "work"),
    [
        pytest.param("switch_off", "switch_down", 1, WORK, id="that one is off"),
        pytest.param("switch_off", "switch_down", 2, WORK, id="and on another seed"),
        pytest.param("switch_down", "switch_off", 1, WORK, id="that one is dead"),
        pytest.param("switch_down", "switch_off", 1, WORK | {"at": 3.5}, id="work begins on the dead one"),
    ],
)
def test_twins_of_which_one_is_in_maintenance_share_one_true_page(first, second, seed, work, causes_paged) -> None:
    record = run(first, second, seed, work)
    assert causes_paged(record) == [{("fault", "spine-0-0", "spine-0-1")}]


def test_one_that_only_goes_off_with_it_is_not() -> None:
    assert not run("switch_off", "switch_off", 1, WORK).alerts


@pytest.mark.parametrize("seed", [2, 8300001])
def test_twins_that_both_die_are_both_paged_within_three_seconds(seed: int) -> None:
    record = run("switch_down", "switch_down", seed)
    assert {alert.switch for alert in record.firing if alert.seen_at < 5.5} == {"spine-0-0", "spine-0-1"}
    assert not findings_of(record).false_alerts


def at_the_top(kind: str, later_s: float) -> tuple[set[str], set[str]]:
    """As border-1 dies, or `later_s` after that, border-0 has the event `kind`. Gives those that are paged, and those
    in doubt."""
    stops = [
        {"at": 2.5, "kind": "switch_down", "switch": "border-1"},
        {"at": 2.5 + later_s, "kind": kind, "switch": "border-0"},
    ]
    fields = {"duration": 6.5, "seed": 9220001, "fabric": FABRIC | {"borders": 3, "spines_per_plane": 2}}
    simulation = Simulation(
        Scenario.model_validate(fields | {"cluster": {"analyzers": 1}, "noise": NOISE, "events": stops})
    )
    alerted = {" or ".join(alert.suspects) for alert in simulation.run().alerts}
    return alerted, {switch for notice, switch in simulation.noticed if notice == "ambiguous_loss"}


def test_a_top_switch_that_goes_off_as_another_dies_shares_a_notice_and_a_page_with_it() -> None:
    assert at_the_top("switch_off", 0) == ({"border-0 or border-1"}, {"border-0", "border-1"})


def test_one_that_goes_off_just_after_the_other_died_is_not_paged_and_the_other_is() -> None:
    assert at_the_top("switch_off", 0.35) == ({"border-1"}, set())


@pytest.mark.parametrize("later_s", [0, 0.35])
def test_two_top_switches_that_die_are_both_paged(later_s: float) -> None:
    assert at_the_top("switch_down", later_s) == ({"border-0", "border-1"}, set())


def test_a_leaf_that_dies_just_after_two_others_go_off_is_paged_in_time() -> None:
    events = [{"at": 3, "kind": "maintenance", "switch": "leaf-0-0"}]
    events += [{"at": 6, "kind": "switch_off", "switch": f"leaf-0-{number}"} for number in range(2)]
    events += [{"at": 7, "kind": "switch_down", "switch": "leaf-0-2"}]
    fabric = FABRIC | {"tors_per_pod": 2, "leaves_per_pod": 4, "spines_per_plane": 2, "mirror_egress": False}
    fields = {"duration": 20, "seed": 1, "fabric": fabric, "noise": NOISE, "events": events}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1, "stores": 1, "apis": 1}})).run(
        until=17
    )
    assert [alert.switch for alert in record.firing if alert.seen_at < 17] == ["leaf-0-2"]


@pytest.mark.parametrize("seed", [9150000, 9150001])
def test_two_of_four_top_switches_that_die_together_are_paged_with_one_prober(seed: int) -> None:
    events = [{"at": 3, "kind": "switch_down", "switch": f"border-{number}"} for number in range(2)]
    fabric = FABRIC | {"tors_per_pod": 4, "spines_per_plane": 2, "borders": 4, "levels": 2}
    fields = {"duration": 7, "seed": seed, "fabric": fabric, "noise": NOISE, "events": events}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1, "probers": 1}})).run(until=7)
    assert {alert.switch for alert in record.firing if alert.seen_at < 7} == {"border-0", "border-1"}
