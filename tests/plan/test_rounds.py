"""A plan's probes against a plain reading of its rows, and against the packets that are really written."""

from collections import Counter
from dataclasses import replace

import msgpack
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.analyzer.paths import describe_probe
from hopsight.base.records import Intent, Outcome, Seal
from hopsight.plan.rounds import LOWEST_PORT, NICS, RACKS, SWITCHES, Avoided, Plan, runs_before, segment, step_of
from hopsight.topology.graph import LOWER, UPPER, ports_of
from hopsight.wire.octets import mix

KEYS = st.integers(0, 1 << 36)
routed_rows = st.lists(
    st.builds(
        segment, st.sampled_from([NICS, RACKS]), st.integers(0, 2), st.integers(1, 300), span=st.integers(1, 4),
        run=st.integers(1, 4), large=st.booleans(), port=st.sampled_from([0, 20000]), key=KEYS,
    ),
    min_size=1,
    max_size=5,
)  # fmt: skip


def all_of(site, plan: Plan) -> np.ndarray:
    return plan.probes(site.routing, np.arange(plan.count))


def plain_nics(site, plan: Plan):
    start = site.fabric.rack_start.tolist()
    for kind, first, span, key, runs, run in plan.segments[["kind", "first", "span", "key", "runs", "run"]].tolist():
        for lap, place in (divmod(key + number, span) for number in range(runs)):
            item = first + place
            if kind == RACKS:  # each lap of the racks starts elsewhere, and so does each turn through a rack
                item = first + (place + (mix(~lap) >> 8)) % span
                turn, at = divmod(lap + item - first, nics := start[item + 1] - start[item])
                item = start[item] + (at + (mix(turn) >> 8)) % nics
            yield from [item] * run


@settings(deadline=None)
@given(rows=routed_rows)
def test_the_expansion_is_the_plain_one(site, rows):
    plan = Plan.decode(Plan.of(0, rows).encode())
    assert plan.fits(site.fabric, site.graph)
    whole = all_of(site, plan)
    assert whole["nic"].tolist() == list(plain_nics(site, plan))
    assert whole["port"].min() >= LOWEST_PORT
    some = np.arange(plan.count)[::-3]
    assert (plan.probes(site.routing, some) == whole[some]).all()


@settings(deadline=None)
@given(rows=routed_rows, slices=st.integers(1, 10))
def test_the_slices_sent_are_together_the_expansion(site, write, rows, slices):
    _, sent, packets, _ = write(rows, slices)
    probes = all_of(site, sent.plan)
    on_wire = [(int.from_bytes(p[40:48]), int.from_bytes(p[16:20]), int.from_bytes(p[20:22]), len(p)) for p in packets]
    planned = site.fabric.nic_address[probes["nic"]].tolist(), probes["port"].tolist(), 40 + probes["payload"]
    assert on_wire == list(zip(range(sent.first, sent.first + len(probes)), *planned, strict=True))
    assert sent.rows[["nic", "port"]].tolist() == probes[["nic", "port"]].tolist()


@settings(deadline=None)
@given(runs=st.integers(1, 500), steps=st.integers(1, 200), key=KEYS)
def test_runs_are_spread_evenly_and_each_knows_its_step(runs, steps, key):
    (row,) = Plan.of(0, [segment(NICS, 3, runs, key=key)]).segments
    edges = [runs_before(row, at, steps) for at in range(steps + 1)]
    assert (edges[0], edges[-1]) == (0, runs) and np.ptp(np.diff(edges)) <= 1
    assert [step_of(row, run, steps) for run in range(runs)] == np.repeat(range(steps), np.diff(edges)).tolist()


def test_racks_get_equal_shares_whatever_their_size(site):
    nics = all_of(site, Plan.of(0, [segment(RACKS, 0, 9600, span=6)]))["nic"]
    assert set(Counter(site.fabric.nic_switch[nics].tolist()).values()) == {1600}
    assert len(set(nics.tolist())) == len(site.fabric.nic_address)


@pytest.mark.parametrize(("racks", "every"), [(2, 2), (3, 3), (5, 5), (6, 7)])
def test_a_sample_of_ids_is_spread_evenly_over_the_racks(site, racks, every):
    nics = all_of(site, Plan.of(0, [segment(RACKS, 0, 400 * racks * every, span=racks)]))["nic"][::every]
    assert np.bincount(site.rack_of[nics]).max() < 480


