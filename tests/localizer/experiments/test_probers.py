import numpy as np

from hopsight.cluster.experiments import LOST_PROBE
from hopsight.localizer.experiments.probers import Probers


def lossy_after(rounds: list[tuple[int, int, int]], reach: tuple = ((1, 1), (1, 1))) -> list[bool]:
    """Each half second: the loopbacks of two probers, and how many the second lost."""
    probers, found = Probers(np.array(reach, bool)), []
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


def lossy_at_end(*spells: tuple[int, int]) -> list[bool]:
    """Two probers each send 2,500 loopbacks in a spell of half a second, which has what each lost."""
    probers, losses = Probers(np.ones((2, 1), bool)), np.zeros(2, LOST_PROBE)
    losses["nic"], losses["prober"] = -1, (0, 1)
    for number, lost in enumerate([(0, 0)] * 5 + [*spells]):
        losses["probes"] = lost
        probers.note_lost(losses)
        for prober in (0, 1):
            probers.note_sent(prober, 2500)
        probers.review(0.5, number / 2)
    return (probers.losses > 0).tolist()


def test_one_that_loses_more_is_found_between_spells_in_which_all_lose_much():
    assert lossy_at_end(*[(500, 520), (0, 9), (1, 9), (0, 8)] * 2) == [False, True]


def test_such_spells_alone_blame_neither():
    assert lossy_at_end(*[(300, 520), (0, 1), (1, 0), (20, 45)] * 3) == [False, False]


def test_a_prober_under_another_switch_is_no_control_since_the_loss_may_be_that_switchs():
    assert not any(lossy_after([(3000, 3000, 60)] * 10, reach=((1, 0), (0, 1))))


def test_nor_is_one_that_stopped_before_the_loss_began():
    assert not any(lossy_after([*[(3000, 3000, 0)] * 8, *[(0, 3000, 60)] * 4]))
