"""How cells are dealt out among localizers."""

from collections import Counter
from itertools import chain

import pytest

from hopsight.base.config import localizer_name
from hopsight.cluster.holders import machine_of
from hopsight.localizer.cells.placement import Placement, filled, homes

SIZES = [(5, 3, 1), (7, 2, 2), (17, 6, 2), (25, 8, 2), (13, 4, 3), (90, 30, 2)]  # cells, machines, localizers on each


def localizers(machines: int, each: int) -> list[str]:
    return [localizer_name(f"analyzer-{machine}", number) for machine in range(machines) for number in range(each)]


def spread(placement: Placement, names: list[str]) -> int:
    """How many more cells the busiest has than the idlest."""
    loads = Counter(chain.from_iterable(placement))
    return max(loads.values()) - min(loads[name] for name in names)


@pytest.mark.parametrize(("cells", "machines", "each"), SIZES)
def test_cells_are_spread_evenly_with_each_on_two_machines(cells: int, machines: int, each: int) -> None:
    placement = homes(cells, names := localizers(machines, each))
    assert all(len(set(map(machine_of, holders))) == len(holders) == 2 for holders in placement)
    assert spread(placement, names) <= 1 and spread([holders[:1] for holders in placement], names) <= 1
    assert placement == homes(cells, names[::-1])


@pytest.mark.parametrize(("cells", "machines", "each"), SIZES)
def test_losing_a_machine_moves_only_its_cells_and_evenly(cells: int, machines: int, each: int) -> None:
    before = homes(cells, names := localizers(machines, each))
    for lost in set(map(machine_of, names)):
        after = filled(before, live := [name for name in names if machine_of(name) != lost])
        for old, new in zip(before, after, strict=True):
            kept = [name for name in old if name in live]
            assert new[: len(kept)] == kept and len(set(new)) == 2
        assert spread(after, live) <= 1


def test_the_last_localizer_holds_every_cell() -> None:
    assert filled(homes(5, localizers(4, 1)), ["analyzer-3"]) == [["analyzer-3"]] * 5


def test_no_owner_has_a_second_cell_while_a_standby_could_take_it() -> None:
    placement = homes(7, [f"analyzer-{machine}{process}" for machine in range(6) for process in ("", "/1")])
    assert not {owner for owner, _ in placement} & {standby for _, standby in placement}
