"""Which arms a prober takes from each cell's orders, and how it marks them."""

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.cluster.experiments import ArmOrders, Unwrapping
from hopsight.localizer.cell import site_of
from hopsight.plan.rounds import BASELINE, NICS, SEGMENT, SWITCHES, Avoided, join, segment
from hopsight.plan.site import Site
from hopsight.prober.arms import ArmBook
from hopsight.prober.losses import PENDING
from hopsight.prober.marks import TEST_S, Marks
from hopsight.prober.orders import ORDERS_LIFE_S
from hopsight.prober.unmarked import MOST_TOLD, UnmarkedReports
from hopsight.topology.graph import UPPER, ports_of
from hopsight.topology.load import build_fabric
from hopsight.topology.numbering import numbering_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from tests.made_arms import arm, loop_at, stem_of

SHAPE = {"pods": 9, "tors_per_pod": 6, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 2}
FLEET = Site.of(build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE))), Promise(), Probing(cell_size=24), b"key")
NUMBERING, ABOVE, LAST = numbering_of(FLEET.fabric, FLEET.graph, FLEET.cells), 0, 3
CELL, TOR = site_of(FLEET, LAST), "tor-8-3"


def taken(arms: np.ndarray, cell: int = LAST, prober: int = 1) -> ArmBook:
    """By one of two probers, which have half of the racks each."""
    book = ArmBook(FLEET, NUMBERING, prober)
    book.take(cell, ArmOrders(arms), range(27 * prober, 27 * prober + 27), prober, 2, 0.0)
    book.changed_streams(0.0)
    return book


def test_each_arm_is_sent_by_one_prober_in_the_fleets_numbers():
    tor = CELL.fabric.number[TOR]
    loop, rack = loop_at(CELL, tor), tor - CELL.fabric.first_tor
    nic = int(CELL.fabric.rack_start[rack]) + 1
    loops = [arm(loop, number=1, prober=0), arm(loop, number=2, group=5), arm(loop, number=3, group=5)]
    arms = join([*loops, arm(loop[:3], [2], number=4, first=rack), arm([], number=5, first=nic, kind=NICS)])
    first, second = (taken(arms, prober=prober).arms for prober in (0, 1))
    assert (first["number"].tolist(), second["number"].tolist()) == ([1], [2, 3, 4, 5])
    assert [FLEET.fabric.names[hop] for hop in second["route"][0, :7]] == [CELL.fabric.names[hop] for hop in loop]
    assert FLEET.fabric.names[FLEET.fabric.first_tor + second["first"][2]] == TOR
    assert FLEET.fabric.nic_host[second["first"][3]] == CELL.fabric.nic_host[nic]
    assert second["unmarked"][2] == 0b11, "the ToR always copies a probe to its hosts"


def test_arms_for_a_stand_in_go_to_those_of_its_racks_that_their_route_leads_to():
    above = site_of(FLEET, ABOVE)
    stem, found = stem_of(above, above.fabric.first_tor), []
    for hops in (2, 3):
        arms = join([arm(stem[:hops], number=number, first=0) for number in range(1, 200)])
        racks = [rack for prober in (0, 1) for rack in taken(arms, ABOVE, prober).arms["first"].tolist()]
        assert len(racks) == len(arms)
        found.append({FLEET.fabric.pods[FLEET.fabric.first_tor + rack] for rack in racks})
    assert found[1] == {above.fabric.pods[stem[2]]} <= found[0] and len({*racks}) == 6


@pytest.mark.parametrize(
    "flaw",
    [{"run": 0}, {"run": 33}, {"every": 3}, {"traffic": 1}, {"rate": np.nan}, {"hops": 17}, {"hops": 6}, {"kind": 3}],
)
def test_an_arm_that_cannot_be_sent_is_counted_and_spoils_no_other(flaw):
    loop = loop_at(CELL, CELL.fabric.number[TOR])
    bad = [arm(loop, **flaw), arm([0, 1]), arm([0, 9999, 0]), arm([-1]), arm([], first=9999), arm([], first=-1)]
    book = taken(join([*bad, arm(loop, number=9, prober=1)]))
    assert book.arms["number"].tolist() == [9] and book.left_out == len(bad)


