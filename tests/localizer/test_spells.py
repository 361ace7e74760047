"""A new owner goes on with the clean spells in the last view, even those that it cannot take on at once."""

import numpy as np
import pytest

from hopsight.localizer.evidence.known import FAULT
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.plan.rounds import Avoided
from hopsight.topology.graph import DOWN

TOR = "tor-1-1"


def view_of(bench, alerted: bool = True):
    return bench.watch.surveyor.report([bench.number[TOR]] * alerted, [], {}, Avoided(), bench.now)


def take_over(bench) -> None:
    view = view_of(bench)
    view.clean_s[TOR], view.gaps[TOR] = 25.0, (10.0, 3.0)
    bench.watch.surveyor.take_over(view, bench.now)


def adopt(bench) -> Trial:
    node, fault = bench.number[TOR], np.zeros(1, FAULT)[0]
    fault["node"], fault["rate"], fault["events"] = node, 0.001, 3
    trial = bench.watch.trials[node] = Trial(
        node, Stage.followed, Aim(DOWN, 0), bench.now, faults=[Followed(fault, Aim(DOWN, 0))]
    )
    return trial


def test_a_spell_waits_until_its_alert_has_been_read(bench):
    take_over(bench)
    assert not view_of(bench, alerted=False).clean_s
    bench.now += 1
    adopt(bench)
    view = view_of(bench)
    assert (view.clean_s[TOR], view.gaps[TOR]) == (25, (25, 4))


@pytest.mark.parametrize("is_back", [False, True])
def test_a_spell_waits_while_a_few_losses_are_weighed_and_ends_if_they_are_the_faults(bench, is_back):
    trial = adopt(bench)
    trial.lead = trial.fault
    take_over(bench)
    assert view_of(bench).clean_s[TOR] == 0
    bench.now += 4
    trial.lead, trial.was_seen = None, is_back
    assert view_of(bench).clean_s[TOR] == (0 if is_back else 25)
