"""Times when nothing comes back: from the whole wire, or from a whole rack."""

import pytest

from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 10}


def alerts_after(*events: dict, seed: int = 0) -> dict[str, tuple[float, str]]:
    fields = {"seed": seed, "duration": 9, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    return {a.switch: (a.seen_at, a.kind) for a in Simulation(Scenario.model_validate(fields)).run().firing}


def test_garbage_does_not_keep_a_prober_waiting_for_replies_that_were_lost() -> None:
    garbage = {"at": 0, "kind": "garbage", "per_second": 2000}
    cut = {"at": 1, "for": 0.3, "kind": "switch_down", "switch": "border-0"}
    assert alerts_after(garbage, cut, {"at": 3, "kind": "loss", "switch": "tor-1-1", "rate": 0.01})["tor-1-1"][0] < 6


@pytest.mark.parametrize("seed", range(2))
def test_a_tor_that_passes_nothing_to_its_hosts_is_named_while_dead_flows_still_pour_in(seed: int) -> None:
    total = {"at": 1, "kind": "loss", "switch": "tor-1-1", "rate": 1, "direction": "down", "stage": "egress"}
    seen_at, kind = alerts_after(total, seed=seed)["tor-1-1"]
    assert seen_at < 7 and kind == "loss"
