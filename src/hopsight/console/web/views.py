"""What each of the console's pages says, from one moment's coverage and alerts. No I/O."""

from dataclasses import dataclass

from hopsight.console.coverage import Picture
from hopsight.console.curves import Curves
from hopsight.console.tracker import Board
from hopsight.console.web.atlas import Atlas, dotted
from hopsight.console.web.schema import (
    AlertLine,
    AlertView,
    CurvePoint,
    Happening,
    HostView,
    Ladder,
    Meaning,
    Overview,
    SwitchView,
)
from hopsight.console.wording import describe_event, describe_fault
from hopsight.records import AlertEvent, Evidence, Loss, Reason

FIRST_LETTER, MOST_GAPS = ord("a"), 20
MEANINGS = {
    chr(FIRST_LETTER + reason): Meaning.model_validate({"coverage": reason.coverage, "why": reason.sentence})
    for reason in Reason
}
ANSWERS = {
    "network": "Very likely. The switch that it is plugged into has an open alert.",
    "maybe": "It may be. Some of its traffic crosses a switch that has an open alert.",
    "hosts": "No switch on its paths has an alert, but the servers in its rack are not answering promptly.",
    "unknown": "hopsight cannot say. It has found no fault, but does not see all of this server's paths well.",
    "clear": "No. Every switch above it is watched, and none has an alert.",
}


@dataclass(frozen=True)
class Views:
    atlas: Atlas
    picture: Picture
    board: Board
    now: float  # the wall clock, only to say how long an alert has been open

    def overview(self, troubles: list[str]) -> Overview:
        firings = [event for event in self.board.worst_first() if event.state == "firing"]
        return Overview(
            layout=self.atlas.version,
            blind=self.picture.blind,
            troubles=troubles,
            reasons=(self.picture.reasons + FIRST_LETTER).tobytes().decode(),
            alerts=[self._line(self.board.last[event.switch]) for event in firings],
            notices=self.picture.notices,
        )

    def alert(self, story: list[AlertEvent], curves: Curves) -> AlertView:
        firing = story[0]
        return AlertView(
            line=self._line(story),
            **firing.model_dump(include={"kind", "direction", "chip", "peer", "loss", "ruled_out"}),
            curve=[
                CurvePoint(
                    start=point.start,
                    end=point.end,
                    own=Loss.measured(*point.own),
                    peers=Loss.measured(*point.peers) if point.peers.of >= 1 else None,
                )
                for point in curves.points(firing.switch, firing.seq)
            ],
            ladders=ladders_of(firing.evidence),
            history=[Happening(at=event.at, state=event.state, text=describe_event(event)) for event in story],
            others=[self._line(other) for other in self.board.stories(firing.switch) if other is not story],
        )

    def switch(self, number: int) -> SwitchView:
        fabric = self.atlas.fabric
        name = fabric.names[number]
        return SwitchView(
            **self.picture.switch(number).model_dump(),
            address=dotted(fabric.address[number]),
            alerts=[self._line(story) for story in self.board.stories(name)],
            notices=[notice for notice in self.picture.notices if notice.switch == name],
            above=[fabric.names[switch] for switch in fabric.above[number]],
            below=[fabric.names[switch] for switch in fabric.below[number]],
            hosts=self.atlas.hosts_on(number),
        )

    def host(self, host: str) -> HostView | None:
        if not (nics := self.atlas.nics_of(host)):
            return None
        names, tors = self.atlas.fabric.names, {nic.switch for nic in nics}
        over = self.atlas.switches_over(tors)
        alerts = [self._line(self.board.last[names[switch]]) for switch in over if names[switch] in self.board.open]
        notices = [notice for notice in self.picture.notices if notice.switch in tors]
        gaps = [switch for switch in over if self.picture.reasons[switch] not in (Reason.watched, Reason.alert_open)]
        applies = {
            "network": tors & self.board.open,
            "maybe": alerts,
            "hosts": any(notice.kind in ("hosts_overloaded", "hosts_silent") for notice in notices),
            "unknown": gaps or notices,
        }
        verdict = next((verdict for verdict, holds in applies.items() if holds), "clear")
        shown = [self.picture.switch(switch) for switch in gaps[:MOST_GAPS]]
        parts = {"nics": nics, "alerts": alerts, "notices": notices, "gaps": shown}
        return HostView.model_validate({"host": host, "verdict": verdict, "answer": ANSWERS[verdict], **parts})

    def _line(self, story: list[AlertEvent]) -> AlertLine:
        firing, last = story[0], story[-1]
        taken = next((event for event in story if event.state == "acknowledged"), firing)
        return AlertLine(
            switch=firing.switch,
            seq=firing.seq,
            state=last.state,
            fault=describe_fault(firing),
            fired_at=firing.at,
            open_s=max(0, int((last.at if last.state == "resolved" else self.now) - firing.at)),
            affected=self._affected(firing),
            by=taken.by,
            note=taken.note,
        )

    def _affected(self, firing: AlertEvent) -> str:
        """Above the ToRs traffic has other ways, so the servers underneath are only an upper bound."""
        fabric = self.atlas.fabric
        if firing.switch not in fabric.number:
            return "no longer in the topology"
        lower_end = max(fabric.number[firing.switch], fabric.number.get(firing.peer or "", 0))
        servers = self.atlas.servers_under(lower_end)
        bound = "" if lower_end >= fabric.first_tor else "up to "
        return f"{bound}{servers:,} server{'s' * (servers != 1)} affected"


def ladders_of(evidence: list[Evidence]) -> list[Ladder]:
    """One for each path and boundary, the one with most probes first."""
    ladders: dict[tuple, Ladder] = {}
    for probe in evidence:
        path = probe.path
        # A reply enters the ToR that its probe left. Nowhere else does a switch follow itself.
        turn = next((hop for hop in range(1, len(path)) if path[hop] and path[hop] == path[hop - 1]), len(path))
        boundary = probe.model_dump(include={"leg", "last_point", "last_seen", "next"})
        ladder = Ladder(forward=path[:turn], back=path[turn:], probe_ids=[], **boundary)
        ladders.setdefault((*path, *boundary.values()), ladder).probe_ids.append(probe.probe_id)
    return sorted(ladders.values(), key=lambda ladder: -len(ladder.probe_ids))
