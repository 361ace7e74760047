"""Each fabric's probers have a plan of their own, which the localizers must allow for."""

from pathlib import Path

import numpy as np
import yaml

from hopsight.base.config import Probing, Promise
from hopsight.cluster.messages import COUNT, Baseline
from hopsight.localizer.evidence.baseline import Baselines
from hopsight.plan.rates import lean_pace, plan_rates
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile

BUILDINGS = Path(__file__).parents[2] / "drills" / "topologies" / "fleets" / "two-buildings.yaml"


def with_one_busy_building() -> Site:
    """The first building has twelve more racks."""
    wiring = yaml.safe_load(BUILDINGS.read_text())
    for at in range(12):
        tor = {"name": f"more{at}", "address": f"10.9.0.{at + 1}", "mac": f"02:00:00:00:09:{at:02x}", "mirror": {}}
        wiring["switches"].append(tor | {"ports": ["a-spine1", "a-spine2"]})
        for spine in wiring["switches"][:2]:
            spine["ports"].append(tor["name"])
    fabric = build_fabric(TopologyFile.model_validate(wiring))
    sites = (Site.of(fabric, Promise(loss=loss), Probing(), bytes(32)) for loss in np.geomspace(1e-3, 2e-4, 12))
    return next(site for site in sites if site.seen_by(0).rates.is_busy)


def test_a_fleet_is_busy_if_one_of_its_fabrics_is(monkeypatch) -> None:
    monkeypatch.setattr("hopsight.plan.rates.BUSY_RATE", 40_000)
    site = with_one_busy_building()
    assert not plan_rates(site.promise, site.probing, site.fabric).is_busy and not site.seen_by(1).rates.is_busy
    assert site.rates.is_busy


def test_a_prober_sheds_if_it_is_under_its_own_lean_pace() -> None:
    site = Site.of(
        build_fabric(TopologyFile.model_validate(yaml.safe_load(BUILDINGS.read_text()))),
        Promise(),
        Probing(),
        bytes(32),
    )
    baselines, counters = Baselines(site, 0.0), {"pace_percent": 100 * lean_pace(site.rates) + 5}
    racks, hosts = np.zeros((2, 1, 2), np.float32), np.zeros((2, 3), np.int32)
    told = Baseline(0.5, 0, racks, np.zeros(0, COUNT), hosts, np.zeros(0, np.int32), False, counters)
    baselines.hear("prober-0", told, 1.0)
    assert not baselines.is_shed(1.0)
    baselines.hear("prober-0", told._replace(lean_pace=lean_pace(site.rates) + 0.2), 1.5)
    assert baselines.is_shed(1.5)
