"""What the campaigns of other wirings and of operations draw."""

import pytest

from hopsight.localizer.budget import crowding_of
from hopsight_lab.scenario.schema import Scenario, SwitchFault
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.large_fleet import every_fleet_is_large

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 4}


def drawn(campaign: str) -> list[Scenario]:
    return [draw_scenario(campaign, seed) for seed in range(12)]


def faults_of(scenario: Scenario) -> list[SwitchFault]:
    return [event for event in scenario.events if isinstance(event, SwitchFault)]


def test_one_member_of_a_bundle_drops_large_packets_while_a_prober_is_away() -> None:
    assert any(
        any(fault.member is not None and fault.min_bytes for fault in faults_of(scenario))
        and any(event.kind in ("kill", "pause") for event in scenario.events)
        for scenario in drawn("bundles")
    )


def test_one_tor_of_a_pair_fails_while_the_other_is_off() -> None:
    assert any(
        event.kind == "switch_off"
        and event.switch in scenario.fabric.partners.get(fault.switch, set()) - {fault.switch}
        for scenario in drawn("bonds")
        for fault in faults_of(scenario)
        for event in scenario.events
    )


def test_racks_are_empty_or_hold_the_probers() -> None:
    assert all(len(scenario.fabric.empty_racks) == 2 for scenario in drawn("empty-racks"))
    assert {top[:3] for scenario in drawn("racked-probers") for top in scenario.fabric.only_switch_of} == {"tor"}


def test_a_wiring_in_a_scenario_is_checked_as_a_file_is() -> None:
    fields = draw_scenario("bonds", 0).model_dump(exclude_unset=True)
    fields["fabric"]["wiring"]["switches"][0]["ports"].append("nowhere")
    with pytest.raises(ValueError, match="nowhere is no switch"):
        Scenario.model_validate(fields)


@pytest.mark.parametrize(
    ("rule", "unobserved"), [({"kind": "rack_excluded", "switch": "tor-0-1"}, 1), ({"kind": "probing_paused"}, 11)]
)
def test_a_scenarios_probing_rule_is_in_force_while_it_lasts(rule: dict, unobserved: int) -> None:
    fields = {"duration": 8, "fabric": FABRIC, "events": [rule | {"at": 2, "for": 5}]}
    readings = {it.seen_at: it.unobserved for it in Simulation(Scenario.model_validate(fields)).run().coverage}
    assert [len(readings[at]) for at in (1, 6, 20)] == [0, unobserved, 0]


def test_a_small_fabric_gets_a_large_fleets_budget_only_for_that_run() -> None:
    with every_fleet_is_large():
        assert crowding_of(40) == 1
    assert crowding_of(40) == 0


def test_a_chips_alert_keeps_its_chip_and_pages_once_while_rules_keep_probes_off_the_other_chips() -> None:
    fabric = FABRIC | {"pods": 4, "tors_per_pod": 3, "spines_per_plane": 2, "borders": 2, "spine_chips": 3}
    fault = {"at": 1, "kind": "loss", "switch": "spine-0-0", "chip": 1, "rate": 0.02, "stage": "egress"}
    rules = [{"at": 9, "kind": "rack_excluded", "switch": f"tor-{pod}-{n}"} for pod in (1, 2, 3) for n in range(3)]
    fields = {"duration": 30, "fabric": fabric, "cluster": {"analyzers": 1}, "events": [fault, *rules]}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert {(alert.switch, alert.chip, alert.grew) for alert in record.claims} == {("spine-0-0", 1, None)}
