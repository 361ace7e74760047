"""What an Alertmanager must be told again once it has restarted. No I/O.

A peer that restarts forgets what it held, so it is told the recent resolutions again. A lone peer that has crashed no
longer knows whom it told of a page, and so would tell nobody of its end. A page that ended while it was away is
therefore opened there again for a moment, in words that say that it is over.
"""

import heapq
import math
from collections.abc import Callable, Container, Iterator

from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.notify.pages import Pages
from hopsight.notify.posted import BLIND, FAULT, HEARTBEAT, Key, LabelSet, Posted, key_of, named, timestamp, unix_s

MOST_CLEARED = 200  # chosen: switches whose resolutions are repeated in one step, for which the next page waits
TO_CLOSE = "This is over, and is sent again only because Alertmanager has restarted. Its all-clear follows. It said: "
TO_CLOSE_S = 5.0  # chosen: several of the shipped route's `group_interval`


class Restarts:
    """For one notifier's thread."""

    def __init__(self) -> None:
        self.were_open: set[Key] = set()  # the pages there after the last post
        self.ended_there: set[Key] = set()  # those of them that another node has resolved
        self._forgotten: set[Key] = set()  # and those that went with a restart
        self._put_off_at = -math.inf  # by the peer's clock: when the closing of some of those last had to wait
        self._read = "", -math.inf  # the peer's `_start_of` and its clock, at the last reading
        self._told: tuple[str, int] | None = None  # its `_start_of` and the ledger's generation, at the last `begin`
        self._cleared: dict[str, int] = {}  # for each switch, the `seq` up to which it has since had the resolutions

    def note(self, held: list[Posted], peer_now: float, started_at: Callable[[], float | None]) -> None:
        """Notes a reading. The heartbeat also begins anew whenever no node has seen for a minute, so the peer is asked
        when it started. If it does not say, it has restarted if it holds no sign of any node."""
        pages, start = {key_of(page["labels"]) for page in named(FAULT, held)}, _start_of(held)
        (last_start, read_at), self._read = self._read, (start, peer_now)
        self._forgotten, self.ended_there = self._forgotten - pages, self.ended_there - pages
        gone, has_restarted = self.were_open - pages - self._forgotten - self.ended_there, False
        if gone and not start == last_start != "":
            has_restarted = at > read_at if (at := started_at()) else not (start or named(BLIND, held))
        (self._forgotten if has_restarted else self.ended_there).update(gone)

    def begin(self, alerts: AlertState) -> bool:
        """Starts afresh if the heartbeat or the ledger's generation is another. True if the heartbeat is.

        At a node's own start that is so only if the peer has none, since whoever began it has told the peer all. Nor is
        it so for the heartbeat that follows none, since the peer was told all when it had none.
        """
        told, before = (self._read[0], alerts.lineage.current.id), self._told
        if told != before:
            self._told, self._cleared = told, {}
        return told[0] != before[0] != "" if before else not told[0]

    def to_close(self, pages: Pages, are_open: set[Key]) -> Iterator[tuple[Alert, LabelSet]]:
        """The pages that the peer had before it restarted and that have ended since, unless another node has had time
        to see to them."""
        forgotten = self._forgotten - are_open if self._may_close else set()
        for switch in {dict(key)["switch"] for key in forgotten}:
            for alert in pages.alerts.alerts_of(switch):
                yield from ((alert, labels) for labels in pages.ended(alert) if key_of(labels) in forgotten)

    @property
    def _may_close(self) -> bool:
        """Whether this node would have seen it, had another opened a forgotten page again to close it."""
        start, peer_now = self._read
        return not start or peer_now - max(unix_s(start), self._put_off_at) < TO_CLOSE_S

    def uncleared(self, alerts: AlertState, undecided: set[str]) -> list[str]:
        """The switches with events since the peer last had their resolutions, the latest in the ledger first."""
        changed = (switch for switch, alert in alerts.last.items() if alert.last.seq != self._cleared.get(switch))
        return heapq.nlargest(MOST_CLEARED, set(changed) - undecided, key=lambda switch: alerts.claimed.get(switch, 0))

    def to_resolve(self, pages: Pages, switches: list[str]) -> Iterator[tuple[Alert, LabelSet]]:
        """The ended pages that the peer does not hold: it may have forgotten them before it told the pager of their
        end. One that would make the peer repeat an open page waits for that to end, unless it was just open itself."""
        return (
            (alert, labels)
            for switch in switches
            for alert in pages.alerts.alerts_of(switch)
            for labels in pages.ended(alert)
            if (key := key_of(labels)) not in pages.held and (key in self.were_open or not pages.has_open_twin(labels))
        )

    def posted(
        self, alerts: AlertState, are_open: set[Key], cleared: list[str], unsettled: Container[str] = ()
    ) -> None:
        """Notes that the peer has had the ledger's word, but for the `unsettled` switches."""
        if put_off := {key for key in self._forgotten if dict(key)["switch"] in unsettled and self._may_close}:
            self._put_off_at = self._read[1]
        self._cleared |= {switch: alerts.last[switch].last.seq for switch in cleared}
        self.were_open, self.ended_there, self._forgotten = are_open, set(), (self._forgotten & are_open) | put_off

    def posted_from_memory(self, pages: list[Posted]) -> None:
        """Notes that the peer holds those pages, among others."""
        keys = {key_of(page["labels"]) for page in pages}
        self.were_open, self._forgotten = self.were_open | keys, self._forgotten - keys
        if self._forgotten and self._may_close:
            self._put_off_at = self._read[1]

    def recalled(self, switch: str) -> None:
        """Notes that more of a switch's ended alerts are known. The peer may lack their ends."""
        self._cleared.pop(switch, None)


def as_closing(page: Posted, peer_now: float) -> Posted:
    """The page in words that say that it is over, dated to lapse at the peer."""
    annotations = page["annotations"] | {"summary": TO_CLOSE + page["annotations"]["summary"]}
    return page | {"annotations": annotations, "endsAt": timestamp(peer_now + TO_CLOSE_S)}


def is_closing(page: Posted) -> bool:
    return str(page["annotations"].get("summary", "")).startswith(TO_CLOSE)


def _start_of(held: list[Posted]) -> str:
    """The start of the heartbeat. The peer keeps the first one's for as long as it holds any."""
    return min((alert["startsAt"] for alert in named(HEARTBEAT, held)), default="")
