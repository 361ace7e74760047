from pathlib import Path

import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Controls
from hopsight.plan.racks import RackShares, share_of, stretches_of
from hopsight.plan.restriction import Restriction
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric, load_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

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


def racks_by_prober(listed: int, absent: tuple[int, ...], in_one_stretch: bool = False) -> dict[str, set[int]]:
    shape = Shape(pods=4, tors_per_pod=28, leaves_per_pod=1, spines_per_plane=1, borders=1, hosts_per_tor=1)
    fabric = build_fabric(topology_of(Scenario(duration=1, fabric=shape, cluster={"probers": listed})))
    shares = RackShares(Site.of(fabric, Promise(), Probing(), bytes(16)))
    at_work = sorted(f"prober-{number}" for number in range(listed) if number not in absent)
    own = {name: shares.of(at_work, position, in_one_stretch) for position, name in enumerate(at_work)}
    assert sorted(rack for racks in own.values() for each in stretches_of(racks) for rack in each) == [*range(112)]
    return {name: {rack for rack in range(112) if rack in racks} for name, racks in own.items()}


@pytest.mark.parametrize(("listed", "absent"), [(8, (0,)), (8, (1,)), (8, (7,)), (8, (2, 5)), (5, (2,)), (12, (10,))])
def test_among_many_probers_only_the_racks_of_those_that_fail_change_hands(listed: int, absent: tuple[int, ...]):
    before, after = racks_by_prober(listed, ()), racks_by_prober(listed, absent)
    assert all(before[name] <= racks for name, racks in after.items())
    assert max(map(len, after.values())) - min(map(len, after.values())) <= 2


@pytest.mark.parametrize(("absent", "is_upgrading"), [((1,), True), ((1, 3, 5), False)])
def test_shares_are_even_stretches_beside_an_earlier_release_or_with_many_away(absent, is_upgrading):
    shares = [*racks_by_prober(8, absent, is_upgrading).values()]
    assert shares == [{*share_of(range(112), at, len(shares))} for at in range(len(shares))]
