"""`between` clears no hosts whose round trips `/delay` shows to be long."""

from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.repair import between
from hopsight.repair.delays import Delays
from hopsight.repair.keeper import RepairKeeper
from hopsight.repair.paths import Paths
from hopsight.repair.recorder import Seen
from hopsight.repair.slow_racks import SlowRacks


def verdicts(scene, p99_ms: np.ndarray, slow: SlowRacks | None = None, at: float = 0) -> list[str]:
    """The verdict for each rack. `p99_ms` has a row for each, and a column for each class."""
    picture, delays = scene.picture, Delays(["default", "storage"][: p99_ms.shape[1]])
    delays.seconds = lambda *_: np.array([np.fmin(p99_ms, 0.2) + 0 * p99_ms, p99_ms]) / 1000
    keeper = SimpleNamespace(delays=delays, slow_racks=slow or SlowRacks(delays.classes), works=[])
    others = [*RepairKeeper.besides_alerts(keeper, picture, at, at)]

    def verdict(tor: str) -> str:
        paths = Paths(scene.wiring, (chosen := scene.labels.select([tor])).hosts)
        seen = Seen.at_present(picture, scene.wiring, scene.alerts, others, paths.meets, 0)
        return between.answer(scene.labels, chosen, paths, seen, None, False).verdict

    return [*map(verdict, scene.fabric.names[scene.fabric.first_tor :])]


@pytest.mark.parametrize(
    ("classes", "slow", "racks"),
    [
        (2, np.s_[1, 1], [1]),
        (2, np.s_[:, 1], range(6)),
        (2, np.s_[:3], range(3)),
        (1, np.s_[2], [2]),
        (2, np.s_[:0], []),
    ],
    ids=["one class of a rack", "one class everywhere", "a pod", "the only class", "none"],
)
def test_a_rack_is_slow_by_its_other_class_or_by_the_other_racks(scene, classes, slow, racks):
    p99_ms = np.linspace(2, 5.9, 6 * classes).reshape(6, classes)
    p99_ms[slow] = 26
    assert verdicts(scene, p99_ms) == ["maybe" if rack in racks else "clear" for rack in range(6)]


def test_racks_that_were_not_timed_hide_none(scene):
    assert verdicts(scene, np.array([[np.nan]] * 4 + [[1], [26]]))[4:] == ["clear", "maybe"]


def test_a_stalled_host_makes_no_rack_slow_and_ends_no_racks_slowness(scene):
    slow, spells = SlowRacks(["default"]), [(0, 1800), (5, 26), (10, 1800), (15, np.nan), (20, 1), (25, 1800)]
    said = [verdicts(scene, np.array([[p99_ms]] + [[1.0]] * 5), slow, at)[0] for at, p99_ms in spells]
    assert said == ["clear", "maybe", "maybe", "maybe", "clear", "clear"]