def test_a_run_keeps_its_flow_and_the_next_takes_another(site):
    ports = all_of(site, Plan.of(0, [segment(NICS, 3, 100, run=4)]))["port"].reshape(100, 4)
    assert (ports == ports[:, :1]).all() and len(set(ports[:, 0].tolist())) > 95


@pytest.mark.parametrize(
    "rows",
    [
        [segment(NICS, 10**6, 1)],
        [segment(NICS, -1, 1)],
        [segment(NICS, 0, 1, span=0)],
        [segment(NICS, 0, 1, run=0)],
        [segment(RACKS, 5, 1, span=2)],
        [segment(3, 0, 1)],
        pytest.param([segment(SWITCHES, 0, 1, span=3, visits=1)], id="two levels"),
        pytest.param([segment(SWITCHES, 15, 1)], id="across a ToR"),
        pytest.param([segment(SWITCHES, 15, 1, visits=6)], id="too many hops"),
        [segment(SWITCHES, 0, 1, via=10**6)],
        pytest.param([segment(NICS, 0, 1, marked=False), segment(NICS, 0, 1)], id="marked after unmarked"),
    ],
)
def test_rows_that_would_lead_a_compiled_loop_astray_do_not_fit(site, rows):
    assert not Plan.of(0, rows).fits(site.fabric, site.graph)


@pytest.mark.parametrize(
    "change",
    [{"topology": 1}, {"prober": 99}, {"steps": 0}, {"avoided": Avoided((10**6,))}, {"avoided": Avoided((), (-1,))}],
)
def test_a_plan_for_another_fabric_does_not_fit(site, change):
    assert not replace(Plan.of(0, [segment(NICS, 0, 1)]), **change).fits(site.fabric, site.graph)


def test_trace_gives_the_route_in_a_loopbacks_bytes_whatever_its_round_avoided(site, write):
    fabric, graph, tor = site.fabric, site.graph, site.fabric.first_tor
    names = dict(zip(fabric.address.tolist(), fabric.names, strict=True))
    rows = [
        segment(SWITCHES, tor, 30, span=6, visits=5, key=7),
        segment(SWITCHES, 2, 20, span=4, run=2, key=11),
        segment(SWITCHES, 6, 10, via=ports_of(graph, 6, LOWER)[1], large=True),
    ]
    plans, packets, batch = [], [], 1 << 40
    for number, avoided in enumerate([Avoided(), Avoided((ports_of(graph, tor, UPPER)[0],)), Avoided((), (3, 11))]):
        written = write(rows, first=batch + len(packets), avoided=avoided, round=number)
        plans, packets = [*plans, written.round.plan], packets + written.packets
    none = np.zeros(0, np.uint32)
    seal = Seal(Intent(batch, len(packets), Plan.joined(plans).encode()), Outcome.answered, none, none)
    traced = [describe_probe(fabric, seal, batch + index)["route"] for index in range(len(packets))]
    for route, packet in zip(traced, packets, strict=True):
        assert route == [names[int.from_bytes(packet[20 * hop + 16 : 20 * hop + 20])] for hop in range(len(route))]
        assert packet[20 * len(route) + 9] == 6, "and then comes the SYN"
    assert traced[:80] != traced[80:160] != traced[160:]


def test_a_plan_from_before_the_upgrade_names_the_hosts_that_were_probed_then(site):
    """The hosts and ports are as that version gave them. Its plans have two lists of what is avoided."""
    rows = [
        segment(RACKS, 1, 6, span=4, key=1 << 35),
        segment(NICS, 3, 2, span=5, key=9, run=2, port=20000),
        segment(SWITCHES, 2, 1, run=2, key=5, large=True),
    ]
    stored = b"".join(row.tobytes()[:40] for row in Plan.of(0, rows).segments)  # its rows ended with the key
    plan, none = msgpack.packb((0, stored, 1, ((), ()), 0, 0, ())), np.zeros(0, np.uint32)
    seal = Seal(Intent(batch := 1 << 40, 12, plan), Outcome.answered, none, none)
    *routed, _, loopback = (describe_probe(site.fabric, seal, batch + index) for index in range(12))
    hosts = "0-1-4 0-2-0 1-0-4 1-1-3 0-1-6 0-2-0 0-0-3 0-0-3 0-0-7 0-0-7"
    assert [probe["target"] for probe in routed] == [f"host-{host}" for host in hosts.split()]
    assert [probe["source_port"] for probe in routed] == [16384, 62948, 65498, 56145, 42022, 53622] + [20000] * 4
    assert [loopback[field] for field in ("target", "source_port", "route", "payload_bytes")] == [None, 53622, [], None]
