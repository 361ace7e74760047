"""Seeds of earlier sweeps in which something false was said."""

from known_bugs import assert_none

from hopsight.localizer.evidence.full_size import FullSizeLosses, Spell
from hopsight_lab.checks import evidence, outcomes
from hopsight_lab.checks.catalogue import Check, problems_in
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation


def assert_holds(check: Check, seed: int, seconds: float) -> None:
    scenario = draw_scenario("production", seed)
    scenario.duration, scenario.events = seconds, [event for event in scenario.events if event.at < seconds]
    assert_none(problems_in(Simulation(scenario).run(), [check]))


def test_most_lost_probes_are_decided_while_a_border_eats_all_that_comes_from_the_probers() -> None:
    assert_holds(outcomes.outcomes_decided, 8200035, 6)


def test_an_alert_for_corruption_lists_only_its_own_probes() -> None:
    assert_holds(evidence.alert_evidence, 9300010, 4)


def test_a_leaf_that_copies_no_large_probe_is_not_named_for_those_of_another_pods_dead_leaf(monkeypatch) -> None:
    """Only now and then do the counts suggest that it takes them, so here they always do."""
    events = [
        {"at": 0, "kind": "mirror_mtu", "switch": "leaf-0-0"},
        {"at": 1, "kind": "switch_down", "switch": "leaf-1-0"},
    ]
    fabric = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
    fabric |= {"hosts_per_tor": 10, "mirror_egress": False, "erspan": 1}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
    fields = {"seed": 1, "duration": 6, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": noise, "events": events}
    simulation = Simulation(Scenario.model_validate(fields))
    sound = simulation.site.fabric.number["leaf-0-0"]
    monkeypatch.setattr(Spell, "idle_peers", lambda spell, now: {sound: True} if sound in spell.peers else {})
    monkeypatch.setattr(FullSizeLosses, "_is_lost_from_all_above", lambda *_: True)
    assert {alert.switch for alert in simulation.run().claims} == {"leaf-1-0"}
