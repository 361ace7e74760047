"""Messages come out of their bytes as they went in, and nothing else comes out."""

import msgpack
import numpy as np
import pytest

from hopsight.cluster.encoding import MALFORMED, decode, encode
from hopsight.cluster.messages import COPY, Baseline, Copies, Orders
from hopsight.plan.rounds import SWITCHES, Avoided, Plan, segment


def test_nested_records_keep_their_types():
    streams = Plan.of(0, [segment(SWITCHES, 1, 32, visits=2)]).segments
    orders = decode(encode(Orders(streams, Avoided((np.int32(4), 7), (2,)), False)))
    assert repr(orders) == repr(Orders(streams, Avoided((4, 7), (2,)), False))


def test_arrays_keep_their_shape_and_can_be_written():
    racks, records = np.arange(12, dtype=np.float32).reshape(3, 4).T, np.ones(5, COPY)
    baseline = decode(encode(Baseline(0.5, 0, racks, racks[:0], racks, racks, False, {"replies": 3})))
    assert np.array_equal(baseline.racks, racks)
    assert (baseline.loopbacks.shape, baseline.counters) == ((0, 3), {"replies": 3})
    copies = decode(encode(Copies(records)))
    assert np.array_equal(copies.records, records)
    assert copies.records.flags.writeable  # compiled loops are built only for such


@pytest.mark.parametrize(
    "encoded",
    [
        b"\x91" * 100_000,
        msgpack.packb({"(": [999]}),
        msgpack.packb({"(": 1}),
        msgpack.packb({"[": [1, [9], b"1234"]}),
        msgpack.packb({"[": [1, [-1], 1 << 50]}),
    ],
    ids=["endless", "unknown type", "no fields", "short array", "a number for an array"],
)
def test_nonsense_is_malformed(encoded):
    with pytest.raises(MALFORMED):
        decode(encoded)
