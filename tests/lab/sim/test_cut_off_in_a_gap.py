"""A whole rack falls silent while hopsight sees nothing, and the localizers then start afresh."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import WARM_UP_S, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR, IN_GAP, BACK_AT, PROMISE_S = "tor-0-1", 5, 14, 10
EATS_ALL = {"at": IN_GAP, "kind": "loss", "switch": TOR, "rate": 1, "direction": "down", "stage": "egress"}
EATS_ALL |= {"eats_mirror": True}
RACK = {"at": IN_GAP, "rack": TOR}


def no_quorum(at: float = 2) -> list[dict]:
    return [{"at": at, "for": BACK_AT - 2, "kind": "pause", "process": store} for store in ("store-0", "store-1")]


def scenario_of(*events: dict, duration: float = 28) -> Scenario:
    fields = {"seed": 9423000, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Scenario.model_validate(fields | {"events": events})


def run(*events: dict, duration: float = 28) -> Record:
    return Simulation(scenario_of(*events, duration=duration)).run()


def paged_by(record: Record, at: float) -> list[str]:
    return [alert.switch for alert in record.firing if alert.seen_at <= at]


@pytest.mark.parametrize(
    "gap",
    [
        pytest.param(no_quorum(), id="no quorum"),
        pytest.param([{"at": 2, "for": BACK_AT - 2, "kind": "pause", "process": "analyzer-0"}], id="paused"),
    ],
)
def test_a_tor_that_began_to_eat_all_for_its_hosts_is_paged(gap: list[dict]) -> None:
    record = run(EATS_ALL, *gap)
    assert paged_by(record, BACK_AT + PROMISE_S) == [alert.switch for alert in record.firing] == [TOR]


def test_a_tor_that_eats_all_for_its_hosts_is_paged_after_a_second_gap_that_came_before_the_page() -> None:
    record = run(EATS_ALL, *no_quorum(), *no_quorum(BACK_AT + 2), duration=40)
    assert not paged_by(record, 2 * BACK_AT)
    assert paged_by(record, 2 * BACK_AT + PROMISE_S) == [TOR]


def test_a_tor_that_eats_all_for_its_hosts_is_paged_if_every_localizer_was_restarted() -> None:
    record = run(EATS_ALL, {"at": 4, "for": 2, "kind": "kill", "process": "analyzer-0"}, duration=20)
    assert paged_by(record, 20) == [TOR]


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([RACK | {"kind": "host_off"}], id="hosts off"),
        pytest.param([RACK | {"kind": "host_down"}], id="hosts dead"),
        pytest.param([RACK | {"kind": "host_stall", "delay_ms": [500, 12000], "drop": 0.2}], id="stalled"),
        pytest.param([RACK | {"kind": "host_firewall"}], id="firewalled"),
        pytest.param([RACK | {"kind": "host_off"}, {"at": IN_GAP, "kind": "switch_off", "switch": TOR}], id="all off"),
        pytest.param(
            [RACK | {"kind": "host_off"}, {"at": IN_GAP, "kind": "mirror_off", "switch": TOR}], id="no mirror"
        ),
    ],
)
def test_the_tor_of_a_rack_that_fell_silent_by_itself_is_not_paged(events: list[dict]) -> None:
    assert not run(*events, *no_quorum()).alerts


def test_the_tor_of_a_rack_that_was_never_reached_is_not_paged() -> None:
    """The fault gives the same copies as a rack to which no route leads yet, which the lab does not have."""
    scenario = scenario_of(EATS_ALL, *no_quorum())
    scenario.events[0] = scenario.events[0].model_copy(update={"at": -WARM_UP_S})
    assert not Simulation(scenario).run().alerts
