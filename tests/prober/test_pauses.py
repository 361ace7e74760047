"""A server's port is named only if it holds the lossless class, and not the default one."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise, TrafficClass
from hopsight.base.inputs import BadInput, validate
from hopsight.cluster.messages import OVERDUE, SLOW
from hopsight.plan.rounds import RACKS, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.pauses import HANDED_OVER_S, ROUNDS_KEPT, UNTIMED_S, Pauses
from hopsight.prober.rows import FLIGHT, Round
from hopsight.prober.tuning import HOST_TIMEOUT_S
from hopsight.topology.load import build_fabric, load_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 32}
SCENARIO = Scenario(duration=1, fabric=FABRIC, classes=["default", "storage"], lossless=True)
UNDERLAY = Path(__file__).parents[2] / "drills" / "topologies" / "fleets" / "underlay.yaml"
NICS, REPLIES = 64, 19  # of a NIC in each class and round, as in a large fleet

Lags = Callable[[np.ndarray], None]  # adds to the milliseconds, which are by class, NIC and reply


class Rounds:
    def __init__(self) -> None:
        site = Site.of(build_fabric(topology_of(SCENARIO)), Promise(), SCENARIO.system_probing, b"secret")
        self._lags, self.chance, self._now = np.zeros(2 * NICS * REPLIES, np.float32), np.random.default_rng(0), 0.0
        self._plan = Plan.of(0, [segment(RACKS, 0, NICS * REPLIES, marked=False, traffic=it) for it in (0, 1)])
        self.pauses = Pauses(site, self._lags)

    def named(self, add: Lags, rounds: float = ROUNDS_KEPT, racks: range = range(2)) -> list[set[str]]:
        """After each of so many more rounds."""
        found = []
        for _ in range(int(rounds)):
            add(lags_ms := self.chance.exponential(0.1, (2, NICS, REPLIES)))
            self._lags[:], self._now, rows = lags_ms.ravel() / 1000, self._now + 0.5, np.zeros(len(self._lags), FLIGHT)
            rows["nic"] = np.tile(np.repeat(np.arange(NICS), REPLIES), 2)
            rows["state"] = np.where(self._lags < HOST_TIMEOUT_S, SLOW, OVERDUE)
            self.pauses.follow([Round(0, self._plan, rows, is_baseline=True, ended_at=self._now)], racks, self._now + 2)
            found.append({pause.peer for pause in self.pauses.found})
        return found

    def adding(self, *waits: tuple[object, float, float]) -> Lags:
        """Each is an index, and the range of a uniform wait there."""

        def add(lags_ms: np.ndarray) -> None:
            for where, least_ms, most_ms in waits:
                lags_ms[where] += self.chance.uniform(least_ms, most_ms, lags_ms[where].shape)

        return add


UPSTREAM, STORM, HOST = (np.s_[1, :32], 0, 40), (np.s_[1, 5], 5, 15), build_fabric(topology_of(SCENARIO)).nic_host[5]


def test_the_port_stands_out_from_longer_waits_upstream_until_its_storm_ends():
    rounds = Rounds()
    assert not any(rounds.named(rounds.adding()))
    assert rounds.named(rounds.adding(UPSTREAM, STORM), 30)[ROUNDS_KEPT - 1 :] == [{HOST}] * (31 - ROUNDS_KEPT)
    [pause] = rounds.pauses.found
    assert (pause.link, pause.traffic_class, pause.has_spread) == (f"tor-0-0:{HOST}", "storage", True)
    assert 7 < pause.added_ms < 20 and not rounds.named(rounds.adding())[-1]


@pytest.mark.parametrize(
    "waits",
    [
        [UPSTREAM],
        [(np.s_[:, 5], 20, 30)],
        [(np.s_[:, :16], 0, 3000)],
        [(np.s_[:, :16], 1000, 3000)],
        [(np.s_[:], 0, 20)],
        [(np.s_[0, 7], 20, 30)],
        [(np.s_[0, 7], 20, 30), (np.s_[:, 5], 20, 30), UPSTREAM],
    ],
    ids=["upstream", "slow host", "stalled", "mostly too late", "jitter", "default queue", "all at once"],
)
def test_nothing_else_names_a_port(waits):
    rounds = Rounds()
    assert not any(rounds.named(rounds.adding()) + rounds.named(rounds.adding(*waits), 200))


def test_a_stall_that_catches_one_class_of_one_host_and_both_of_others_names_no_port():
    rounds = Rounds()
    onset = rounds.adding((np.s_[1, 0], 900, 1000), (np.s_[:, 16:32], 900, 1000))
    assert not any(rounds.named(rounds.adding()) + rounds.named(onset, 1) + rounds.named(rounds.adding()))


def test_nor_does_a_host_that_falls_silent_as_a_storm_elsewhere_ends():
    rounds, silent = Rounds(), (np.s_[:, 5], 2000, 2000)
    ending = rounds.adding((np.s_[1, :32, :14], 80, 81), (np.s_[:, 5, 14:], 2000, 2000))
    named = rounds.named(rounds.adding((np.s_[1, :32], 80, 81))) + rounds.named(ending, 1)
    assert not any(named + rounds.named(rounds.adding(silent)))


def test_a_slow_hosts_port_is_named_for_what_the_lossless_class_adds():
    rounds = Rounds()
    assert rounds.named(rounds.adding((np.s_[:, 5], 20, 30), STORM))[-1] == {HOST}
    assert rounds.pauses.found[0].added_ms < 15


@pytest.mark.parametrize(("racks", "kept_s"), [(range(2), UNTIMED_S), (range(1, 2), HANDED_OVER_S)])
def test_a_pause_is_not_over_because_its_host_is_silent_or_its_rack_is_handed_over(racks, kept_s):
    rounds = Rounds()
    rounds.named(rounds.adding(STORM))
    named = rounds.named(rounds.adding((np.s_[:, 5], 2000, 2000)), 2 * kept_s + ROUNDS_KEPT + 2, racks)
    assert all(named[: int(2 * kept_s)]) and not named[-1]


@pytest.mark.parametrize(
    ("fields", "said"),
    [
        ({"classes": {"storage": SCENARIO.system_probing.classes["storage"]}}, "one must not be lossless"),
        ({"classes": SCENARIO.system_probing.classes, "delay_samples": 0}, "delay_samples"),
    ],
)
def test_settings_with_which_no_pause_could_be_found_are_refused(fields: dict[str, TrafficClass], said: str):
    with pytest.raises(BadInput, match=said):
        validate(fields, Probing, "probing")


def test_a_prober_whose_racks_have_no_hosts_finds_no_pause():
    site = Site.of(load_fabric(UNDERLAY), Promise(), SCENARIO.system_probing, b"secret")
    pauses, plan = Pauses(site, np.zeros(0, np.float32)), Plan.of(0, [])
    for now in range(3):
        pauses.follow([Round(0, plan, np.zeros(0, FLIGHT), is_baseline=True, ended_at=now)], range(2), now + 2)
    assert pauses.found == []
