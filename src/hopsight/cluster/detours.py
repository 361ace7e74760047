"""When a prober's letters to another prober also go by way of the analyzers. It has no socket or clock.

Two probers that took each other for dead would each probe all the racks, and together exceed `nic_cap`. So once one
misses a heartbeat of the other, both use the detour, until they hear each other directly again.
"""

import math
from typing import NamedTuple

from hopsight.cluster.liveness import HEARTBEAT_S, LIVE_S

MISSED_S = 1.6 * HEARTBEAT_S  # derived: a heartbeat may leave a quarter late. It leaves time to answer within LIVE_S


class Detoured(NamedTuple):
    """A prober's letter, with its own header, which an analyzer passes on as it is."""

    to: str  # a prober's name
    letter: bytes
    is_deaf: bool  # its sender does not hear that prober directly, so the answers need the detour too


class Detours:
    def __init__(self) -> None:
        self._direct_at: dict[str, float] = {}  # by label
        self._detoured_at: dict[str, float] = {}
        self._asked_at: dict[str, float] = {}

    def note_heard(self, label: str, detoured: Detoured | None, now: float) -> None:
        (self._detoured_at if detoured else self._direct_at)[label] = now
        if detoured and detoured.is_deaf:
            self._asked_at[label] = now

    def is_deaf_to(self, label: str, now: float) -> bool:
        return now - self._direct_at.get(label, -math.inf) > MISSED_S

    def is_needed(self, label: str, now: float) -> bool:
        return self.is_deaf_to(label, now) or now - self._asked_at.get(label, -math.inf) < LIVE_S

    def is_open(self, label: str, now: float) -> bool:
        """Whether letters have lately come from that peer by the detour."""
        return now - self._detoured_at.get(label, -math.inf) < LIVE_S

    def just_missed(self, now: float) -> list[str]:
        """The peers that are about to seem dead. They are sent a heartbeat at every chance."""
        return [label for label, at in self._direct_at.items() if MISSED_S < now - at < LIVE_S]
