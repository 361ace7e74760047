"""What a node works out anew for a version of the topology, and when."""

from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.cluster import rollout
from hopsight.cluster.holders import VersionsHeld
from hopsight.cluster.messages import LOCALIZER, PROBER
from hopsight.cluster.versions import Versions
from hopsight.plan.site import Site
from hopsight.topology.folding import foldings_of
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile
from hopsight_lab.network.churn import Edit, edited
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

SHAPE = Shape(pods=3, tors_per_pod=3, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=3)
WHOLE = topology_of(Scenario(duration=1, fabric=SHAPE))
POD_0, POD_1, POD_2, EVERY_CELL = 3, 4, 5, [*range(6)]


def site_of(described: TopologyFile) -> Site:
    return Site.of(build_fabric(described), Promise(), Probing(cell_size=1), b"key")


def reworded(old: str, new: str) -> TopologyFile:
    return TopologyFile.model_validate_json(WHOLE.model_dump_json().replace(f'"{old}"', f'"{new}"'))


CHANGES = {
    "a host goes": (edited(WHOLE, (Edit("host-1-1-0"),)), [POD_1]),
    "it moves": (edited(WHOLE, (Edit("", ("host-0-1-1", "tor-0-1"), ("host-0-1-1", "tor-2-2")),)), [POD_0, POD_2]),
    "it is renamed": (reworded("host-2-1-0", "another"), [POD_2]),
    "it is readdressed": (reworded(WHOLE.hosts["host-2-1-0"][0], "192.0.2.77"), [POD_2]),
    "the one that stands for other pods' goes": (edited(WHOLE, (Edit("host-0-0-0"),)), EVERY_CELL),
    "a rack is emptied": (edited(WHOLE, tuple(Edit(f"host-1-1-{host}") for host in range(3))), EVERY_CELL),
    "a link goes": (edited(WHOLE, (Edit(unlinked=("leaf-0-1", "spine-1-0")),)), EVERY_CELL),
}


@pytest.mark.parametrize(("described", "built_anew"), CHANGES.values(), ids=CHANGES)
def test_only_the_cells_that_a_change_touches_are_built_anew_and_all_are_as_if_they_were(described, built_anew):
    versions, site = Versions(site_of(WHOLE)), site_of(described)
    before = [(folding.fabric, folding.graph) for folding in versions.current.foldings()]
    after = versions.build(site).foldings()
    assert [cell for cell, folding in enumerate(after) if folding.fabric is not before[cell][0]] == built_anew
    for found, afresh in zip(after, foldings_of(site.fabric, site.graph, site.cells), strict=True):
        assert found.fabric.fingerprint == afresh.fabric.fingerprint
        assert all(map(np.array_equal, *([*it.graph, it.node_of, it.nics, it.ports] for it in (found, afresh))))


@pytest.mark.parametrize(("switches", "spread_s"), [(40, 0), (12_000, 1.8)])
def test_a_large_fleets_nodes_prepare_a_version_in_turn(switches: int, spread_s: float, monkeypatch):
    site, live = site_of(WHOLE), {PROBER: ["prober"], LOCALIZER: [f"machine-{number}" for number in range(7)]}
    monkeypatch.setattr(rollout, "TURNS_S_PER_SWITCH", rollout.TURNS_S_PER_SWITCH * switches / len(site.fabric))
    word = [("prober", VersionsHeld(PROBER, site.fabric.fingerprint, 1, []))]

    def begins_at(name: str) -> float:
        peers, asked = SimpleNamespace(name=name, live=lambda role: live.get(role, []), send=print), list[int]()
        node = rollout.Rollout(Versions(site), peers, LOCALIZER, asked.append)
        return next(now for now in np.arange(0, 5, 0.06) if node.tick(word, 1, now) or asked)

    assert [*map(begins_at, live[LOCALIZER])] == pytest.approx(np.linspace(0, spread_s, 7), abs=0.07)
