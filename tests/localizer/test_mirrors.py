import numpy as np
import pytest

from hopsight.localizer.mirrors import Mirrors
from hopsight.messages import MirrorHealth


@pytest.mark.parametrize(
    ("missed", "overflows", "at", "lossy"), [(20, 9, 1, True), (20, 0, 1, False), (2, 9, 1, False), (20, 9, 4, False)]
)
def test_no_mirror_is_sound_while_a_capture_drops_much(site, missed, overflows, at, lossy):
    mirrors, each = Mirrors(site.fabric), np.ones(len(site.fabric), np.uint32)
    for now, count in enumerate([0, overflows]):
        mirrors.count("analyzer-0", MirrorHealth(each, 100 * each, missed * each, {"capture_overflowed": count}), now)
    mirrors.age(at, 0.5, each > 0)
    assert mirrors.lossy.tolist() == [lossy] * len(each)


@pytest.mark.parametrize(("behind_s", "at", "lossy"), [(1.2, 1, True), (0.3, 1, False), (1.2, 3, False)])
def test_no_mirror_is_sound_while_a_capture_is_far_behind_though_it_drops_nothing(site, behind_s, at, lossy):
    mirrors, each = Mirrors(site.fabric), np.ones(len(site.fabric), np.uint32)
    mirrors.count("analyzer-0", MirrorHealth(each, 100 * each, 0 * each, {"capture_behind_seconds": behind_s}), 0)
    mirrors.age(at, 0.5, each > 0)
    assert mirrors.lossy.tolist() == [lossy] * len(each)


def test_a_mirror_that_was_sound_is_lossy_within_three_seconds_of_counts(site):
    mirrors, each = Mirrors(site.fabric), np.ones(len(site.fabric), np.uint32)
    for step, missed in enumerate([0] * 40 + [60] * 6):
        mirrors.count("analyzer-0", MirrorHealth(each, 60 * each, missed * each, {}), step / 2)
        mirrors.age(step / 2, 0.5, each > 0)
    assert mirrors.lossy.all()
