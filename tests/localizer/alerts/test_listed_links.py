"""Which of a switch's links its alert lists."""

import pytest

from hopsight.localizer.alerts.events import Events
from hopsight.localizer.alerts.parts import Parts
from hopsight.localizer.evidence.places import BY_ALL
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.topology.graph import DOWN, NONE

LEAF, SPINE = "leaf-3-0", "spine-0-0"


@pytest.mark.parametrize(("whole_rate", "is_listed"), [(0.001, True), (0.02, False)])
def test_a_link_that_the_whole_switchs_fault_explains_is_not_listed_anew(new_bench, whole_rate, is_listed):
    """Otherwise each update that dropped the link would add it again, and another would follow at once."""
    bench = new_bench(searching=True)
    trial = Trial(bench.number[LEAF], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    bench.drop(LEAF, 0.02, behind=SPINE)
    bench.probe(bench.loopbacks(LEAF), seconds=2, rate=8000)
    events, (link,) = Events(bench.evidence), trial.faults
    event = events.of_whole_switch(events.of(link.proof, link.aim, bench.now), trial.node)
    whole = Followed(link.fault.copy(), link.aim)
    whole.fault["slot"], whole.fault["port"], whole.fault["rate"] = BY_ALL, NONE, whole_rate
    trial.faults, link.is_part, link.widens_alert = [whole, link], True, True
    joined = Parts(bench.evidence, events).joined(trial, event, None, bench.now)
    assert (SPINE in [part.peer for part in joined.parts]) == is_listed
