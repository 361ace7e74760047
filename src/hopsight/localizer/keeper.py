"""Keeps what a localizer cannot measure again, through a pause, a restart, a takeover, a restore and a new topology.

A switch that has stopped shows nothing of what it did before, and that is often all that tells a fault from sound gear.
So a decider that starts afresh is told the facts in `ledger/remembered.py`, and keeps them up to date.
"""

import math
from functools import partial
from typing import Protocol

import numpy as np

from hopsight.cluster.messages import LedgerClient
from hopsight.ledger.remembered import Fact, Memory
from hopsight.localizer.tuning import SILENT_S
from hopsight.plan.site import Site

NOTE_S = 0.5  # chosen: as often as views are published. A reading that failed is tried again as soon
LASTING = Fact.mirrored | Fact.reached  # true of the past, so a backup's word for them is good


class Observer(Protocol):
    """A decider's evidence. `facts` has the flags of each switch."""

    def recall(self, facts: np.ndarray, began_at: float) -> None: ...

    def note(self, facts: np.ndarray, now: float) -> bool:
        """Updates the facts, and returns whether probes are passing. A fact ends only on evidence against it."""
        ...


class Keeper:
    def __init__(self, site: Site, ledger_client: LedgerClient, switches: np.ndarray | None = None) -> None:
        """Takes in the facts of all the site's switches, and hands out those of `switches`; by default of all."""
        self._fabric, self._ledger_client = (fabric := site.fabric), ledger_client
        self._own = np.arange(len(fabric)) if switches is None else switches
        self._names = [fabric.names[switch] for switch in self._own.tolist()]
        self._racks = np.tile(np.array([2**32 - 1, 0], np.uint32), (len(fabric), 1))
        np.minimum.at(self._racks[:, 0], fabric.nic_switch, fabric.nic_address)
        np.maximum.at(self._racks[:, 1], fabric.nic_switch, fabric.nic_address)
        self._facts, self._record = np.zeros(len(fabric), np.uint8), b""
        self._has_recalled = self._has_watched = False
        self._due_at = math.inf

    def begin(self, observer: Observer, now: float) -> None:
        """Starts recalling the facts. Call it whenever the localizer starts afresh. Others may have seen more
        meanwhile, so the ledger is asked."""
        self._observer, self._began_at, self._due_at, self._has_recalled = observer, now, now, False

    def tick(self, now: float) -> None:
        if now < self._due_at:
            return
        if self._has_recalled:
            self._due_at = now + NOTE_S
            self._note(now)
        else:
            self._due_at = math.inf
            self._ledger_client.ask("read_memories", then=partial(self._answered, now))

    def _answered(self, asked_at: float, answer: list[Memory] | Exception) -> None:
        if asked_at >= self._began_at:
            self._due_at = asked_at + NOTE_S
            if not isinstance(answer, Exception):
                self.take_in(answer)

    def take_in(self, memories: list[Memory]) -> None:
        """Takes in the facts that the ledger holds. The last record that names a switch stands. But what this process
        saw itself is newer than a backup."""
        fabric, reached = self._fabric, self._facts & Fact.reached.value
        for memory in memories:
            if memory.is_outdated and self._has_watched:
                continue
            nodes = np.array([fabric.number.get(name, -1) for name in memory.names], int)
            (low, high), facts = self._racks[nodes].T, memory.facts & (LASTING.value if memory.is_outdated else 0xFF)
            put(facts, Fact.mirrored, False, memory.addresses != fabric.address[nodes])
            put(facts, Fact.reached, False, (memory.racks[:, 0] > high) | (memory.racks[:, 1] < low))
            self._facts[nodes[nodes >= 0]] = facts[nodes >= 0]
        self._facts |= reached
        self._has_recalled, self._record = True, b""
        self._observer.recall(self._facts, self._began_at)

    def hand_out(self) -> bytes:
        """The record for `Coverage.memory`; empty until the ledger's is read, lest that be replaced by less."""
        if self._has_recalled and not self._record:
            own = self._own
            self._record = Memory(self._names, self._facts[own], self._fabric.address[own], self._racks[own]).encode()
        return self._record if self._has_recalled else b""

    def _note(self, now: float) -> None:
        self._has_watched |= self._observer.note(facts := self._facts.copy(), now) and now - self._began_at > SILENT_S
        if not np.array_equal(facts, self._facts):
            self._facts, self._record = facts, b""


def has(facts: np.ndarray, fact: Fact) -> np.ndarray:
    return facts & fact.value > 0


def put(facts: np.ndarray, fact: Fact, is_so: np.ndarray | bool, where: np.ndarray | list[int] | slice) -> None:
    facts[where] = np.where(is_so, facts[where] | fact.value, facts[where] & (0xFF ^ fact.value))
