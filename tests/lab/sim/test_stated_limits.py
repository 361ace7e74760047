"""A mirror whose limit the topology gives need not be overrun to learn it."""

import numpy as np
import pytest

from hopsight.localizer.evidence.policers import COPIES
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 30}
LIMIT = {"at": 0, "kind": "mirror_limit", "switch": "tor-*", "per_second": 20_000, "burst": 2000}
FAULT = {"at": 1, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "direction": "up"}


def scenario(is_stated: bool) -> Scenario:
    fabric = FABRIC | {"erspan": 1, "mirror_egress": False}
    fields = {"duration": 11, "fabric": fabric, "cluster": {"analyzers": 1}, "states_limits": is_stated}
    return Scenario.model_validate(fields | {"events": [LIMIT, FAULT]})


@pytest.mark.parametrize("is_stated", [True, False])
def test_only_an_unstated_limit_is_overrun(is_stated: bool) -> None:
    [timing] = findings_of((simulation := Simulation(scenario(is_stated))).run(until=11)).timings
    policers = simulation.localizers["analyzer-0"].cells[0].decider.watch.evidence.policers
    assert not timing.late
    assert np.isfinite(policers.limits[COPIES]).any() != is_stated


def test_a_limit_makes_another_version_of_the_topology() -> None:
    stated, unstated = (build_fabric(topology_of(scenario(is_stated))) for is_stated in (True, False))
    assert stated.fingerprint != unstated.fingerprint and not len(unstated.mirror_limit)