def test_the_greediest_cell_is_cut_to_the_allowance_and_a_silent_ones_arms_stop():
    book, allowance = ArmBook(FLEET, NUMBERING, 0), FLEET.rates.marked
    for cell, share in ((1, 0.2), (2, 3.0)):
        arms = join([arm([0], rate=share * allowance), arm([0], rate=allowance, marked=0)])
        book.take(cell, ArmOrders(arms), range(0), 0, 1, float(cell))
    assert book.changed_streams(2.0)["runs"] / allowance == pytest.approx([0.2, 1, 0.8, 1], rel=0.001)
    assert book.changed_streams(2.1) is None
    assert book.changed_streams(1.1 + ORDERS_LIFE_S)["ordered_by"].tolist() == [2, 2]


def test_a_cell_has_only_its_own_switches_and_racks_spared():
    tor, other = CELL.fabric.number[TOR], CELL.fabric.first_tor
    ports, first_tor = (ports_of(CELL.graph, node, UPPER)[0] for node in (tor, other)), CELL.fabric.first_tor
    orders = ArmOrders(arm([0]), Avoided((*ports,), (tor, other, 0)), ((tor - first_tor, 200.0), (0, 100.0)))
    rest, fleet_tor = ArmBook(FLEET, NUMBERING, 0).take(LAST, orders, range(0), 0, 1, 0.0), FLEET.fabric.number[TOR]
    assert rest.avoided == Avoided((ports_of(FLEET.graph, fleet_tor, UPPER)[0],), (fleet_tor,))
    assert rest.limited_racks == ((fleet_tor - FLEET.fabric.first_tor, 200.0),)


def marked_layers(arms: np.ndarray) -> list[int]:
    return [layer for layer in range(arms["hops"][0] + 1) if not arms["unmarked"][0] >> layer & 1]


def test_a_mark_begins_only_after_a_switch_that_was_shown_to_keep_it():
    marks, loop, none = Marks(len(FLEET.fabric)), loop_at(FLEET, FLEET.fabric.first_tor), np.zeros(0, np.int32)

    def widened(now: float) -> tuple[list[int], list[list[int]]]:
        tests = marks.widen(arms := arm(loop, [3, 4]), now)
        return marked_layers(arms), [marked_layers(tests[[at]]) for at in range(len(tests))]

    assert [widened(0.1 * at) for at in range(4)] == [([0, 1, 2, 3, 4], tests) for tests in ([[3]], [[2]], [[1]], [])]
    marks.hear(Unwrapping(np.int32([loop[1]]), np.int32([loop[2]])))
    assert widened(0.5) == ([2, 3, 4], [])
    marks.hear(Unwrapping(np.int32([loop[2], 10**6]), none))
    assert widened(0.6) == ([3, 4], []) and widened(TEST_S) == ([3, 4], [[3]])
    marks.hear(Unwrapping(none, np.int32(loop)))
    assert widened(TEST_S)[0] == [0, 1, 2, 3, 4]


def test_a_lost_probe_is_told_to_the_cells_that_count_it_and_many_as_a_sample():
    tor, lost = FLEET.fabric.number[TOR], np.zeros(101, PENDING)
    nic = int(FLEET.fabric.rack_start[tor - FLEET.fabric.first_tor])
    lost["flow"] = np.array([segment(NICS, nic, 1, purpose=BASELINE, marked=False)], SEGMENT)
    lost["flow"]["kind"][0], lost["hops"][0], lost["path"][0, :7] = SWITCHES, 7, loop_at(FLEET, tor)
    reports = UnmarkedReports(FLEET, NUMBERING, 1)
    told = reports.reports(lost)
    assert {cell: len(report.losses) for cell, report in told.items()} == {ABOVE: 1, LAST: 1 + MOST_TOLD}
    loopback, routed = told[LAST].losses[0], told[LAST].losses[1:]
    assert loopback["path"][:7].tolist() == loop_at(CELL, CELL.fabric.number[TOR]) and routed["probes"].sum() == 100
    assert {CELL.fabric.nic_host[nic] for nic in routed["nic"]} == {FLEET.fabric.nic_host[nic]}
    assert [report.number for report in reports.reports(lost[:0], to_all=True).values()] == [2, 1, 1, 2]
