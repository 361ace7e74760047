"""An owner whose passes are long keeps its cell, unless it stops between two of their steps."""

from types import SimpleNamespace

import pytest

from hopsight.cluster.messages import Baseline, Watching
from hopsight.localizer.cells.leadership import STALL_S, Leadership


@pytest.mark.parametrize(("step_s", "keeps_it"), [(0.3, True), (0.9, False)])
def test_an_owner_whose_pass_takes_most_of_a_second(step_s: float, keeps_it: bool) -> None:
    told = list[Watching]()
    peers = SimpleNamespace(
        name="owner",
        cells=2,
        holders=lambda: ["owner", "standby"],
        live=lambda _: [],
        send=lambda *it: told.append(it[2]),
    )
    owner, now = Leadership(peers, lambda: None), 100.0
    owner.active_since = now
    for pass_s in [0.1] * 200 + [0.9] * 5:
        owner.hear("prober-0", Baseline(*[None] * 8), now)
        owner.hear("standby", Watching(7, 0), now)
        owner.note_tick(pass_s, now)
        is_in_charge, told[:] = owner.is_in_charge(True, now), []
        for step in range(1, round(pass_s / step_s) + 1):
            owner.note_work(now + step * step_s)
        now += pass_s
    assert is_in_charge == keeps_it
    assert (0.9 / len(told) < STALL_S) == keeps_it
