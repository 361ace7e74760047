from pathlib import Path

import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Controls
from hopsight.plan.racks import RackShares
from hopsight.plan.restriction import Restriction
from hopsight.plan.site import Site
from hopsight.topology.load import load_fabric

IN_RACKS = Path(__file__).parents[2] / "drills" / "topologies" / "probers-in-racks.yaml"
NEAR = {"prober-0": "tor1-2", "prober-1": "tor2-2"}
FAR = ["tor3-1", "tor3-2", "tor4-1", "tor4-2"]


@pytest.mark.parametrize("at_work", [["prober-0"], ["prober-1"], ["prober-0", "prober-1"]])
def test_every_rack_is_probed_once_and_a_probers_own_pod_only_by_that_prober(at_work: list[str]) -> None:
    fabric = load_fabric(IN_RACKS)
    shares, probed = RackShares(Site.of(fabric, Promise(), Probing(), bytes(16))), []
    for position, prober in enumerate(at_work):
        limits = Restriction.of(fabric, Controls(), shares.reached[fabric.prober_names.index(prober)]).rack_limit
        own = [fabric.names[fabric.first_tor + rack] for rack in shares.of(at_work, position) if limits[rack]]
        assert {*own} - {*FAR} == {NEAR[prober]}
        probed += own
    assert sorted(probed) == [*map(NEAR.get, at_work), *FAR]
