"""The alert feed folded into alerts. No I/O.

An alert is its events, from a `firing` on. `updated` events change what it claims, and nothing else makes it new.
"""

import math
from dataclasses import dataclass, field, replace
from itertools import pairwise
from typing import Literal

from hopsight.base.records import AlertEvent, Kind
from hopsight.ledger.lineage import Lineage

EARLIER_ALERTS = 10  # for each switch; older ones are only in the feed
CLAIMS = ("firing", "updated")
WITHOUT_LEDGER = "decided while the ledger was away"  # the `note` of such a firing
FOUND_AGAIN = "it was found again after the ledger lost writes, and may have ended and come back"  # a relapse's `note`
MILDEST_FIRST: tuple[Kind, ...] = ("congestion", "loss", "blackhole", "corruption", "down")


def _gravity(claim: AlertEvent) -> tuple:
    servers, kind = claim.servers_affected or 0, MILDEST_FIRST.index(claim.kind)
    extent = servers, claim.width, len(claim.all_parts)
    return claim.severity == "critical", claim.kind == "down", *extent, kind, claim.share_lost, claim.seq


@dataclass(frozen=True)
class Alert:
    events: tuple[AlertEvent, ...]
    position: int = field(default=0, compare=False)  # of its firing in the feed

    @property
    def fired(self) -> AlertEvent:
        return self.events[0]

    @property
    def last(self) -> AlertEvent:
        return self.events[-1]

    @property
    def claim(self) -> AlertEvent:
        """What the alert says now of the fault."""
        return next((event for event in reversed(self.events) if event.state in CLAIMS), self.fired)

    @property
    def evidenced(self) -> AlertEvent:
        """The newest claim that lists probes."""
        return next((event for event in reversed(self.events) if event.state in CLAIMS and event.evidence), self.fired)

    @property
    def raised(self) -> AlertEvent:
        """The event that last called for a person: the firing, or a later update by which it grew."""
        raised = previous = self.fired
        for event in self.events:
            if event.state == "updated":
                if event.calls_anew(previous):
                    raised = event
                previous = event
        return raised

    @property
    def worst(self) -> AlertEvent:
        """The gravest of the claims that stood."""
        return max(self.stood, key=_gravity)

    @property
    def worsenings(self) -> list[AlertEvent]:
        """The claims that were graver than all before them: by another severity, kind or part, or by a new page."""
        found: list[AlertEvent] = []
        worst, *later = sorted(self.stood, key=lambda claim: claim.seq)
        for claim in later:
            if _gravity(claim) > _gravity(worst):
                is_same = all(getattr(claim, name) == getattr(worst, name) for name in ("severity", "kind", "place"))
                if not is_same or claim.grew not in (None, "relapse"):
                    found.append(claim)
                worst = claim
        return found

    @property
    def stood(self) -> list[AlertEvent]:
        """The alert's claims, except any that was only vague: the next put as much loss on a part not named before."""
        claims = [event for event in self.events if event.state in CLAIMS] or [self.fired]
        stood, named = claims[-1:], set[tuple]()
        for claim, after in pairwise(claims):
            named.update(part.place for part in claim.all_parts)
            is_narrowed = after.width < claim.width and after.place not in named and claim.kind != "down"
            if not (is_narrowed and after.share_lost >= claim.share_lost / 2):
                stood.append(claim)
        return stood

    @property
    def acknowledgement(self) -> AlertEvent | None:
        """The alert's acknowledgement; None if nobody has taken it since it was raised."""
        since = self.raised.seq
        return next((event for event in self.events if event.state == "acknowledged" and event.seq > since), None)

    @property
    def state(self) -> Literal["firing", "acknowledged", "resolved"]:
        if self.last.state == "resolved":
            return "resolved"
        return "acknowledged" if self.acknowledgement else "firing"

    def followed_by(self, event: AlertEvent) -> "Alert":
        return Alert((*self.events, event), self.position)


