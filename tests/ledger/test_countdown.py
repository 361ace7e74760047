"""Maintenance ends on time, whatever the machines' clocks say. A real store, and made-up clocks."""

import time
from types import SimpleNamespace

import pytest

from hopsight.base.repairs import Work
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import get_under
from hopsight.ledger.repairs import countdown
from hopsight.ledger.repairs.works import change_works, read_works

HOUR_S = 3600.0


class Machines:
    """Api nodes, each with a wall clock that is `ahead_s` of the truth."""

    def __init__(self, ledger, monkeypatch) -> None:
        self.ledger, self._monkeypatch, self.now = ledger, monkeypatch, time.time()
        self.running: dict[str, tuple[countdown.Countdown, float]] = {}

    def start(self, name: str, ahead_s: float = 0) -> None:
        self.running[name] = countdown.Countdown(self.ledger.etcd, name), ahead_s

    def begin(self, ahead_s: float = 0) -> None:
        read = read_works(etcd := self.ledger.etcd, self.now)
        work = read.begun(Work(switch="a", by="ada", at=self.now + ahead_s, for_s=60))
        change_works(etcd, read, etcd.deadline(), [work], ())  # False if a slow store had the request sent twice
        assert [*read_works(etcd, self.now).in_force.values()] == [work]

    def lasts(self, seconds: int) -> bool:
        for _ in range(seconds):
            self.now += 1
            for node, ahead_s in self.running.values():
                self._monkeypatch.setattr(countdown, "time", self._clock(ahead_s))
                node.tick()
        return bool(self.ledger.maintenance())

    def _clock(self, ahead_s: float) -> SimpleNamespace:
        return SimpleNamespace(monotonic=lambda: self.now, time=lambda: self.now + ahead_s)


@pytest.fixture
def stores(start_stores):
    return start_stores(how_many=1)


@pytest.fixture
def machines(stores, monkeypatch) -> Machines:
    return Machines(stores.ledger, monkeypatch)


@pytest.mark.parametrize("wrong_s", [-HOUR_S, HOUR_S])
def test_a_wrong_clock_neither_ends_it_early_nor_lengthens_it(machines, wrong_s):
    """The wrong clock is that of the node that begins the maintenance, and that restarts meanwhile."""
    machines.start("right")
    machines.start("wrong", wrong_s)
    machines.lasts(5)
    machines.begin(wrong_s)
    assert machines.lasts(20)
    machines.start("wrong", 2 * wrong_s)
    assert machines.lasts(10)
    del machines.running["right"]
    assert machines.lasts(30) and not machines.lasts(2)


@pytest.mark.parametrize("wrong_s", [-HOUR_S, HOUR_S])
def test_the_time_for_which_no_api_node_ran_counts(machines, wrong_s):
    machines.start("alone", wrong_s)
    machines.lasts(5)
    machines.begin()
    machines.lasts(10)
    machines.now += 30
    machines.start("alone", wrong_s)
    assert machines.lasts(20) and not machines.lasts(2)


@pytest.mark.parametrize("wrong_s", [-HOUR_S, HOUR_S])
def test_a_localizers_clock_neither_holds_back_an_alert_nor_lets_one_through(stores, machines, monkeypatch, wrong_s):
    clock = SimpleNamespace(time=lambda: machines.now + wrong_s, monotonic=time.monotonic)
    monkeypatch.setattr("hopsight.ledger.client.time", clock)
    machines.start("api")
    machines.begin()
    machines.lasts(50)
    assert not stores.ledger.append_alert(stores.alert("a", 1))
    machines.lasts(12)
    assert stores.ledger.append_alert(stores.alert("a", 1))


def test_what_an_earlier_release_left_is_deleted_too(machines):
    etcd = machines.ledger.etcd
    works = [Work(switch="tor", peer=f"host-{number}", by="ada", at=number, for_s=5) for number in range(1000)]
    assert change_works(etcd, read_works(etcd, 0), etcd.deadline(), works, ())
    machines.start("api")
    machines.lasts(7)
    assert not etcd.read(get_under(keys.LINK_MAINTENANCE))[0]


def test_a_node_that_never_counted_it_does_not_end_it_by_its_clock_while_the_other_is_paused(machines):
    machines.start("right")
    machines.lasts(5)
    machines.begin()
    machines.lasts(5)
    del machines.running["right"]
    machines.start("wrong", HOUR_S)
    assert machines.lasts(50) and not machines.lasts(8)


@pytest.mark.parametrize("reboots", [False, True])
def test_a_node_that_comes_back_with_its_clock_ahead_does_not_end_maintenance_early(
    machines, monkeypatch, tmp_path, reboots
):
    machines.start("right"), machines.start("wrong")
    machines.lasts(5)
    machines.begin()
    machines.lasts(5)
    del machines.running["right"]
    if reboots:
        (tmp_path / "boot").write_text("another")
        monkeypatch.setattr(countdown, "BOOT_ID", tmp_path / "boot")
    machines.start("wrong", HOUR_S)
    assert machines.lasts(50) and not machines.lasts(8)


@pytest.mark.parametrize(("starts_after_s", "ends_after_s"), [(0, 61), (100, 112)])
def test_with_no_api_node_to_end_it_a_localizer_does(stores, machines, monkeypatch, starts_after_s, ends_after_s):
    monkeypatch.setattr("hopsight.ledger.client.time", machines._clock(0))
    machines.begin()
    machines.now += starts_after_s
    lasted_s = sum(machines.lasts(1) for _ in range(70))
    assert starts_after_s + lasted_s == pytest.approx(ends_after_s, abs=2)
    assert stores.ledger.append_alert(stores.alert("a", 1))


@pytest.mark.parametrize("is_shared", [True, False])
def test_one_that_a_backup_brings_to_another_machine_ends_by_a_clock_that_the_fleet_shares(
    machines, monkeypatch, tmp_path, is_shared
):
    monkeypatch.setattr(countdown, "time", machines._clock(0))
    machines.begin()
    countdown.Countdown(machines.ledger.etcd, "api").tick(is_clock_shared=True)
    machines.now += HOUR_S
    (tmp_path / "boot").write_text("another")
    monkeypatch.setattr(countdown, "BOOT_ID", tmp_path / "boot")
    (restored := countdown.Countdown(machines.ledger.etcd, "api")).tick()  # it has no view yet
    restored.tick(is_shared)
    assert bool(machines.ledger.maintenance()) != is_shared


def test_a_correction_of_the_whole_fleets_clocks_does_not_end_it_at_the_next_restart(machines, monkeypatch):
    machines.begin()
    for ahead_s in (-HOUR_S, 0):
        monkeypatch.setattr(countdown, "time", machines._clock(ahead_s))
        countdown.Countdown(machines.ledger.etcd, "api").tick(is_clock_shared=True)
    assert machines.ledger.maintenance()
