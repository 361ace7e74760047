"""The shell around a prober, an analyzer or a localizer: its transport, its ledger calls and its sleep."""

import ctypes
import gc
import math
import os
import queue
import signal
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import Any

import structlog
import zmq

from hopsight.base.config import Config
from hopsight.cluster.fetcher import Fetcher
from hopsight.cluster.liveness import LedgerContact
from hopsight.cluster.messages import PROBER
from hopsight.cluster.readable import FORM, FORM_COUNTER
from hopsight.cluster.rollout import Rollout
from hopsight.cluster.running_topology import RunningTopology
from hopsight.cluster.split import Split
from hopsight.cluster.stand_in import LedgerOrStandIn
from hopsight.cluster.transport import Transport
from hopsight.cluster.versions import Version, Versions
from hopsight.ledger import epochs
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.plan.site import Site
from hopsight.security.expiry import ENDS_COUNTER, first_end
from hopsight.topology.fabric import Fabric
from hopsight.topology.reload import start_over
from hopsight.topology.steps import Division, has_same_frame

log = structlog.get_logger()

MEMBERS_S, NEWCOMER_S, LONGEST_SLEEP_S = 4.0, 0.2, 0.1
LAST_MESSAGES_S, LAST_CALLS_S = 0.2, 2.0
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3
OVERLAPPING = {"seal", "read_intent", "publish_coverage", "maintenance", "latest_alerts"}  # no later call needs them
MOST_OVERLAPPING = 8


Tick = Callable[[list[tuple[str, tuple]]], float]


def keep_freed_memory() -> None:
    """Tells malloc to keep what is freed. Batches' arrays come and go many times a second; handing them back to the
    kernel costs page faults."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_MMAP_THRESHOLD, 32 << 20)
    libc.mallopt(M_TRIM_THRESHOLD, 256 << 20)


class ThreadLedgerClient:
    """Makes ledger calls on threads of its own, so that a slow store never holds up packets.

    Calls begin and are answered in order. None waits for an earlier one that is in OVERLAPPING, so those share their
    commits. Where a commit takes a third of a second, they would otherwise fall behind for good.
    """

    def __init__(
        self, ledger: LedgerOrStandIn, wake: int, contact: LedgerContact, confirm: Callable[[], object] = int
    ) -> None:
        """`confirm` comes before each call, and raises LedgerUnavailable if none may be made."""
        self._ledger, self._wake, self._contact, self._confirm = ledger, wake, contact, confirm
        self._calls: queue.SimpleQueue = queue.SimpleQueue()
        self._answers: deque[list[object]] = deque()  # for each call that has begun; empty until it has ended
        self._overlapping: queue.SimpleQueue = queue.SimpleQueue()
        self._waiting: deque[Callable[[Any], None]] = deque()  # for each call not yet delivered, who wants its answer
        for work in (self._work, *[self._work_alongside] * MOST_OVERLAPPING):  # an executor refuses calls at an exit
            threading.Thread(target=work, daemon=True).start()

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        """`then` is called on the node's own thread, with the result or with the LedgerUnavailable."""
        self._waiting.append(then)
        self._calls.put((method, args, by))

    def _work(self) -> None:
        while True:
            method, args, by = self._calls.get()
            self._answers.append(answer := list[object]())
            if method in OVERLAPPING:
                self._overlapping.put((method, args, by, answer))
            else:
                self._call(method, args, by, answer)

    def _work_alongside(self) -> None:
        while True:
            self._call(*self._overlapping.get())

    def _call(self, method: str, args: tuple, by: float, answer: list[object]) -> None:
        try:
            self._confirm()
            if time.monotonic() > by:
                raise LedgerUnavailable(f"{method} was held up for too long to be sent")
            result = getattr(self._ledger, method)(*args)
            self._contact.answered_at = time.monotonic()
        except Exception as error:
            result, self._contact.failed_at = error, time.monotonic()
        answer.append(result)
        os.eventfd_write(self._wake, 1)

    def deliver(self) -> None:
        while self._answers and self._answers[0]:
            then, (answer,) = self._waiting.popleft(), self._answers.popleft()
            if isinstance(answer, LedgerUnavailable):
                log.warning("ledger unavailable", reason=str(answer))
            elif isinstance(answer, Exception):
                raise answer
            then(answer)