@dataclass(frozen=True)
class AlertState:
    """Each switch's latest alerts, as of a position in the feed."""

    cursor: int = 0
    last: dict[str, Alert] = field(default_factory=dict)
    open: frozenset[str] = frozenset()
    earlier: dict[str, list[Alert]] = field(default_factory=dict)  # the alerts before the last
    lineage: Lineage = field(default_factory=Lineage)  # of the ledger that they were read from
    claimed: dict[str, int] = field(default_factory=dict)  # the position of each switch's last claim
    fired: dict[str, int] = field(default_factory=dict)  # and of its last firing
    forgotten_to: int = 0  # it may lack alerts that had ended by this position
    lacking: str | None = None  # why it lacks a switch's old alerts, though they were asked for

    def followed_by(self, events: list[AlertEvent], most_earlier: int = EARLIER_ALERTS) -> "AlertState":
        if not events:
            return self
        last, earlier = dict(self.last), dict(self.earlier)
        for position, event in enumerate(events, self.cursor + 1):
            switch = event.switch
            if event.state == "firing" and switch in last:
                earlier[switch] = [*earlier.get(switch, ()), last.pop(switch)][-most_earlier:]
            if event.state == "resolved" and switch in earlier:  # and so are those that it fired again over
                earlier[switch] = [
                    alert if alert.last.state == "resolved" else alert.followed_by(event) for alert in earlier[switch]
                ]
            last[switch] = last.get(switch, Alert((), position)).followed_by(event)
        still_open = frozenset(switch for switch, alert in last.items() if alert.last.state != "resolved")
        claimed = {event.switch: at for at, event in enumerate(events, self.cursor + 1) if event.state in CLAIMS}
        fired = {event.switch: at for at, event in enumerate(events, self.cursor + 1) if event.state == "firing"}
        cursor = self.cursor + len(events)
        positions = self.claimed | claimed, self.fired | fired, self.forgotten_to
        return AlertState(cursor, last, still_open, earlier, self.lineage, *positions)

    def renumbered(self, positions: list[int], cursor: int) -> "AlertState":
        """Gives the feed's positions to a state that was made of only the events at those positions."""
        claimed, fired = ({name: positions[n - 1] for name, n in of.items()} for of in (self.claimed, self.fired))
        last = {switch: Alert(alert.events, positions[alert.position - 1]) for switch, alert in self.last.items()}
        earlier = {
            switch: [Alert(alert.events, positions[alert.position - 1]) for alert in alerts]
            for switch, alerts in self.earlier.items()
        }
        return replace(self, cursor=cursor, claimed=claimed, fired=fired, last=last, earlier=earlier)

    def without_those_ended_in(self, before: "AlertState") -> "AlertState":
        """`before` is an earlier state of the same feed."""
        ended = {switch: alert.last.seq for switch, alert in before.last.items() if switch not in before.open}
        last = {switch: alert for switch, alert in self.last.items() if alert.last.seq > ended.get(switch, 0)}
        reached = {switch: before.last[switch].last.seq for switch in self.earlier if switch in before.last}
        earlier = {
            switch: later
            for switch, alerts in self.earlier.items()
            if (later := [alert for alert in alerts if alert.last.seq > reached.get(switch, 0)])
        }
        return replace(self, last=last, earlier=earlier, forgotten_to=self.cursor)

    def loss_before(self, switch: str) -> int:
        """The last generation that began with lost writes before its alert fired, or 0. One that was paged during an
        outage comes in the feed after the restore that ended it, and must keep the labels of that page."""
        fired = self.last[switch].fired if switch in self.last else None
        until_ms = 1000 * fired.at if fired and fired.note == WITHOUT_LEDGER else math.inf
        before = (each for each in self.lineage.generations if each.restored_alerts < self.fired.get(switch, 0))
        return max((generation.id for generation in before if generation.lost and generation.id < until_ms), default=0)

    def restored(self) -> set[str]:
        """The open alerts that have claimed nothing since writes were lost. Their resolution may have been one."""
        kept = max((each.restored_alerts for each in self.lineage.generations if each.lost), default=0)
        return {switch for switch in self.open if self.claimed[switch] <= kept}

    def ends_with(self, event: AlertEvent) -> bool:
        """Whether that is the last event of its switch."""
        return event.switch in self.last and self.last[event.switch].last == event

    def alerts_of(self, switch: str) -> list[Alert]:
        """A switch's alerts, the newest first."""
        return [self.last[switch], *reversed(self.earlier.get(switch, ()))] if switch in self.last else []

    def worst_first(self) -> list[Alert]:
        """The open alerts, by what they claim now."""

        def rank(alert: Alert) -> tuple[bool, float, str]:
            claim = alert.claim
            return claim.severity != "critical", -claim.share_lost, claim.switch

        return sorted((self.last[switch] for switch in self.open), key=rank)
