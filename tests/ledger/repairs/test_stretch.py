import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.ledger.repairs.happening import joined
from hopsight.ledger.repairs.stretch import SWITCH, Stretch
from hopsight.ledger.repairs.timeline import EXPIRY_SLACK_S, KEPT_S, _tiles

NOW = 1_800_000_123.4


@settings(derandomize=True, deadline=None)
@given(st.floats(0, 400_000), st.floats(0.5, 400_000))
def test_any_span_is_covered_by_a_few_stretches_that_are_still_kept(ago: float, length: float):
    since, until = NOW - ago - length, NOW - ago
    tiles = list(_tiles(since, until, NOW, [3600, 600, 60]))
    ((start, end),) = joined(tile[1:] for tile in tiles)
    assert start <= since and until <= end
    assert sum((end - start) // width for width, start, end in tiles) <= length / 3600 + 32
    assert all(NOW - start < KEPT_S.get(width, np.inf) + width + EXPIRY_SLACK_S for width, start, _ in tiles)


def test_a_stored_bound_is_rounded_up_once():
    stretch = Stretch(0, 60, 1, np.zeros(4, SWITCH))
    stretch.switches["floor"] = 0, 0.0007, 0.001, 1
    for _ in range(3):
        stretch = Stretch.decode(stretch.encode())
        assert np.allclose(stretch.switches["floor"], [0, 0.000794, 0.001, 1], rtol=1e-3, atol=0)


def test_a_gap_of_one_second_keeps_its_place_in_longer_stretches():
    minute = Stretch(7320, 60, 1, np.zeros(1, SWITCH))
    minute.switches["gaps"] = minute.slots_of(7345.2, 7345.9)
    for width, span in ((60, [7345, 7346]), (600, [7340, 7350]), (3600, [7320, 7380])):
        wide = minute.widened(width)
        assert wide.spans_of(int(wide.switches["gaps"][0])) == [span]
