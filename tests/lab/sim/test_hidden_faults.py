"""Faults beside a known one, or beside a switch with no mirror: found if they can be, and if not, never healthy."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
QUIET = {"at": 3, "kind": "loss", "switch": "tor-0-1", "rate": 0.001}
HOLE = {"at": 3, "kind": "blackhole", "switch": "tor-0-1", "rate": 0.05, "direction": "up"}
LEAF = {"at": 0, "kind": "loss", "switch": "leaf-0-0", "rate": 0.001, "direction": "down", "stage": "egress"}
LINK = QUIET | {"switch": "leaf-0-0", "rate": 0.15, "stage": "egress", "peer": "spine-0-0"}
DARK_LEAF = {"unmirrored": ["leaf-0-0"]}


def run(events: list[dict], fabric: dict) -> Record:
    duration = events[-1]["at"] + 10
    fields = {"fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    return Simulation(Scenario.model_validate({"duration": duration, **fields})).run()


@pytest.mark.parametrize(
    ("events", "fabric"),
    [
        pytest.param(
            [QUIET | {"switch": "leaf-0-0", "rate": 0.1, "peer": "spine-0-0"}],
            {"unmirrored": ["spine-0-0"], "pods": 3},
            id="after the copy, on a link from the dark",
        ),
        pytest.param(
            [{"at": 0, "for": 3, "kind": "switch_down", "switch": "leaf-0-0"}, HOLE | {"at": 12}],
            {},
            id="dead ends under a leaf that was down",
        ),
        *(
            pytest.param(
                [{"at": 0, "for": 3, "switch": "spine-0-0"} | earlier, LINK | {"at": 8}],
                {"erspan": 1},
                id=f"a link to a spine whose alert for {earlier['kind']} is still open",
            )
            for earlier in ({"kind": "switch_down"}, {"kind": "loss", "rate": 0.4})
        ),
        pytest.param(
            [
                LEAF | {"rate": 0.05, "direction": "any", "eats_mirror": True},
                QUIET | {"switch": "tor-0-0", "direction": "up"},
                QUIET | {"direction": "up"},
            ],
            {"erspan": 1, "mirror_egress": False, "tors_per_pod": 4},
            id="two ToRs on the one sound leaf",
        ),
    ],
)
def test_the_fault_is_found(events: list[dict], fabric: dict) -> None:
    findings = findings_of(run(events, fabric))
    assert not findings.false_alerts
    assert not [str(timing) for timing in findings.timings if timing.late]


@pytest.mark.parametrize(
    ("events", "fabric"),
    [
        pytest.param([QUIET | {"rate": 0.05, "peer": "leaf-0-0", "eats_mirror": True}], DARK_LEAF, id="either end"),
        pytest.param([HOLE], DARK_LEAF, id="replies may die in the dark"),
        pytest.param(
            [LEAF, LEAF | {"switch": "leaf-0-1", "rate": 0.05}, QUIET | {"direction": "down", "eats_mirror": True}],
            {},
            id="every leaf's drops look the same",
        ),
        pytest.param(
            [LEAF, QUIET | {"rate": 0.2, "peer": "leaf-0-0", "eats_mirror": True}],
            {},
            id="far more is lost than a known fault explains",
        ),
    ],
)
def test_a_fault_that_cannot_be_named_leaves_its_switch_not_healthy(events: list[dict], fabric: dict) -> None:
    record = run(events, fabric)
    assert not findings_of(record).false_alerts
    for reading in (reading for reading in record.coverage if 6 <= reading.seen_at <= 13):
        far_end = record.open_alert(events[-1].get("peer", ""), reading.seen_at)  # which may answer for a link
        assert "tor-0-1" in reading.not_healthy or (far_end and far_end.peer == "tor-0-1")
