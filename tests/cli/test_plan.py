"""`hopsight plan`, on the example configuration and a small fabric."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest
import yaml
from typer.testing import CliRunner

from hopsight.base.inputs import BadInput
from hopsight.cli.main import app
from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

EXAMPLE = Path(__file__).parents[2] / "deploy" / "hopsight.yaml"
FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
TWO_CLASSES = {"default": {"dscp": 0, "mark": 1}, "storage": {"dscp": 26, "mark": 27}}


def plan(*arguments: object) -> str:
    return CliRunner().invoke(app, ["plan", *map(str, arguments)], catch_exceptions=False).stdout


def costs(*arguments: object) -> dict:
    return json.loads(plan("--json", *arguments))


@pytest.fixture
def configured(tmp_path: Path) -> Callable[..., Path]:
    """Writes a configuration that has no keys yet, as before an installation."""
    (tmp_path / "topology.yaml").write_text(topology_of(Scenario(duration=1, fabric=FABRIC)).model_dump_json())

    def write(**sections: object) -> Path:
        (path := tmp_path / "hopsight.yaml").write_text(yaml.safe_dump(yaml.safe_load(EXAMPLE.read_text()) | sections))
        return path

    return write


def test_the_configurations_classes_and_promise_count_and_an_option_overrides_them(configured) -> None:
    usual = costs("--config", configured())
    two_classes = costs("--config", configured(probing={"classes": TWO_CLASSES}))
    assert two_classes["unmirrored_to_hosts"] == pytest.approx(2 * usual["unmirrored_to_hosts"], rel=0.01)
    strict = configured(promise={"loss": 0.0005})
    assert costs("--config", strict)["probe_gbit"] == pytest.approx(2 * usual["probe_gbit"], rel=0.1)
    assert costs("--config", strict, "--loss", 0.001) == usual
    assert costs(strict.with_name("topology.yaml"))["probe_gbit"] == usual["probe_gbit"]


def test_each_of_80_like_hosts_gets_its_share_of_the_probes(configured) -> None:
    found = costs("--config", configured())
    assert 80 * found["host_probes"] == pytest.approx(found["mirrored_to_hosts"] + found["unmirrored_to_hosts"], abs=40)
    assert 1 < found["host_mbit"] / (1.5 * found["needed_through_a_switch"] / 10 * 1538 * 8e-6) < 1.15


def test_under_tight_caps_it_says_so_and_asks_for_the_probers_that_would_do(configured) -> None:
    assert "Add probers" not in plan("--config", configured())
    needed_gbit = costs("--config", configured(), "--headroom", 1)["probe_gbit"]
    tight = configured(probing={"max_gbit": needed_gbit / 10})
    assert "Add probers" in plan("--config", tight) and costs("--config", tight)["probers"] in (11, 12)


def test_plan_needs_a_topology_or_a_configuration(monkeypatch) -> None:
    monkeypatch.delenv("HOPSIGHT_CONFIG", raising=False)
    with pytest.raises(BadInput, match="give a topology file, or --config"):
        plan()


def test_a_sound_fabric_with_background_loss_makes_copies_within_the_planned_range() -> None:
    file, noise = EXAMPLE.parents[1] / "drills/topologies/rail-with-spines.yaml", {"loss": 2e-6, "mirror_loss": 0.01}
    scenario = Scenario.model_validate(
        on_topology(file).model_dump(exclude_unset=True) | {"duration": 10, "noise": noise}
    )
    planned, made = costs(file), Simulation(scenario).run().run.copies_sent / scenario.duration
    assert 2 * planned["copies"] < made < planned["most_copies"]
    assert f"{planned['copies']:,} at least" in plan(file) and f"{planned['most_copies']:,} at most" in plan(file)


def test_each_tiers_copies_are_given_beside_its_mirrors_limit(tmp_path: Path) -> None:
    limit = {"at": 0, "kind": "mirror_limit", "switch": "tor-*", "per_second": 5000}
    scenario = Scenario(duration=1, fabric=FABRIC | {"mirror_egress": False}, events=[limit], states_limits=True)
    (file := tmp_path / "topology.yaml").write_text(topology_of(scenario).model_dump_json())
    loads = {load["tier"]: load for load in costs(file)["mirrors"]}
    assert (loads["tor"]["peak"], loads["leaf"]["peak"]) == (5000, None)
    assert 2 * 3 * 10 < loads["tor"]["steady"] < 100  # ten NICs' census, there and back
    assert "for follow-up: tor." in plan(file)
