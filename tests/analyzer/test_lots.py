"""Copies that a pursuit waits for go at once, and all the others soon."""

import numpy as np

from hopsight.analyzer.lots import FULL_LOT, GATHER_S, Lots
from hopsight.messages import COPY
from hopsight.records import FIRST_FOCUS_ROUND, INDEX_BITS

WATCH, FOCUS = 0, FIRST_FOCUS_ROUND


def copies(slot: int, count: int) -> np.ndarray:
    records = np.zeros(count, COPY)
    records["ticket"] = (slot << INDEX_BITS) + np.arange(count)
    return records


def sizes(going: list[tuple[str, np.ndarray]]) -> dict[str, int]:
    return {owner: len(records) for owner, records in going}


def test_the_census_gathers_and_then_goes_whole():
    lots = Lots(1)
    assert not lots.take([("a", copies(WATCH, 5))], 0.0)
    assert not lots.take([("a", copies(WATCH, 7))], GATHER_S / 2)
    ((owner, records),) = lots.take([], GATHER_S)
    assert (owner, records.tobytes()) == ("a", copies(WATCH, 5).tobytes() + copies(WATCH, 7).tobytes())
    assert not lots.take([], 10.0)


def test_a_tracer_or_a_full_lot_takes_its_owners_others_along():
    lots = Lots(1)
    lots.take([(owner, copies(WATCH, 5)) for owner in "abc"], 0.0)
    assert sizes(lots.take([("a", copies(FOCUS, 1)), ("b", copies(WATCH, FULL_LOT))], 0.01)) == {
        "a": 6,
        "b": FULL_LOT + 5,
    }


def test_only_a_bursts_last_trickle_waits():
    lots = Lots(1)
    going = [lots.take([("a", copies(FOCUS, count))], 0.015 * at) for at, count in enumerate((3000, 3000, 100, 5))]
    assert list(map(sizes, going)) == [{"a": 3000}, {"a": 3000}, {"a": 100}, {}]
    assert sizes(lots.take([("a", copies(FOCUS, 1))], 10.0)) == {"a": 6}  # its slot is another round's by now
