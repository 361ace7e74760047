from types import SimpleNamespace

from hopsight.localizer.cells.leadership import STALL_S, Leadership


def test_a_holder_that_has_just_woken_listens_before_it_takes_a_cell_whose_other_holder_seems_dead():
    peers = SimpleNamespace(name="a", cells=3, holders=lambda: ["a"], live=lambda role: ["one"])
    claims = []
    leadership = Leadership(peers, lambda: claims.append(1))
    leadership.active_since = 100.0
    assert not leadership.is_in_charge(True, 100.1) and not claims
    assert leadership.is_in_charge(True, 100.1 + STALL_S) and claims
