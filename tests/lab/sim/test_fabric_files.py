"""Networks from topology files. `benchmarks/each_switch.py` does the same for every switch and way."""

from pathlib import Path

import pytest

from hopsight.cli.sandbox import on_topology
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.simulation import Simulation

FILES = sorted((Path(__file__).parents[3] / "drills" / "topologies").glob("*.yaml"))


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_quiet_loss_on_a_tor_and_then_on_a_spine_is_named(file: Path) -> None:
    quiet = on_topology(file)
    spine, tor = "spine1", next(name for name in quiet.fabric.switches() if quiet.fabric.tier_of(name) == "tor")
    events = [
        {"at": 1, "kind": "loss", "switch": tor, "rate": 0.001, "direction": "down", "stage": "egress"},
        {"at": 4, "kind": "loss", "switch": spine, "rate": 0.001, "direction": "up"},
    ]
    scenario = Scenario.model_validate(quiet.model_dump(exclude_unset=True) | {"duration": 15, "events": events})
    assert findings_of(Simulation(scenario).run(), CAMPAIGN_CHECKS).problems == []


@pytest.mark.parametrize(
    ("name", "unobserved", "partial", "untested"),
    [
        ("empty-rack", {"leaf5"}, set(), "and their links: leaf5"),
        ("prober-under-leaf", set(), {"leaf1"}, "above the racks, on: leaf1"),
        ("two-ips-peer-link", set(), set(), "one level: leaf1 to leaf2, leaf3 to leaf4"),
    ],
)
def test_what_is_not_probed_is_reported_and_the_rest_is_healthy(name, unobserved, partial, untested) -> None:
    scenario = on_topology(FILES[0].with_stem(name)).model_copy(update={"duration": 12})
    reading = next(reading for reading in Simulation(scenario).run().coverage if reading.seen_at == 12)
    assert (reading.unobserved, reading.partial) == (unobserved, partial)
    assert any(caveat.endswith(untested) for caveat in reading.caveats)
