"""When each of a cluster's Alertmanagers may be told that a page is over. No I/O.

A clustered peer notes a page's state, waits once for each peer that is before it, and then passes on what the others
have not. If they have resolved the page meanwhile, it pages again. So the last peer is told first, and each earlier one
a wait later. They then all come to the end at the same moment. Until then the page says that it is over.

The earlier peers are given their ends at once, dated ahead, so no api node needs to be there when those fall due.
"""

import math
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import Any

from hopsight.notify.posted import Key, Posted, as_resolved

OVER = "This is over, and its all-clear follows when the other Alertmanagers have had their turn. It said: "


def peers_after(status: Any) -> int:
    """How many peers come after this one, by its `/api/v2/status`. They take turns in the order of their names."""
    with suppress(LookupError, TypeError):  # it is in no cluster
        return sum(peer["name"] > status["cluster"]["name"] for peer in status["cluster"]["peers"])
    return 0


def goes_first(status: Any) -> bool | None:
    """Whether this peer waits for no other, by its `/api/v2/status`; None while it is still finding the others."""
    with suppress(LookupError, TypeError):  # it is in no cluster
        cluster = status["cluster"]
        return (
            None if cluster["status"] == "settling" else all(it["name"] >= cluster["name"] for it in cluster["peers"])
        )
    return True


def is_said_to_be_over(page: Posted) -> bool:
    return str(page["annotations"].get("summary", "")).startswith(OVER)


def without_ends(held: Iterable[Posted]) -> list[Posted]:
    """Posts of those pages with no end time. A peer keeps the later of two ends, unless it chose the first itself, and
    these posts have it choose."""
    fields = "labels", "annotations", "generatorURL", "startsAt"
    return [{field: page[field] for field in fields if field in page} for page in held]


def ending_at(page: Posted, peer_time: float) -> Posted:
    """The page with that end, and a summary that says it is over. Neither change makes a peer notify."""
    summary = OVER + page["annotations"].get("summary", "")
    return as_resolved(page, peer_time) | {"annotations": page["annotations"] | {"summary": summary}}


class Lapse:
    """When a page that is kept open by renewals lapses at the last peer. One for all of an api node's peers.

    That peer waits from when it got the page, again and again. If the page ends just as a wait does, two peers send its
    all-clear before either hears of the other's. And renewals that reach them seconds apart must still give them the
    same end. So the end lies in the middle of a wait, and moves on by a whole one, at all peers together.
    """

    def __init__(self) -> None:
        self.began_at: float | None = None  # at the last peer, by its clock

    def not_before(self, peer_time: float, wait_s: float) -> float:
        if self.began_at is None or not wait_s:
            return peer_time
        return peer_time + (self.began_at + wait_s / 2 - peer_time) % wait_s


class AllClears:
    """The all-clears that are put off at one peer."""

    def __init__(self) -> None:
        self.wait_s = 0.0
        self.next_at = math.inf  # when the first that is put off falls due
        self._ended_at: dict[Key, float] = {}

    def has_news(self, ended: Collection[Key]) -> bool:
        return any(key not in self._ended_at for key in ended)

    def left_s(self, key: Key, now: float) -> float:
        """The seconds until the end of a page that is put off."""
        return self._ended_at[key] + self.wait_s - now

    def put_off(self, ended: Collection[Key], now: float) -> set[Key]:
        """The ended pages that the peer still holds and must go on holding."""
        self._ended_at = {key: self._ended_at.get(key, now) for key in ended}
        waiting = {key: at + self.wait_s for key, at in self._ended_at.items() if now < at + self.wait_s}
        self.next_at = min(waiting.values(), default=math.inf)
        return set(waiting)
