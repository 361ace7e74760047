"""Arms in a plan, against the packets that are really written."""

from dataclasses import replace

import msgpack
import numpy as np
import pytest

from hopsight.plan.arms import NO_ARMS
from hopsight.plan.rounds import NICS, Plan, join, segment, side_by_side, unmarked_points
from hopsight.prober.writer import Writer
from tests.made_arms import arm, loop_at, rows_of, stem_of


def layers_of(packet: bytes) -> list[tuple[int, int]]:
    """Each header's destination and DSCP, from the outside in."""
    own = int.from_bytes(packet[16:20]), packet[1] >> 2
    return [own, *layers_of(packet[20:])] if packet[9] == 4 else [own]


@pytest.mark.parametrize("large", [False, True])
def test_each_layer_has_its_own_mark(site, write, large):
    fabric, tor = site.fabric, site.fabric.first_tor + 1
    loop, stem = loop_at(site, tor), stem_of(site, tor)[:-1]
    arms = join([arm(loop, [2, 3, 4], large=large, run=2), arm(stem, [2, 3], first=1, large=large)])
    _, sent, packets, _ = write(rows_of(arms, 3), arms=arms)
    plan = Plan.decode(sent.plan.encode())
    assert plan.fits(fabric, site.graph) and len(packets) == 9
    planned = plan.probes(site.routing, np.arange(9))
    for index, (packet, probe) in enumerate(zip(packets, planned, strict=True)):
        route, marks = (loop, [0, 0, 1, 1, 1, 0, 0, 0]) if index < 6 else (stem, [0, 0, 1, 1])
        target = fabric.prober_address[0] if index < 6 else fabric.nic_address[probe["nic"]]
        assert layers_of(packet) == list(zip([*fabric.address[route], target], marks, strict=True))
        assert probe["route"][: probe["hops"]].tolist() == route and (len(packet) == 1500) == large
        assert packet == Writer(site, 0).packet_as_sent(plan, sent.first + index)
    assert fabric.nic_switch[planned["nic"][6:]].tolist() == [tor] * 3


def test_a_layers_mark_decides_an_ingress_copy_and_the_egress_copy_before_it(site):
    arms = arm(loop_at(site, site.fabric.first_tor), [2, 3, 4])
    points = unmarked_points(Plan.of(0, rows_of(arms, 1)).segments[0], arms)
    assert [point for point in range(14) if not points >> point & 1] == [3, 4, 5, 6, 7, 8]


def test_a_plan_from_before_there_were_arms_has_none():
    rows = Plan.of(0, [segment(NICS, 0, 5)]).segments
    plan = Plan.decode(msgpack.packb([0, rows.tobytes(), 1, [[], [], []], 0, 0, []]))
    assert plan.arms is NO_ARMS and plan.segments.tolist() == rows.tolist() and len(rows.tobytes()) == 40


def test_rounds_side_by_side_keep_their_own_arms(site):
    tables = [join([arm([0], number=number), arm([1], number=number + 1)]) for number in (1, 3)]
    plans = [replace(Plan.of(0, rows_of(arms, 1)), arms=arms) for arms in tables]
    segments, arms = side_by_side([plans[0], Plan.of(0, [segment(NICS, 0, 5)]), plans[1]])
    assert arms["number"][segments["via"][[0, 1, 3, 4]]].tolist() == [1, 2, 3, 4]
    assert plans[1].segments["via"].tolist() == [0, 1]


def test_an_arm_that_would_be_read_out_of_bounds_does_not_fit(site):
    loop = loop_at(site, site.fabric.first_tor)
    bad = arm([]), arm([0, len(site.fabric), 0]), arm(loop[:-1]), arm(loop, first=0), arm(loop, run=33)
    for arms in (*bad, arm(loop, hops=17)):
        assert not replace(Plan.of(0, rows_of(arms, 1)), arms=arms).fits(site.fabric, site.graph)
    assert not Plan.of(0, rows_of(arm(loop), 1)).fits(site.fabric, site.graph)
