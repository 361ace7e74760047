from collections import Counter

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.plan import DENSE, NICS, RACKS, ROUTES, RUN, SEGMENT, Burst, Flow, Plan, flow_of
from hopsight.prober.rows import FLIGHT, Round
from hopsight.prober.writer import Writer
from hopsight.wire.trains import unpack

segments = st.lists(
    st.tuples(
        st.sampled_from([NICS, RACKS, ROUTES]),
        st.integers(1, 2000),
        st.integers(0, 2),
        st.integers(1, 4),
        st.integers(0, 10**9),
    ),
    min_size=1,
    max_size=5,
)


def plan_of(rows, sticky_round: int = 0) -> Plan:
    return Plan(
        0, 7, np.array([(kind, 1, 8, sticky_round * (kind == RACKS), *rest, 0) for kind, *rest in rows], SEGMENT)
    )


def plain_targets(site, rows):
    start = site.fabric.rack_start.tolist()
    for kind, count, first, span, cursor in rows:
        run = RUN if kind == RACKS and count >= DENSE * span else 1
        for turn, taken in (divmod(cursor + i, run) for i in range(count)):
            lap, item = turn // span, first + turn % span
            if kind == RACKS:
                yield start[item] + (lap * run + taken + item) % (start[item + 1] - start[item]), -1
            else:
                yield (item, -1) if kind == NICS else (-1, item)


@settings(deadline=None)
@given(rows=segments)
def test_the_expansion_is_the_plain_one(site, rows):
    plan = Plan.decode(plan_of(rows).encode())
    whole = plan.probes(site.fabric, site.tours.table, 0, plan.count)
    assert whole[["nic", "route"]].tolist() == list(plain_targets(site, rows))
    assert (
        plan.probes(site.fabric, site.tours.table, plan.count // 3, plan.count).tolist()
        == whole.tolist()[plan.count // 3 :]
    )


@settings(deadline=None)
@given(rows=segments, slices=st.integers(1, 30), sticky_round=st.sampled_from([0, 1, 65535]))
def test_the_slices_sent_are_together_the_expansion(site, rows, slices, sticky_round):
    plan, fabric, packets = plan_of(rows, sticky_round), site.fabric, []
    writer, sent = (
        Writer(fabric, site.tours.table, site.probing, site.tokens, 0),
        Round(0, plan, slices, np.zeros(plan.count, FLIGHT)),
    )
    for sent.slices_sent in range(slices):
        part = [packet for lot, _ in writer.next_slice(sent) for packet in unpack(lot)]
        assert len(part) <= plan.count // slices + len(rows) * RUN, "the slices are about even"
        assert all(packet[1] >> 2 == site.probing.dscp for packet in part), "the plan marks them all"
        packets += [packet[-48:] for packet in part]
    probes = plan.probes(fabric, site.tours.table, 0, plan.count)
    addresses = np.where(probes["nic"] < 0, fabric.prober_address[0], fabric.nic_address[probes["nic"]])
    on_wire = sorted((int.from_bytes(p[40:]), int.from_bytes(p[16:20]), int.from_bytes(p[20:22])) for p in packets)
    assert on_wire == list(zip(range(plan.count), addresses.tolist(), probes["port"].tolist(), strict=True))
    assert sent.rows["target"].tolist() == np.where(probes["nic"] < 0, -1 - probes["route"], probes["nic"]).tolist()


def test_racks_get_equal_shares_whatever_their_size(site):
    probes = plan_of([(RACKS, 9600, 0, 6, 0)]).probes(site.fabric, site.tours.table, 0, 9600)
    assert set(Counter(site.fabric.nic_switch[probes["nic"]].tolist()).values()) == {1600}
    assert len(set(probes["nic"].tolist())) == len(site.fabric.nic_address)


def test_a_round_that_ends_within_a_run_is_made_up_for_by_the_next(site):
    plan = plan_of([(RACKS, 6000, 0, 6, 0), (RACKS, 6000, 0, 6, 6000)])
    racks = site.fabric.nic_switch[plan.probes(site.fabric, site.tours.table, 0, 12000)["nic"]].tolist()
    assert all(abs(count - 1000) <= RUN / 2 for count in Counter(racks[:6000]).values())
    assert set(Counter(racks).values()) == {2000}


def test_a_burst_keeps_its_flow(site):
    flows = [Flow(20000, 512, 3), Flow(20001, 8, -1, (0, 2, 1))]
    plan = Plan.of_bursts(0, [Burst(flow, 5) for flow in flows])
    sent = [flow_of(probe, plan.routes) for probe in plan.probes(site.fabric, site.tours.table, 0, 10)]
    assert sent == [flows[0]] * 5 + [flows[1]] * 5


def test_a_plan_for_another_fabric_does_not_fit(site):
    for flow in (Flow(20000, 8, 10**6), Flow(20000, 8, -1, (0, 10**6))):
        assert not Plan.of_bursts(0, [Burst(flow, 1)]).fits(site.fabric, site.tours.table)
