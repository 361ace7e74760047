"""What goes wrong in only some runs. Each test tries several seeds and stops at the first that fails, so it still shows
its bug after a change that moves the random draws."""

import math
from collections.abc import Iterable, Iterator

from known_bugs import assert_none

from hopsight_lab.checks import detection, notices
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.large_fleet import every_fleet_is_large
from tests.lab.sim.test_cut_seeds import SCENARIOS
from tests.lab.sim.test_heavy_loss import FABRIC, LATE_COPIES, NO_IP_IN_IP, loss
from tests.lab.sim.test_heavy_loss_on_links import CHASSIS

TWO_PODS = FABRIC | {"pods": 2, "tors_per_pod": 3, "spines_per_plane": 2, "hosts_per_tor": 10}


def scenario_of(duration: float, fabric: dict, *events: dict, **others: object) -> Scenario:
    fields = {"duration": duration, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": LATE_COPIES}
    return Scenario.model_validate(fields | {"events": events} | others)


def runs(scenario: Scenario, seeds: Iterable[int], until: float = math.inf) -> Iterator[Record]:
    return (Simulation(scenario.model_copy(update={"seed": seed})).run(until=until) for seed in seeds)


def until_paged(scenario: Scenario, switch: str, due_at: float) -> Record:
    simulation = Simulation(scenario)

    def is_paged() -> bool:
        return any(event.severity == "critical" and switch in event.ends for _, event in simulation.ledger.alerts)

    return simulation.run(until=due_at, is_over=is_paged)


BAD_CHIP = scenario_of(
    13,
    FABRIC | CHASSIS,
    {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 50_000, "burst": 1250},
    loss("spine-0-0", 1, stage="egress", chip=1, min_bytes=128),
    cluster={},
    noise={"loss": 2e-6, "mirror_loss": 0.01},
)


def test_a_chip_that_carries_a_leafs_only_uplink_is_paged_in_time_behind_policed_mirrors() -> None:
    with every_fleet_is_large():
        for seed in [6, *range(65400000, 65400020)]:
            record = until_paged(BAD_CHIP.model_copy(update={"seed": seed}), "spine-0-0", due_at=12)
            assert_none(problems_in(record, [detection.alerts_in_time]))


def test_a_chip_that_carries_a_leafs_only_uplink_is_not_told_as_one_of_its_links() -> None:
    with every_fleet_is_large():
        for record in runs(BAD_CHIP, [*range(65400018, 65400037), *range(65400007, 65400018)], until=13):
            assert not [str(alert) for alert in record.claims if alert.peer and not alert.either], "it names a link"


def test_a_black_hole_for_replies_is_put_on_the_whole_leaf_though_that_ends_no_ip_in_ip() -> None:
    for record in runs(load_scenario(SCENARIOS / "leaf-known-on-one-link.yaml"), range(65400002, 65400008)):
        told = [alert.peer for alert in record.claims if alert.switch == "leaf-3-0"]
        assert not any(told[-1:]), "it is left on one link"


def test_a_leafs_outages_are_no_black_hole_above_tors_without_ip_in_ip() -> None:
    fault = loss("leaf-0-0", 0.1, at=4, direction="up", burst_ms=5, eats_mirror=True)
    fabric = TWO_PODS | {"tors_per_pod": 4, "leaves_per_pod": 4, "hosts_per_tor": 8, "erspan": 2}
    records = runs(scenario_of(16, fabric, NO_IP_IN_IP | {"switch": "tor-*"}, fault), range(65400000, 65400003))
    assert {(alert.switch, alert.kind) for record in records for alert in record.claims} == {("leaf-0-0", "loss")}


def test_a_tor_is_told_from_its_link_in_5_s_though_its_other_leaf_loses_as_much() -> None:
    tor = loss("tor-1-1", 0.001, at=0.5, direction="down", eats_mirror=True)
    leaf = loss("leaf-1-1", 0.001, at=0.6, direction="down", stage="egress")
    for record in runs(scenario_of(5.5, TWO_PODS, tor, leaf), range(65400001, 65400011), until=6):
        told = [alert.peer for alert in record.claims if alert.switch == "tor-1-1" and alert.seen_at <= 5.5]
        assert not any(told[-1:]), "it is left on one link"


def test_a_fault_that_spreads_to_the_whole_tor_pages_though_that_was_listed_as_a_cause() -> None:
    eats = {"direction": "down", "eats_mirror": True}
    link, tor = loss("tor-1-1", 0.001, at=0.5, peer="leaf-1-0", **eats), loss("tor-1-1", 0.004, at=5, **eats)
    leaf = loss("leaf-1-1", 0.001, at=0.6, direction="down", stage="egress")
    for record in runs(scenario_of(15, TWO_PODS, link, leaf, tor), range(65400000, 65400006)):
        told = [alert for alert in record.claims if alert.switch == "tor-1-1" and 5 < alert.seen_at <= 15]
        assert any(alert.grew or alert.state == "firing" for alert in told), "nobody is paged for it"


def test_sound_tors_get_no_notice_for_replies_that_others_of_their_sprayed_pod_lose() -> None:
    scenario = draw_scenario("production", 65000044)
    scenario.duration, scenario.events = 14, [event for event in scenario.events if event.at < 14]
    for record in runs(scenario, range(65400000, 65400004)):
        assert_none(problems_in(record, [notices.notices_true]))
