import numpy as np

from hopsight.cluster.experiments import LOST_PROBE
from hopsight.localizer.experiments.probers import Probers


def lossy_after(rounds: list[tuple[int, int, int]]) -> list[bool]:
    """Each half second: the loopbacks of two probers, and how many the second lost."""
    probers, found = Probers(2), []
    for turn, (*sent, lost) in enumerate(rounds):
        losses = np.zeros(lost, LOST_PROBE)
        losses["nic"], losses["prober"], losses["probes"] = -1, 1, 1
        probers.note_lost(losses)
        for prober, loopbacks in enumerate(sent):
            probers.note_sent(prober, loopbacks)
        probers.review(0.5, turn / 2)
        found.append(bool(probers.losses[1]))
    return found


def test_the_first_prober_to_resume_is_not_blamed_for_a_switch_that_the_others_then_go_round():
    steady, paused = [(3000, 3000, 0)] * 8, [(0, 0, 0)] * 6
    assert not any(lossy_after([*steady, *paused, (0, 850, 300), *steady]))


def test_one_that_goes_on_losing_is():
    assert all(lossy_after([(3000, 3000, 60)] * 10)[5:])
