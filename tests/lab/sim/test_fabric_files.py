"""Networks from topology files. `benchmarks/each_switch.py` does the same for every switch and way."""

from pathlib import Path

import pytest

from hopsight.cli.sandbox import on_topology
from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight.lab.sim.simulation import Simulation

FILES = sorted((Path(__file__).parents[3] / "drills" / "topologies").glob("*.yaml"))


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_quiet_loss_on_a_tor_and_then_on_a_spine_is_named(file: Path) -> None:
    quiet = on_topology(file)
    spine, _, tor, *_ = quiet.fabric.switches()
    events = [
        {"at": 1, "kind": "loss", "switch": tor, "rate": 0.001, "direction": "down", "stage": "egress"},
        {"at": 4, "kind": "loss", "switch": spine, "rate": 0.001, "direction": "up"},
    ]
    scenario = Scenario.model_validate(quiet.model_dump(exclude_unset=True) | {"duration": 15, "events": events})
    assert findings_of(Simulation(scenario).run(), CAMPAIGN_CHECKS).problems == []
