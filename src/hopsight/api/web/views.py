"""What each of the console's pages says, from one moment's coverage and alerts. No I/O."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import zip_longest

from hopsight.api.trace import outward_hops
from hopsight.api.web import host as host_page
from hopsight.api.web.schema import (
    AlertLine,
    AlertView,
    CurvePoint,
    Happening,
    HostView,
    Ladder,
    Meaning,
    Overview,
    PartLine,
    SwitchView,
)
from hopsight.api.web.topology_index import TopologyIndex
from hopsight.base.records import AlertEvent, Evidence, Loss, Reason
from hopsight.ledger.alerts.state import CLAIMS, Alert, AlertState
from hopsight.ledger.repairs import happening
from hopsight.repair import between
from hopsight.repair.happenings import scope_of
from hopsight.repair.labels import Labels
from hopsight.status.coverage import Picture
from hopsight.status.curves import Curves
from hopsight.status.wording import (
    describe_arms,
    describe_congestion,
    describe_event,
    describe_fault,
    describe_growth,
    describe_harm,
    describe_part,
    describe_rule,
    describe_servers,
)
from hopsight.topology.addresses import address_text

CLAIMED = {"kind", "direction", "chip", "peer", "interface", "traffic_class", "large_packets", "loss", "ruled_out"}
FIRST_LETTER, MOST_GAPS = ord("a"), 20
MEANINGS = {
    chr(FIRST_LETTER + reason): Meaning.model_validate({"coverage": reason.coverage, "why": reason.sentence})
    for reason in Reason
}


@dataclass(frozen=True)
class Views:
    topology_index: TopologyIndex
    picture: Picture
    alerts: AlertState
    now: float  # the wall clock, only to say how long an alert has been open
    mitigated: Mapping[str, str] = field(default_factory=dict)  # by switch
    unconfirmed: frozenset[str] = frozenset()  # the switches whose last alert says more than the ledger has

    def overview(self, troubles: list[str]) -> Overview:
        letters, number = self.picture.reasons + FIRST_LETTER, self.topology_index.fabric.number
        letters[[number[name] for name in self.unconfirmed if name in number]] = FIRST_LETTER + Reason.alert_open
        return Overview(
            layout=self.topology_index.version,
            stale=self.picture.stale,
            blind=self.picture.blind,
            paused=self.picture.pause,
            troubles=troubles,
            reasons=letters.tobytes().decode(),
            alerts=[self._line(alert) for alert in self.alerts.worst_first()],
            alert_events=self.alerts.cursor,
            notices=self.picture.first_notices,
            suspects=self.picture.suspects,
            untested=self.picture.untested,
        )

    def alert(self, alert: Alert, curves: Curves) -> AlertView:
        fired, claim = alert.fired, alert.claim
        by_part = [ladders_of(part.evidence) for part in alert.evidenced.all_parts]
        return AlertView(
            stale=self.picture.stale,
            alert_events=self.alerts.cursor,
            line=self._line(alert),
            **claim.model_dump(include=CLAIMED),
            peer_is_switch=claim.peer in self.topology_index.fabric.number,
            either=claim.either,
            bundle=claim.bundle,
            peer_interfaces=claim.peer_interfaces,
            parts=[
                PartLine(
                    fault=describe_part(part),
                    measured=describe_arms(part),
                    peer_is_switch=part.peer in self.topology_index.fabric.number,
                    **part.model_dump(include={"severity", "peer", "loss", "servers_affected"}),
                )
                for part in claim.parts
            ],
            measured=describe_arms(claim),
            congestion=describe_congestion(claim),
            curve=[
                CurvePoint(
                    start=point.start,
                    end=point.end,
                    own=Loss.measured(*point.own),
                    peers=Loss.measured(round(point.peers.lost, 2), point.peers.of) if point.peers.of >= 1 else None,
                )
                for point in curves.points(fired.switch, fired.seq)
            ],
            ladders=[ladder for turn in zip_longest(*by_part) for ladder in turn if ladder],
            history=[_happening(event) for event in alert.events],
            others=[self._line(other) for other in self.alerts.alerts_of(fired.switch) if other is not alert],
        )

    def switch(self, number: int) -> SwitchView:
        fabric = self.topology_index.fabric
        name = fabric.names[number]
        return SwitchView(
            **self.picture.switch(number).model_dump(),
            alert_events=self.alerts.cursor,
            address=address_text(fabric, fabric.address[number]),
            alerts=[self._line(alert) for alert in self._alerts_naming(number)],
            lacking=self.alerts.lacking,
            notices=self.picture.notices_on(name),
            suspect=self.picture.suspect(name),
            untested=self.picture.untested,
            above=[fabric.names[switch] for switch in fabric.above[number]],
            below=[fabric.names[switch] for switch in fabric.below[number]],
            hosts=self.topology_index.hosts_on(number),
        )

    def _alerts_naming(self, number: int) -> list[Alert]:
        """The latest alerts that name this switch. A link's alert is filed under one end, and a group's under one
        switch. Each is the others' too."""
        fabric, last = self.topology_index.fabric, self.alerts.last
        name, near = fabric.names[number], {fabric.names[n] for n in (*fabric.above[number], *fabric.below[number])}
        others = (last[switch] for switch in sorted(near.union(self.alerts.open) - {name}) if switch in last)
        found = [*self.alerts.alerts_of(name), *(alert for alert in others if name in _ends(alert.claim))]
        return sorted(found, key=lambda alert: alert.state == "resolved")

    def host(
        self, host: str, labels: Labels, others: Iterable[happening.Happening], has_lossless: bool = False
    ) -> HostView | None:
        """A host's page, whose verdict is that of `between`. `others` is all that now holds besides the alerts."""
        if not (nics := self.topology_index.nics_of(host)):
            return None
        picture, numbers, tors = self.picture, self.topology_index.fabric.number, {nic.switch for nic in nics}
        report = between.at_present(labels, labels.select([host]), picture, self.alerts, others, self.now, has_lossless)
        alerted = dict.fromkeys(event.switch for event in report.events if event.source == "alert")
        notices = host_page.notices_about(picture, host, nics)
        nics = [host_page.measured(picture, numbers[n.switch], n, notices, n.switch in alerted) for n in nics]
        if (restricted := picture.restricted) and restricted.is_held_back(host):
            nics = [nic.model_copy(update={"floor": 1}) for nic in nics]  # that bound is for an equal share of probes
        text = host_page.NO_ANALYSIS if picture.stale else report.answer
        text = text if report.stale else host_page.answer(report, nics)
        if restricted and (rule := restricted.rule_for(host, tors)):
            text += f" {describe_rule(rule)}."
        gaps = {numbers[name] for gap in report.gaps for name in gap.switches if name not in alerted}
        told = {(notice.switch, notice.text) for notice in notices}
        return HostView(
            stale=picture.stale,
            alert_events=self.alerts.cursor,
            host=host,
            verdict=report.verdict,
            answer=text,
            nics=nics,
            alerts=[self._line(self.alerts.last[switch]) for switch in alerted],
            notices=notices,
            events=[it for it in report.events if it.source != "alert" and (it.switch, it.text) not in told],
            gaps=[picture.switch(switch) for switch in sorted(gaps, reverse=True)[:MOST_GAPS]],
            untested=report.untested,
        )

    def _line(self, alert: Alert) -> AlertLine:
        fired, claim, taken = alert.fired, alert.claim, alert.acknowledgement
        fabric = self.topology_index.fabric
        number, ends = fabric.number.get(fired.switch), _ends(claim)
        switches = [fabric.number[end] for end in ends if end in fabric.number]
        is_unconfirmed = fired.switch in self.unconfirmed and alert is self.alerts.last[fired.switch]
        return AlertLine(
            switch=fired.switch,
            seq=fired.seq,
            last_seq=alert.last.seq,
            last_at=alert.last.at,
            state=alert.state,
            severity=claim.severity,
            fault=describe_fault(claim),
            fired_at=fired.at,
            open_s=max(0, int((alert.last.at if alert.state == "resolved" else self.now) - fired.at)),
            affected=self._affected(claim),
            grew=describe_growth(alert.raised) if alert.state == "firing" else None,
            worst=None if (worst := alert.worst) is claim else describe_harm(worst),
            unconfirmed=is_unconfirmed,
            mitigated=None if alert.state == "resolved" or is_unconfirmed else self.mitigated.get(fired.switch),
            pod="" if number is None else fabric.pods[number],
            tier="" if number is None else fabric.tiers[number],
            scope=scope_of(claim, fabric),
            raised_seq=alert.raised.seq,
            ends=ends,
            pods=sorted({fabric.pods[switch] for switch in switches}),
            tiers=sorted({fabric.tiers[switch] for switch in switches}),
            names_a_host=any(map(self.topology_index.has_host, ends)),
            by=taken.by if taken else None,
            note=taken.note if taken else None,
        )

    def _affected(self, claim: AlertEvent) -> str:
        """The servers that an alert affects; if it does not say, those underneath, which above the ToRs is a bound."""
        if claim.servers_affected is not None:
            return describe_servers(claim.servers_affected)
        fabric = self.topology_index.fabric
        if claim.switch not in fabric.number:
            return "no longer in the topology"
        lower_end = max(fabric.number[claim.switch], fabric.number.get(claim.peer or "", 0))
        bound = "" if lower_end >= fabric.first_tor else "up to "
        return bound + describe_servers(self.topology_index.servers_under(lower_end))