class Node:
    def __init__(self, config: Config, role: str, name: str) -> None:
        self._ledger, self._wake = Ledger(config, epochs.by_calendar, name), os.eventfd(0, os.EFD_NONBLOCK)
        self._config, self._role, self.topology = config, role, RunningTopology(config, self._ledger, role, name)
        self._certificate_ends_at = first_end(config.security)
        self._secret, self._ledger_or_stand_in = config.secret(), LedgerOrStandIn(self._ledger, config)
        self.site = site = self._site_of(self.topology.fabric)  # as it was at the start
        self.versions = Versions(site, self.topology.base)
        at_base = self.topology.base ^ site.settings
        self.transport, self.running = Transport(config, role, name, at_base, self.topology.dated), True
        self._rollout = Rollout(self.versions, self.transport, role, Fetcher(self.topology.read, self._prepare))
        self.transport.fabric, self._ledger_or_stand_in.contact = site.fabric.fingerprint, self.transport.ledger
        self._ledger_clients: list[ThreadLedgerClient] = []
        self._registrar, self._members_at = self.ledger_client(), 0.0
        self._served, self._split = False, Split(config, self.transport, self._registrar)
        self._poller = zmq.Poller()
        self._poller.register(self.transport.inbox, zmq.POLLIN)
        self._poller.register(self._wake, zmq.POLLIN)
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "running", False))
        keep_freed_memory()

    def _site_of(self, fabric: Fabric) -> Site:
        return Site.of(fabric, self._config.promise, self._config.probing, self._secret, self._config.alerting)

    def _prepare(self, fabric: Fabric) -> Version | None:
        """Builds a version; None if this node must start over for it. Whoever applied it may have judged that by other
        settings."""
        site = self._site_of(fabric)
        if has_same_frame(*(Division.of(each.fabric, each.graph, each.cells) for each in (self.site, site))):
            return self.versions.build(site)
        self.topology.too_different.add(fabric.fingerprint)
        return None

    def topologies_in_use(self) -> list[Fabric]:
        """The topologies that other nodes may have to fetch because of this one. Any thread may ask."""
        versions = self.versions.current, self.versions.held.get(self._rollout.wanted)
        return [version.site.fabric for version in versions if version]

    def stands_aside(self) -> bool:
        """Whether the cluster is at work without this node, which would only do it harm."""
        self.transport.ledger.is_outnumbered = self._split.is_outnumbered(time.monotonic())
        return self._rollout.is_lost or self.transport.is_astray or self.transport.ledger.is_outnumbered

    def is_change_due(self) -> bool:
        """Whether a prober should finish its batches, and start over on another topology."""
        return self.topology.outdated

    def ledger_client(self) -> ThreadLedgerClient:
        self._ledger_clients.append(
            ThreadLedgerClient(self._ledger_or_stand_in, self._wake, self.transport.ledger, self.topology.confirm)
        )
        return self._ledger_clients[-1]

    def serve(
        self,
        tick: Tick,
        counters: Counter[str],
        expecting: Callable[[], bool] = lambda: True,
        finished: Callable[[], bool] | None = None,
    ) -> None:
        """Until SIGTERM, hands `tick` the messages that came. It returns when it wants to be called again.

        Waking is much of a quiet node's cost, so messages wake it early only while it is `expecting` one.
        The node changes to a new topology once it has `finished`: by default, when no prober is left on the old one.
        """
        counters["started_at"] = int(time.time() * 1000)
        counters[FORM_COUNTER] = FORM
        if self._certificate_ends_at:
            counters[ENDS_COUNTER] = self._certificate_ends_at
        self.transport.counters = counters
        if not self._served:
            gc.freeze()  # or each full collection would walk the topology's millions of objects
            self.topology.watch(self.transport.files)
        self._served = True
        log.info("started", node=self.transport.label)
        due = 0.0
        while self.running:
            counters["wakeups"] += 1
            counters["clock_at"] = int(time.time() * 1000)
            due = tick(self._wait(due, expecting()))
            self.transport.filed = self.topology.filed
            if self.topology.outdated and self._may_leave(finished):
                self._wind_up()
                start_over(self._config)

    def _may_leave(self, finished: Callable[[], bool] | None) -> bool:
        """Whether to leave the old topology. There is no way back, so its probers must not just seem gone for a
        moment."""
        has_finished = finished() if finished else not self.transport.live(PROBER)
        return has_finished and (self._role == PROBER or not self.transport.awaits(PROBER))

    def _wind_up(self) -> None:
        """Lets the last messages and writes go out before the process ends. Ledger calls are answered in order, so the
        last seals and alerts are written once one more has returned."""
        time.sleep(LAST_MESSAGES_S)  # ZeroMQ sends from a thread of its own
        deadline, answers = time.monotonic() + LAST_CALLS_S, list[object]()
        for ledger_client in self._ledger_clients:
            ledger_client.ask("members", then=answers.append)
        while len(answers) < len(self._ledger_clients) and time.monotonic() < deadline:
            self._wait(deadline, True)

    def _look_at_topology(self, received: list[tuple[str, tuple]]) -> None:
        if self.topology.began_wrongly:
            start_over(self._config)
        rollout, now = self._rollout, time.monotonic()
        rollout.is_cut_off, rollout.is_confirmed = self.transport.ledger.stranded(now), self.topology.is_confirmed
        rollout.tick(received, self.topology.next_step, now)
        if rollout.is_lost and not self.transport.is_silent:
            log.warning(
                "standing aside until the ledger is back, since the probers run a topology that this node lacks"
            )
        self.transport.is_silent = rollout.is_lost
        self.transport.fabric = self.versions.current.fingerprint

    def _wait(self, until: float, lightly: bool) -> list[tuple[str, tuple]]:
        until = min(until, time.monotonic() + LONGEST_SLEEP_S)
        if lightly:
            received = self._doze(until)
        else:
            time.sleep(max(0.0, until - time.monotonic()))
            received = self.transport.collect()
        for ledger_client in self._ledger_clients:
            ledger_client.deliver()
        self._look_at_topology(received)
        # Until all know of a newcomer, they differ on who takes which racks and copies. It may not have registered yet.
        now, transport = time.monotonic(), self.transport
        is_meeting = now - transport.stranger_at < MEMBERS_S and transport.has_strangers
        if now >= self._members_at - (MEMBERS_S - NEWCOMER_S) * is_meeting:
            self._members_at = float("inf")
            self._registrar.ask("members", then=self._meet)
        return received

    def _doze(self, until: float) -> list[tuple[str, tuple]]:
        """Sleeps until then, or a message, or an answer from the ledger. A heartbeat is not worth a tick."""
        while True:
            ready = dict(self._poller.poll(round(max(0.0, until - time.monotonic()) * 1000 + 0.4)))
            if answered := self._wake in ready:
                os.eventfd_read(self._wake)
            received = self.transport.collect()
            if received or answered or not ready or time.monotonic() >= until:
                return received

    def _meet(self, members: dict[str, str] | LedgerUnavailable) -> None:
        self._members_at = time.monotonic() + MEMBERS_S
        if isinstance(members, dict):
            self.transport.meet(members)
            if members.get(self.transport.label) != self.transport.address:
                self._registrar.ask("register", self.transport.label, self.transport.address, then=lambda _: None)
