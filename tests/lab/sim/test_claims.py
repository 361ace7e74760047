"""One fault is told once, and its alert says no more than is so."""

import pytest

from hopsight.localizer.alerts.events import Events
from hopsight_lab.checks.evidence import false_alerts
from hopsight_lab.checks.precision import NEARLY_ALL
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR = {"at": 0, "kind": "loss", "switch": "tor-1-1", "stage": "egress"}
EATS = {"at": 0, "kind": "loss", "eats_mirror": True}


@pytest.mark.parametrize(
    ("events", "duration", "seeds"),
    [
        pytest.param(
            [
                TOR | {"rate": 0.01, "direction": "up"},
                EATS | {"at": 1.5, "switch": "leaf-1-1", "rate": 0.01, "direction": "up"},
            ],
            12,
            4,
            id="a leaf's fault leaves only one link of a bad ToR in view",
        ),
        pytest.param(
            [
                EATS | {"at": 0.5, "switch": "tor-1-1", "rate": 0.001, "direction": "down", "within": 3},
                TOR | {"at": 0.6, "switch": "leaf-1-1", "rate": 0.001, "direction": "down"},
            ],
            4,
            6,
            id="and no wait for the other link, nor for what lost copies leave at the far end",
        ),
        pytest.param(
            [EATS | {"switch": "border-1", "rate": 0.94, "direction": "down", "min_bytes": 1000}],
            6,
            4,
            id="nearly all is lost before the first copy",
        ),
    ],
)
def test_a_fault_is_told_once_and_truly(events: list[dict], duration: float, seeds: int) -> None:
    fields = {"duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    for seed in range(seeds):
        record = Simulation(Scenario.model_validate(fields | {"seed": seed})).run()
        findings = findings_of(record)
        assert not findings.problems
        # The checks leave out the precision of faults that are this short, or side by side.
        assert not [str(timing) for timing in findings.timings if not timing.names_part]
        kinds = {"loss", "blackhole"} if events[0]["rate"] >= NEARLY_ALL else {"loss"}
        assert {alert.kind for alert in record.claims} <= kinds


def test_a_tor_is_not_named_for_one_leafs_link_to_it_and_the_whole_of_its_other_leaf() -> None:
    link = TOR | {"at": 0.5, "switch": "leaf-1-0", "peer": "tor-1-1", "rate": 0.001}
    leaf = TOR | {"at": 0.6, "switch": "leaf-1-1", "rate": 0.001, "direction": "down"}
    fields = {"duration": 8, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": [link, leaf]}
    for seed in range(4300003, 4300043):  # it happens in one run of twenty, with the first page
        record = Simulation(Scenario.model_validate(fields | {"seed": seed})).run(until=2)
        assert not false_alerts(record), seed


@pytest.mark.parametrize(
    ("fault", "kinds"),
    [
        pytest.param(EATS | {"rate": 1, "direction": "down"}, {"loss", "blackhole"}, id="it still passes replies"),
        pytest.param({"kind": "switch_down", "every": 2, "active": 1}, {"down"}, id="it flaps"),
    ],
)
def test_a_leaf_that_was_called_down_stays_so_only_if_it_is(fault: dict, kinds: set[str], monkeypatch) -> None:
    """A page that comes before any news of the replies says `down`. That is rare, so here it is made to."""
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 100]}
    fields = {"seed": 11, "duration": 9, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": noise}
    events = [fault | {"at": 1, "switch": "leaf-1-1"}]
    simulation, true_kind = Simulation(Scenario.model_validate(fields | {"events": events})), Events.kind
    if "down" not in kinds:
        monkeypatch.setattr(Events, "kind", lambda *given: true_kind(*given) if simulation.ledger.alerts else "down")
    claims = simulation.run().claims
    assert "down" in {alert.kind for alert in claims}
    assert claims[-1].kind in kinds


def test_a_pages_rate_is_not_lowered_by_congestion_that_follows_its_fault() -> None:
    fabric = FABRIC | {"pods": 1, "spines_per_plane": 1}
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
    loss, full = TOR | {"direction": "down"}, {"at": 4, "kind": "congestion", "rate": 0.02, "direction": "down"}
    events = [
        loss | {"switch": "tor-0-0", "rate": 0.005, "for": 3},
        full | {"switch": "tor-0-0"},
        loss | {"switch": "tor-0-1", "rate": 0.001},
        full | {"switch": "tor-0-1"},
        loss | {"switch": "tor-0-2", "rate": 0.001},
        full | {"switch": "tor-0-2", "rate": 0.03, "queue_ms": 0.04},
    ]
    fields = {"seed": 1, "duration": 12, "fabric": fabric, "cluster": {"analyzers": 1}, "noise": noise}
    record = Simulation(Scenario.model_validate(fields | {"events": events})).run()
    assert not [str(problem) for problem in findings_of(record).problems if problem.check == "every_alert_precise"]


def test_a_top_switch_that_eats_half_of_what_the_only_prober_sends_it_is_alerted() -> None:
    problems = findings_of(Simulation(draw_scenario("beside-loud", 9300010)).run()).problems
    assert not [str(problem) for problem in problems if problem.check == "every_fault_alerted"]


def test_no_tor_is_paged_whose_hosts_drop_probes_just_while_its_mirror_flickers() -> None:
    assert not Simulation(draw_scenario("flickering-mirrors", 9410067)).run().firing
