from collections import Counter

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.plan import NICS, PROBE, RACKS, ROUTES, SEGMENT, Burst, Flow, Plan, expand, flow_of

segments = st.lists(
    st.tuples(
        st.sampled_from([NICS, RACKS, ROUTES]),
        st.integers(1, 200),
        st.integers(0, 2),
        st.integers(1, 4),
        st.integers(0, 10**9),
    ),
    min_size=1,
    max_size=5,
)


def plan_of(rows) -> Plan:
    return Plan(0, 7, np.array([(kind, 1, 8, 0, *rest, 0) for kind, *rest in rows], SEGMENT))


def plain_targets(site, rows):
    start = site.fabric.rack_start.tolist()
    for kind, count, first, span, cursor in rows:
        for lap, step in (divmod(cursor + i, span) for i in range(count)):
            item = first + step
            if kind == RACKS:
                yield start[item] + (lap + item) % (start[item + 1] - start[item]), -1
            else:
                yield (item, -1) if kind == NICS else (-1, item)


@settings(deadline=None)
@given(rows=segments, slices=st.integers(1, 30))
def test_the_slices_together_are_the_plain_expansion(site, rows, slices):
    plan, parts = Plan.decode(plan_of(rows).encode()), []
    for part in range(slices):
        out = np.zeros(plan.count // slices + len(rows), PROBE)
        filled = expand(plan.segments, 7, part, slices, 0, plan.count, site.fabric.rack_start, site.tours.table, out)
        parts += out[:filled].tolist()
    whole = plan.probes(site.fabric, site.tours.table, 0, plan.count)
    assert sorted(parts) == whole.tolist()
    assert whole[["nic", "route"]].tolist() == list(plain_targets(site, rows))


def test_racks_get_equal_shares_whatever_their_size(site):
    probes = plan_of([(RACKS, 6000, 0, 6, 0)]).probes(site.fabric, site.tours.table, 0, 6000)
    assert set(Counter(site.fabric.nic_switch[probes["nic"]].tolist()).values()) == {1000}
    assert len(set(probes["nic"].tolist())) == len(site.fabric.nic_address)


def test_a_burst_keeps_its_flow(site):
    flows = [Flow(20000, 512, 3), Flow(20001, 8, -1, (0, 2, 1))]
    plan = Plan.of_bursts(0, [Burst(flow, 5) for flow in flows])
    sent = [flow_of(probe, plan.routes) for probe in plan.probes(site.fabric, site.tours.table, 0, 10)]
    assert sent == [flows[0]] * 5 + [flows[1]] * 5


def test_a_plan_for_another_fabric_does_not_fit(site):
    for flow in (Flow(20000, 8, 10**6), Flow(20000, 8, -1, (0, 10**6))):
        assert not Plan.of_bursts(0, [Burst(flow, 1)]).fits(site.fabric, site.tours.table)
