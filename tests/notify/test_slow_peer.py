"""Two api nodes and an Alertmanager that may be slow, with all their threads on one made-up clock."""

import heapq
import itertools
import json
import math
import threading
from collections.abc import Callable
from email.utils import formatdate
from functools import partial
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.etcd.calls import GIVE_UP_S, LedgerUnavailable
from hopsight.notify import alertmanager
from hopsight.notify.notifier import REQUEST_S, Undelivered
from hopsight.notify.own_health import BLIND_FOR_S
from hopsight.notify.posted import BLIND

Path = Callable[[float], tuple[float, float]]  # for a request made at that second, its time to the peer and back


def fast(_: float) -> tuple[float, float]:
    return 0, 0


class World:
    """One thread runs at a time, until it waits. The peer keeps the later of two ends, as Alertmanager does."""

    def __init__(self) -> None:
        self.now, self._until = 50.0, math.inf
        self.monotonic = self.time = lambda: self.now
        self._due: list[tuple[float, int, threading.Semaphore]] = []
        self._order, self._has_waited = itertools.count(), threading.Semaphore(0)
        self._held: dict[str, dict] = {}
        self.pages_sent_at: list[float] = []
        self.is_reachable: Callable[[float], bool] = lambda _: True

    def thread(self, target: Callable[[], None], **_: object) -> SimpleNamespace:
        def run(turn: threading.Semaphore) -> None:
            turn.acquire()
            try:
                target()
            finally:
                self._has_waited.release()

        return SimpleNamespace(start=lambda: THREAD(target=run, args=[self._turn_after(0)], daemon=True).start())

    def _turn_after(self, seconds: float) -> threading.Semaphore:
        heapq.heappush(self._due, (self.now + max(seconds, 0.001), next(self._order), turn := threading.Semaphore(0)))
        return turn

    def wait(self, seconds: float) -> bool:
        turn = self._turn_after(seconds)
        self._has_waited.release()
        turn.acquire()
        return self.is_set()

    def is_set(self) -> bool:
        return self.now > self._until

    def run(self, until: float) -> list[float]:
        self._until = until
        while self._due:
            self.now, _, turn = heapq.heappop(self._due)
            turn.release()
            self._has_waited.acquire()
        return self.pages_sent_at

    def add_node(self, sees_until: float, path: Path) -> None:
        """Adds a node that is cut off from the ledger from `sees_until` on."""
        world = self

        class Tracker:
            loss, unsteadiness, saw_at = None, None, property(lambda _: min(sees_until, world.now))

            def picture(self) -> SimpleNamespace:
                return SimpleNamespace(
                    blind=(blind := world.now > sees_until), pause=None, blindness=["no ledger"] * blind
                )

            def confirmed_alerts(self) -> AlertState:
                if world.now > sees_until:
                    world.wait(GIVE_UP_S)
                    raise LedgerUnavailable
                return AlertState()

        history = SimpleNamespace(alerts=lambda _, wait_s, limit: self.wait(wait_s))
        peer = Alertmanager(url="http://127.0.0.1:1")
        node = alertmanager.AlertmanagerNotifier("a", peer, Notify(), history, Tracker())
        node._stopped, node._call = self, partial(self._call, path)
        node.start()

    def _call(self, path: Path, method: str, _url: str, _headers: dict, body: bytes | None) -> httpx.Response:
        there_s, back_s = path(self.now)
        lasting = (
            alert for alert in json.loads(body or "[]") if alert["endsAt"] > alert["startsAt"]
        )  # others never fire
        posted = {alert["labels"]["alertname"]: alert for alert in lasting}
        self.pages_sent_at += [self.now] * (BLIND in posted and not self.is_set())
        self.wait(there_s)
        if not self.is_reachable(self.now):
            raise Undelivered("refused")
        for name, alert in posted.items():
            self._held[name] = max(alert, self._held.get(name, alert), key=lambda each: each["endsAt"])
        reply = httpx.Response(200, headers={"date": formatdate(self.now, usegmt=True)}, json=[*self._held.values()])
        self.wait(back_s)
        return reply


THREAD = threading.Thread


@pytest.fixture
def new_world(monkeypatch) -> Callable[[], World]:
    def make() -> World:
        monkeypatch.setattr(alertmanager, "time", world := World())
        monkeypatch.setattr(threading, "Thread", world.thread)
        return world

    return make


def slow(request_s: float, on_the_way_there: bool, since: float = 0) -> Path:
    legs = (request_s, 0) if on_the_way_there else (0, request_s)
    return lambda now: legs if now >= since else (0, 0)


SLOW = pytest.mark.parametrize("request_s", [2.6, 4.0, 4.9])


@SLOW
def test_the_page_goes_out_on_time_at_a_slow_peer(new_world, request_s):
    """The other node was cut off all along, went blind earlier, or does so at the same moment."""
    for sees_until, is_there, is_other_there in itertools.product((0, 97, 100.3), (True, False), (True, False)):
        world = new_world()
        world.add_node(100.3, slow(request_s, is_there))
        world.add_node(sees_until, slow(request_s, is_other_there))
        assert world.run(140)[0] == pytest.approx(100.3 + BLIND_FOR_S, abs=0.1)


@pytest.mark.parametrize("each_s", [0.5, 0.8, 1.0])
def test_a_peer_that_serves_one_request_at_a_time_is_not_given_more_than_it_can_take(new_world, each_s):
    """Once its queue is longer than a request may take, it gets no page at all."""
    world, waits_s, free_at = new_world(), [], [0.0]

    def queue(now: float) -> tuple[float, float]:
        free_at[0] = max(free_at[0], now) + each_s
        waits_s.append(free_at[0] - now)
        return waits_s[-1], 0

    world.add_node(100.3, queue)
    world.add_node(100.3, queue)
    assert world.run(140) and max(waits_s) < REQUEST_S


@SLOW
@pytest.mark.parametrize("is_slow_for_both", [True, False])
def test_a_slow_peer_does_not_make_a_node_that_sees_seem_blind(new_world, request_s, is_slow_for_both):
    """That also holds as the peer turns slow, at any moment between two heartbeats."""
    for since, is_there, is_other_there in itertools.product((0, 70, 71.3, 72.6, 73.9), (True, False), (True, False)):
        world = new_world()
        world.add_node(math.inf, slow(request_s, is_there, since))
        world.add_node(0, slow(request_s * is_slow_for_both, is_other_there, since))
        assert world.run(110) == []


@pytest.mark.parametrize("sees", [True, False])
def test_a_peer_that_no_node_could_reach_is_paged_only_if_none_sees(new_world, sees):
    for back_at in (90, 90.2, 90.4, 90.6):
        world = new_world()
        world.is_reachable = lambda now, back_at=back_at: not 60 < now < back_at
        world.add_node(0, fast)
        world.add_node(math.inf if sees else 59, lambda _: (0.3, 0))
        assert bool([at for at in world.run(back_at + 3.5) if at > back_at]) != sees
