"""Messages come out of their bytes as they went in, and nothing else comes out."""

import msgpack
import numpy as np
import pytest

from hopsight.letters import MALFORMED, decode, encode
from hopsight.messages import COPY, Copies, Order, Watch
from hopsight.plan import Burst, Flow


def test_nested_records_keep_their_types():
    order = Order([Burst(Flow(np.int32(4000), 8, -1, (1, 2, 1)), 32)], (0.25, 1.7))
    assert repr(decode(encode(order))) == repr(Order([Burst(Flow(4000, 8, -1, (1, 2, 1)), 32)], (0.25, 1.7)))


def test_arrays_keep_their_shape_and_can_be_written():
    racks, records = np.arange(12, dtype=np.float32).reshape(3, 4).T, np.ones(5, COPY)
    watch = decode(encode(Watch(0.5, 0, racks, racks[:0], racks, 1.0, 1.0, {"replies": 3})))
    assert np.array_equal(watch.racks, racks)
    assert (watch.sweeps.shape, watch.counters) == ((0, 3), {"replies": 3})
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
