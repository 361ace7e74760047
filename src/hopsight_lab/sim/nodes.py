"""A simulated node's shell: its messages, its ledger calls and its sleep. Computing takes no time."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Any

from hopsight.cluster.holders import machine_of
from hopsight.cluster.liveness import Header, Liveness
from hopsight.cluster.messages import aged
from hopsight.cluster.node import LONGEST_SLEEP_S, MEMBERS_S
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import GIVE_UP_S
from hopsight.ledger.etcd.repeats import ATTEMPT_S
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.links import Links
from hopsight_lab.sim.quorum import Quorum

LEDGER_CALL_S, SHORTEST_SLEEP_S = (0.002, 0.008), 0.0005
# How long after its caller has given up a write may take effect, while the ledger answers. Some carry a deadline.
LATEST_EFFECT_S, LATEST_WITH_DEADLINE_S = 60.0, 0.5
WITH_DEADLINE = {"append_alert", "new_epoch"}
CONNECTION_OUTLASTS_S = 5.0  # through a shorter cut, TCP keeps what was sent and delivers it afterwards
RETRANSMIT_S = 0.4

Letters = list[tuple[str, tuple]]
Roster = dict[str, dict[str, "SimulatedNode"]]


class SimulatedNode:
    """One process, from its start until it is killed. It is its own Post, and runs on `machine`.

    `roster` has the latest process of each role and name. Nodes that start with the cluster know each other at once;
    one that takes another's place has to be heard first.
    """

    def __init__(self, agenda: Agenda, roster: Roster, role: str, name: str, links: Links | None = None) -> None:
        self.name, self.links, self._agenda, self._roster = name, links or Links(Random(0)), agenda, roster
        self.liveness, self.killed = Liveness(f"{role}/{name}"), False
        self.machine = machine_of(name)
        self._received: Letters = []
        self._on_resuming: list[Callable[[], None]] | None = None  # a list while it is paused
        self._wakes_at = math.inf
        restarted = roster.setdefault(role, {}).pop(name, None)
        for peer in [peer for nodes in roster.values() for peer in nodes.values()]:
            self.liveness.meet(peer.liveness.label)
            if not restarted:
                self._introduce(peer)
        roster[role][name] = self
        self.serve(lambda received: math.inf)

    def _introduce(self, peer: "SimulatedNode") -> None:
        own, other, now = self.liveness, peer.liveness, self._agenda.now
        other.meet(own.label)
        for sender, receiver in ((own, other), (other, own), (own, other)):
            receiver.believes(sender.header_for(receiver.label, now), now)
        peer._beat()

    def serve(self, tick: Callable[[Letters], float]) -> None:
        self._tick = tick
        self._beat()
        self.wake(self._agenda.now)

    @property
    def is_running(self) -> bool:
        return not self.killed and self._on_resuming is None

    def pause(self) -> None:
        if self._on_resuming is None:
            self._on_resuming = []

    def resume(self) -> None:
        waiting, self._on_resuming = self._on_resuming or [], None
        for action in waiting:
            self.when_running(action)

    def when_running(self, action: Callable[[], None]) -> None:
        if self._on_resuming is not None:
            self._on_resuming.append(action)
        elif not self.killed:
            action()

    def live(self, role: str) -> list[str]:
        return self.liveness.live(role)

    def send(self, role: str, name: str, message: tuple | None) -> None:
        """Sends a message, or without one a heartbeat."""
        peer, now = self._roster[role][name], self._agenda.now
        header = self.liveness.header_for(peer.liveness.label, now) if peer is not self else None
        if header:
            is_refused = peer.killed and self.links.is_open(peer.machine, self.machine)
            self.liveness.note_sent(peer.liveness.label, not is_refused)
        for delay_s in self.links.delays_s(self.machine, peer.machine):
            self._agenda.at(now + delay_s, partial(self._carry, peer, header, message))

    def _carry(self, peer: "SimulatedNode", header: Header | None, message: tuple | None) -> None:
        if not header or self.links.is_open(self.machine, peer.machine):
            peer.when_running(partial(peer._open, self.name, header, message))
        elif not self.killed and self._agenda.now - header.stamp < CONNECTION_OUTLASTS_S:
            retry_at = (self._agenda.now // RETRANSMIT_S + 1.5) * RETRANSMIT_S  # the same for all, to keep their order
            self._agenda.at(retry_at, partial(self._carry, peer, header, message))

    def _open(self, sender: str, header: Header | None, message: tuple | None) -> None:
        if (not header or self.liveness.believes(header, self._agenda.now)) and message is not None:
            self._receive(sender, aged(message, self.liveness.delay_s(header, self._agenda.now) if header else 0.0))

    def _receive(self, sender: str, message: tuple) -> None:
        self._received.append((sender, message))
        self.wake(self._agenda.now)

    def _beat(self) -> None:
        self.liveness.beat(self._agenda.now, self._send_heartbeat)

    def _send_heartbeat(self, label: str) -> None:
        role, _, name = label.partition("/")
        self.send(role, name, None)

    def wake(self, moment: float) -> None:
        if moment < self._wakes_at:
            self._wakes_at = moment
            self._agenda.at(moment, partial(self.when_running, partial(self._run, moment)))

    def _run(self, planned_for: float) -> None:
        if planned_for == self._wakes_at:  # or something woke it sooner
            received, self._received, self._wakes_at, now = self._received, [], math.inf, self._agenda.now
            self._beat()
            self.wake(min(max(self._tick(received), now + SHORTEST_SLEEP_S), now + LONGEST_SLEEP_S))


@dataclass
class _Call:
    make: Callable[[], object]
    then: Callable[[Any], None]
    by: float
    takes_s: float
    has_deadline: bool
    began_at: float = math.inf
    may_land_later: bool = False


class SimulatedLedgerClient:
    """Makes one call at a time, as the real client does, and resends it until it is answered or GIVE_UP_S is over."""

    def __init__(
        self, agenda: Agenda, ledger: MemoryLedger, node: SimulatedNode, random: Random, quorum: Quorum | None = None
    ) -> None:
        self._agenda, self._ledger, self._node, self._random = agenda, ledger, node, random
        self._quorum = quorum or Quorum(agenda, ["store-0"], Random(0))
        self._calls: deque[_Call] = deque()

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        make = partial(getattr(self._ledger, method), *args)
        self._calls.append(_Call(make, then, by, self._random.uniform(*LEDGER_CALL_S), method in WITH_DEADLINE))
        if len(self._calls) == 1:
            self._begin()

    def keep_in_touch(self, _: object = None) -> None:
        """Asks the ledger for its members from time to time. A real node lists the cluster's members now and then, and
        so knows if it can reach the ledger."""
        again = partial(self.ask, "members", then=self.keep_in_touch)
        self._agenda.at(self._agenda.now + MEMBERS_S, partial(self._node.when_running, again))

    def _begin(self) -> None:
        call = self._calls[0]
        call.began_at = self._agenda.now
        if call.began_at > call.by:
            self._later(0, partial(self._answer, call, LedgerUnavailable("held up for too long to be sent")))
        else:
            self._send(call)

    def _send(self, call: _Call) -> None:
        if self._agenda.now < call.began_at + GIVE_UP_S:
            self._agenda.at(self._agenda.now + call.takes_s, partial(self._arrive, call))
            return
        random, latest_s = self._node.links.random, LATEST_WITH_DEADLINE_S if call.has_deadline else LATEST_EFFECT_S
        lands_at = call.began_at + GIVE_UP_S + latest_s * random.random() ** 3
        if call.may_land_later and lands_at >= self._agenda.now - ATTEMPT_S[0] and random.random() < 0.5:
            self._quorum.hold(call.make, lands_at)
        self._answer(call, LedgerUnavailable("no quorum of the ledger answered"))

    def _arrive(self, call: _Call) -> None:
        """A call reaches the stores, which goes on even if the caller has been killed or paused meanwhile."""
        links, machine, now = self._node.links, self._node.machine, self._agenda.now
        stores = [store for store in self._quorum.up() if links.is_open(machine, store)]
        # A deadline is a lease, which only a ledger that answers can grant.
        was_sent = not call.has_deadline or call.began_at < self._quorum.answered_until
        call.may_land_later |= was_sent and links.is_open(machine, self._quorum.leader)
        wait_s = ATTEMPT_S[0]
        if now < self._quorum.answers_at:
            wait_s = min(wait_s, self._quorum.answers_at - now)
        elif stores and not links.mishap(machine, stores[0]):
            answer = call.make()
            if any(links.is_open(store, machine) for store in stores) and not links.mishap(stores[0], machine):
                self._node.when_running(partial(self._answer, call, answer))
                return
        self._later(wait_s, partial(self._send, call))

    def _later(self, seconds: float, action: Callable[[], None]) -> None:
        self._agenda.at(self._agenda.now + seconds, partial(self._node.when_running, action))

    def _answer(self, call: _Call, answer: object) -> None:
        contact, now = self._node.liveness.ledger, self._agenda.now
        if isinstance(answer, Exception):
            contact.failed_at = now
        else:
            contact.answered_at = now
        self._calls.popleft()
        if self._calls:
            self._begin()
        call.then(answer)
        self._node.wake(now)