def _ends(claim: AlertEvent) -> list[str]:
    return [*dict.fromkeys([claim.switch, *claim.suspects, *(part.peer for part in claim.all_parts if part.peer)])]


def _happening(event: AlertEvent) -> Happening:
    loss = event.loss if event.state in CLAIMS else None
    return Happening(at=event.at, state=event.state, severity=event.severity, text=describe_event(event), loss=loss)


def _hop_before_harm(probe: Evidence) -> int:
    """The hop of a probe's last copy, or the near end of the alert's link. A port may copy a packet as it comes in and
    then drop it; or drop one that was to go out, together with the copy that was made as it entered the switch."""
    last = probe.last_point // 2
    if not probe.link or probe.link[0] == probe.last_seen:
        return last
    return last - 1 if probe.next == probe.last_seen else last + 1


def ladders_of(evidence: list[Evidence]) -> list[Ladder]:
    """A ladder for each path and boundary, the one with most probes first."""
    ladders: dict[tuple, Ladder] = {}
    for probe in evidence:
        path, turn = probe.path, outward_hops(probe)
        boundary = probe.model_dump(include={"leg", "last_point", "last_seen", "next"})
        host, after_hop = probe.host if probe.host in probe.link else None, _hop_before_harm(probe)
        place = boundary | {"host": host, "after_hop": after_hop}
        ladder = Ladder(forward=path[:turn], back=path[turn:], link=probe.link, probe_ids=[], **place)
        ladders.setdefault((*path, *place.values()), ladder).probe_ids.append(probe.probe_id)
    return sorted(ladders.values(), key=lambda ladder: -len(ladder.probe_ids))
