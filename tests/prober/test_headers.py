"""Probes that are written sixteen at a time have the bytes of those that are written one by one."""

from dataclasses import replace

import numpy as np
import pytest

from hopsight.cluster.messages import OUT
from hopsight.plan.rounds import NICS, RACKS, SWITCHES, Plan, segment
from hopsight.prober.flight import Flights
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.wire.layout import IPV4
from hopsight.wire.probe import IP_BYTES, TCP_BYTES, write_head, write_layer, write_pattern
from hopsight.wire.tokens import encipher, slot_of
from hopsight.wire.trains import unpack

FIRST = 0x7EDC_BA98_FFC0_0005


def one_by_one(site, plan: Plan, probes: np.ndarray) -> list[bytes]:
    source, packets = int(site.fabric.prober_address[0]), []
    tokens = (np.arange(plan.count) ^ site.tokens.mask(FIRST) | slot_of(FIRST) << 22).astype(np.uint32)
    encipher(site.tokens.keys, tokens)
    for index, (nic, port, payload, _, dscp, hops, route) in enumerate(probes.tolist()):
        data, inner = np.zeros(IP_BYTES * (hops + 1) + TCP_BYTES + payload, np.uint8), IP_BYTES * hops
        for at, waypoint in zip(range(0, inner, IP_BYTES), site.fabric.address[route].tolist(), strict=False):
            write_layer(IPV4, data, at, len(data) - at, dscp, (0, source), (0, waypoint))
        target = source if hops else int(site.fabric.nic_address[nic])
        write_head(
            IPV4,
            data,
            inner,
            FIRST + index,
            tokens.item(index),
            payload,
            dscp,
            (0, source),
            (0, target),
            port,
            site.probing.port,
        )
        write_pattern(IPV4, data, inner, FIRST + index, payload)
        packets.append(data.tobytes())
    return packets


@pytest.mark.parametrize("run", [1, 3, 4, 24, 255])
@pytest.mark.parametrize("port", [0, 65535])
@pytest.mark.parametrize("large", [False, True])
def test_both_writers_give_the_same_bytes_for_any_length_of_run_and_of_route(
    site, run: int, port: int, large: bool
) -> None:
    shape = {"run": run, "port": port, "large": large, "key": (1 << 32) - 7, "every": SLICE_STEPS}
    aims = [(RACKS, 0, 6, 0), (NICS, 3, 7, 0), (SWITCHES, 0, 1, 1), (SWITCHES, 2, 4, 0), (SWITCHES, 2, 4, 7)]
    rows = [
        segment(kind, first, runs, span=span, visits=visits, **shape)
        for kind, first, span, visits in aims
        for runs in (1, 2 + 300 // run)
    ]
    plan, flights = replace(Plan.of(0, rows), steps=SLICE_STEPS), Flights(site, 0)
    plan.segments["dscp"] = 63
    sent, probes = flights.claim(FIRST, plan), plan.probes(site.routing, np.arange(plan.count))
    lots = Writer(site, 0).slice([sent], 0, flights.ring.rows, 0.0)
    assert [packet for lot, _ in lots for packet in unpack(lot)] == one_by_one(site, plan, probes)
    assert sent.rows[["nic", "port"]].tolist() == probes[["nic", "port"]].tolist()
    assert flights.ring.rows["state"][: plan.count + 16].tolist() == [OUT] * plan.count + [0] * 16
