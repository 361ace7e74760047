"""One prober is down, and the borders lose some of their copies."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 4, "hosts_per_tor": 8}


def named(missing: float, loss: dict, **fabric: object) -> set[str]:
    events = [
        {"kind": "kill", "process": "prober-0", "at": 0, "for": 8},
        {"kind": "mirror_loss", "switch": "border-*", "rate": missing, "at": 0},
        {"direction": "up", "rate": 0.002, "at": 1, "for": 7} | loss,
    ]
    record = Simulation(
        Scenario.model_validate({"duration": 8, "seed": 1, "fabric": FABRIC | fabric, "events": events})
    ).run()
    return {alert.switch for alert in record.alerts}


@pytest.mark.parametrize("missing", [0.05, 0.15, 0.3])
def test_the_other_probers_own_loss_names_no_border(missing):
    assert not named(missing, {"kind": "prober_loss", "prober": "prober-1"})


def test_a_borders_own_loss_still_names_it():
    assert named(0.15, {"kind": "loss", "switch": "border-1"}) == {"border-1"}


@pytest.mark.parametrize(
    ("loss", "switches"),
    [
        ({"kind": "loss", "switch": "border-1", "stage": "egress"}, {"border-1"}),
        ({"kind": "prober_loss", "prober": "prober-1"}, set()),
    ],
    ids=["the border's", "the prober's"],
)
def test_without_egress_copies_loss_on_the_way_to_the_other_prober_is_told_from_its_own(loss, switches):
    assert named(0.01, loss | {"rate": 0.05}, mirror_egress=False) == switches


@pytest.mark.parametrize("part", [{}, {"peer": "prober-0"}], ids=["the switch", "the link"])
def test_a_top_switch_is_listed_beside_its_link_to_the_only_prober(part: dict, causes_paged) -> None:
    loss = {"at": 1, "kind": "loss", "switch": "border-1", "rate": 0.13, "direction": "down", "eats_mirror": True}
    loss |= part
    fabric = FABRIC | {"levels": 2, "pods": 1, "tors_per_pod": 6, "borders": 3}
    fields = {"seed": 1, "duration": 6, "fabric": fabric, "cluster": {"probers": 1, "analyzers": 1}, "events": [loss]}
    record = Simulation(Scenario.model_validate(fields)).run()
    assert causes_paged(record) == [{("fault", "border-1"), ("link", "border-1", "prober-0")}]
