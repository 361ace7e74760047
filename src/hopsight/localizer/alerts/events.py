"""What an alert says of a proved fault: no more than was shown."""

import time
from typing import Any

import numpy as np

from hopsight.base.records import AlertEvent, Either, Kind, Loss, Part
from hopsight.base.records import Evidence as LostProbe
from hopsight.cluster.messages import CORRUPTED, LARGE, PINNED, SCATTERED, SLOW_HOST, SORTS, WHOLE_RUN
from hopsight.localizer.alerts.naming import Naming
from hopsight.localizer.cells.cell import Edge
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, changed, is_hit, new_fault
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN, last_hops, take
from hopsight.localizer.evidence.other_ways import may_be_partners
from hopsight.localizer.evidence.places import (
    BY_ALL,
    BY_CHIP,
    BY_PORT,
    BY_SIDE,
    BY_WAY,
    BY_WHOLE_CHIP,
    ENTERING,
    LEAVING,
    PROBES,
    SIDE,
    WAY,
)
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference import causes, either
from hopsight.localizer.inference.elsewhere import ports_of_part
from hopsight.localizer.inference.experiment.findings import DETAILS, Findings
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim
from hopsight.localizer.tuning import (
    ACTIVE_S,
    GROSS_LOSS,
    LEAST_EVENTS,
    LOUD,
    MOST_LISTED,
    PRECISE_ODDS,
    RECENT_S,
    SILENT_S,
    WIDE_MARGIN,
)
from hopsight.topology.fabric import EGRESS_ALL
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, LOWER, NONE, UP, UPPER, ports_of, side_of
from hopsight.topology.side_links import all_ports_of

SIGNED = ("place", "slot", "port", "mode", "traffic", "sort", "pattern")
# A signature has those, then its aim's way, cell and port, the DSCP of the class that was lost, and the topology.
DSCP_AT = len(SIGNED) + 3
# Alerts of the version before have three numbers. The second is a set of ways, which stands for this slot and side.
OLD_SIGNED = 3
OLD_WAYS = {
    1 << BOUNCE | 1 << DOWN: (BY_SIDE + ENTERING, UPPER),
    1 << UP | 1 << ACROSS: (BY_SIDE + ENTERING, LOWER),
    1 << BOUNCE | 1 << UP: (BY_SIDE + LEAVING, UPPER),
    1 << DOWN | 1 << ACROSS: (BY_SIDE + LEAVING, LOWER),
    1 << ACROSS: (BY_WAY, LOWER),
}
WIDEST = dict(DETAILS.values())


def direction_for(kind: Kind, direction: str) -> str:
    """The direction that an alert of that kind may claim. A loopback that goes up through a switch has crossed it
    east-west before, with the same flow inside. So a black hole on the way up takes it at that crossing, and seems to
    spare what goes up."""
    return "any" if (kind, direction) == ("blackhole", "across") else direction


def without_refuted_causes(event: AlertEvent) -> AlertEvent:
    """Drops a queue from an event's causes once it is refuted. No queue kills the same flows each time."""
    is_refuted = event.kind == "blackhole" or event.congestion_ruled_out
    if not (is_refuted and event.either and event.either.causes[-1].kind == "full_queue"):
        return event
    others = Either(causes=event.either.causes[:-1]) if len(event.either.causes) > 2 else None
    return event.model_copy(update={"either": others, "congestion_ruled_out": True})


def _share_of_runs(proof: Proof) -> float:
    """What random loss has taken of the rest of each run that it hit. Its proof's rate may be far lower, if that count
    began before the fault."""
    losses = proof.rows["loss"]
    shares = (losses["together"] - 1.0) / (losses["arrived"] - 1.0).clip(LEAST_EVENTS)
    return float(np.median(shares)) * bool(proof.fault["pattern"] == RANDOM)


class Events:
    def __init__(self, evidence: Evidence, edge: Edge | None = None) -> None:
        self._evidence, self._site, self._edge = evidence, evidence.site, edge or Edge(evidence.site)
        self._dscps = [code for code, _ in self._site.dscps]
        self.naming = Naming(self._site)
        self._read: tuple[tuple, Findings] | None = None
        self.port_of, self.servers_of = self.naming.port_of, self.naming.servers_of

    def of(self, proof: Proof, aim: Aim, now: float, silent_s: float = 0) -> AlertEvent:
        site, fault, node = self._site, proof.fault, int(proof.fault["node"])
        routed, findings = self._by_routed_probes(proof, now), self.findings(proof, now)
        counted, listed, hops = routed or (fault, *self._listed(proof, now))
        loss = Loss.measured(counted["events"], counted["events"] / counted["rate"])
        places = either.of_proof(self._evidence, fault, listed, hops, now) or self._link_or_switch(fault, findings)
        queue = either.like_a_queue(self._evidence, fault, listed, now)
        event = AlertEvent(
            switch=site.name_of(node),
            seq=0,
            state="firing",
            kind=self.kind(proof, proof.lost_at - silent_s, now),
            severity="critical" if proof.is_critical else "warning",
            at=time.time(),
            congestion_ruled_out=bool(fault["pattern"] != QUEUE) and not queue,
            loss=findings.rate.loss.model_copy() if findings.rate and not routed else loss,
            evidence=[self._lost_probe(fault, row, at) for row, at in zip(listed, hops.tolist(), strict=True)],
            ruled_out=self._ruled_out(proof.fault, listed, queue),
            either=causes.or_queue(site, places, fault, queue),
            **(WIDEST if routed else findings.fields()),
            **self._signature(fault, aim),
            **self.naming.of_link(node, int(fault["port"])),
        )
        if event.loss and self._may_be_dead(proof):
            event.loss.high = 1.0  # its count may have begun before it stopped
        event.direction = direction_for(event.kind, event.direction)  # type: ignore[assignment]
        is_chip = np.isinf(fault["precise"]) or (fault["precise"] > PRECISE_ODDS and findings.of["chip"].shown)
        event.chip = self.chip_of(proof) if is_chip else None
        return event

    def findings(self, proof: Proof, now: float) -> Findings:
        """The findings for a proof's fault, cached because one pass may ask several times."""
        key = proof.fault.tobytes(), now
        if not self._read or self._read[0] != key:
            self._read = key, Findings(self._evidence, proof.fault, now, _share_of_runs(proof))
        return self._read[1]

    def _link_or_switch(self, fault: np.void, findings: Findings) -> Either | None:
        """The two causes to list, if a link cannot yet be told from its whole switch. A link is named alone only once
        the others have been spared. To name just its switch would not be saying less, since the fault may be at the far
        end. A host's port and a dead link have had other controls."""
        graph, port = self._site.graph, int(fault["port"])
        if port == NONE or graph.far_port[port] == NONE or findings.of["link"].shown or np.isinf(fault["precise"]):
            return None
        return causes.link_or_switch(self._site, int(fault["node"]), graph.peer[port])

    def lost_probes(self, rows: np.ndarray) -> list[LostProbe]:
        return [self._lost_probe(new_fault(0), row, int(row["seen_at"])) for row in rows]

    def _signature(self, fault: np.void, aim: Aim) -> dict[str, Any]:
        """The fields of a `Part` from which another localizer learns what to follow."""
        site, dscp = self._site, self._dscps[aim.cell // SORTS if fault["traffic"] == ANY else fault["traffic"]]
        only_port = aim.to_prober if aim.to_prober != NONE else aim.only_port
        aimed_at = only_port if fault["slot"] < BY_CHIP and only_port != NONE else aim.port
        numbers = [*(int(fault[name]) for name in SIGNED), aim.way, aim.cell, aimed_at, dscp, site.fabric.fingerprint]
        port = aimed_at if fault["port"] == NONE else int(fault["port"])
        return {"signature": numbers, "signature_peer": None if port == NONE else site.name_of(site.graph.peer[port])}

    def to_store(self, followed: Followed) -> Part:
        """No more of a fault than `to_follow` needs."""
        fault, node = followed.fault, int(followed.fault["node"])
        is_chip = BY_CHIP <= fault["slot"] < BY_PORT
        return Part(
            kind="congestion" if fault["pattern"] == QUEUE else "loss",
            chip=int(self._site.graph.chip[ports_of_part(self._evidence.places, fault)[0]]) if is_chip else None,
            loss=Loss.measured(events := max(fault["events"], 1), events / fault["rate"]),
            **self.likeness(followed),
            **self._signature(fault, followed.aim),
            **self.naming.of_link(node, followed.port),
        )

    def likeness(self, followed: Followed) -> dict[str, Any]:
        """The fields of a `Part` that say, beside its signature, which probes must retest the fault."""
        classes = sorted(self._dscps[traffic] for traffic in followed.class_odds)
        return {"signature_missed": followed.large_missed, "signature_classes": classes}

    def to_follow(self, node: int, part: Part, now: float) -> Followed:
        """A fault that another localizer proved. This one takes some seconds to learn whether its link is in use."""
        fault, aim = self.read_signature(node, part)
        followed = Followed(fault, aim, large_missed=part.signature_missed, unused_at=now)
        followed.class_odds = {at: 0.0 for at, dscp in enumerate(self._dscps) if dscp in part.signature_classes}
        return followed

    def read_signature(self, node: int, event: Part) -> tuple[np.void, Aim]:
        """The fault that an alert stands for. If its part cannot be found, the whole switch is followed."""
        places, aim = self._evidence.places, Aim(DOWN, 0)
        fault = new_fault(node, place=places.first[node], pattern=QUEUE if event.kind == "congestion" else RANDOM)
        signature = self._from_old_form(node, event) if len(event.signature) == OLD_SIGNED else event.signature
        if len(signature) > DSCP_AT:
            (*values, way, cell, port), (*dscp, topology) = signature[:DSCP_AT], signature[DSCP_AT:]
            signed = dict(zip(SIGNED, values, strict=True))
            if dscp:  # older alerts have none. The classes may have been numbered anew since
                traffic = self._dscps.index(dscp[0]) if dscp[0] in self._dscps else ANY
                signed["traffic"] = ANY if signed["traffic"] == ANY else traffic
                cell = max(traffic, 0) * SORTS + cell % SORTS
            is_unnamed = port != NONE and not (event.peer or event.signature_peer)
            if topology != self._site.fabric.fingerprint:
                signed["place"], port = self._find_part(node, event, signed["slot"], way)
                signed["port"] = port if signed["slot"] >= BY_PORT else NONE
            if signed["place"] != NONE:
                fault, aim = changed(fault, **signed), Aim(way, cell % places.total.shape[1], port)
                is_probers = port != NONE and len(self._site.fabric) <= self._site.graph.peer[port] < self._site.nodes
                if is_probers and signed["slot"] < BY_CHIP:
                    aim.port, aim.to_prober = NONE, port
                elif signed["slot"] < BY_CHIP:
                    aim.port, aim.only_port = NONE, port
                fault["traffic"] = min(fault["traffic"], self._site.classes - 1)
            aim.maybe_to_probers = self.naming.ports_to_probers(node) if is_unnamed and port == NONE else ()
        fault["rate"] = event.loss.estimate if event.loss else 1
        return fault, aim

    def _from_old_form(self, node: int, event: Part) -> list[int]:
        """Converts an older signature, which gave whether copies were shown, the ways that were hit, and the stage. The
        alert names the rest."""
        (is_shown, ways, stage), site = event.signature, self._site
        if event.peer:
            parts = [(BY_PORT + stage, side) for side in (UPPER, LOWER)]
        elif event.chip is not None:
            sides = [OLD_WAYS[ways][1]] if ways in OLD_WAYS else [UPPER, LOWER]
            kinds = (BY_CHIP, BY_WHOLE_CHIP) if ways in OLD_WAYS else (BY_WHOLE_CHIP, BY_CHIP)
            parts = [(kind + stage, side) for kind in kinds for side in sides]
        else:
            parts = [OLD_WAYS[ways]] if ways in OLD_WAYS else []
        classes, sort = [*site.probing.classes], LARGE * event.large_packets
        traffic = classes.index(event.traffic_class) if event.traffic_class in classes else ANY
        mode, pattern = SHOWN if is_shown else EATEN, QUEUE if event.kind == "congestion" else RANDOM
        for slot, side in [*parts, (BY_ALL, NONE)]:
            is_routed = side == NONE or (side == LOWER and node >= site.fabric.first_tor)
            routed_way = DOWN if slot == BY_ALL or slot & 1 == LEAVING else UP
            way = routed_way if is_routed else BOUNCE if side == UPPER else ACROSS
            place, port = self._find_part(node, event, slot, way)
            if place != NONE:
                break
        cell, own_port = max(traffic, 0) * SORTS + sort + PINNED * (not is_routed), port if slot >= BY_PORT else NONE
        return [place, slot, own_port, mode, traffic, sort, pattern, way, cell, port, site.fabric.fingerprint]

    def _find_part(self, node: int, event: Part, slot: int, way: int) -> tuple[int, int]:
        """A part's place and a port of it, found by the alert's names since another topology numbers both anew."""
        site, places, stage, kind = self._site, self._evidence.places, slot & 1, slot & ~1
        side = way & 1 if stage else way >> 1
        named = self.naming.ports_named(node, event)
        if slot < BY_CHIP:
            offset = slot * (WAY + way) if slot < BY_SIDE else SIDE + 2 * stage + side
            return int(places.first[node]) + offset, next(iter(named), NONE)
        if kind == BY_PORT or event.chip is None:
            ports = [at for at in named if at in all_ports_of(site.graph, node, side)]
        else:
            ports = [at for at in ports_of(site.graph, node, side) if site.graph.chip[at] == event.chip]
        place = int(places.of_port[ports[0], (kind == BY_CHIP) + 2 * (kind == BY_WHOLE_CHIP)]) if ports else NONE
        return (NONE, NONE) if place == NONE else (place + stage, ports[0])

    def why_unproved(self, node: int, event: AlertEvent) -> str | None:
        return self.naming.why_unproved(node, event, event.signature[DSCP_AT:-1])

    def chip_of(self, proof: Proof) -> int | None:
        """The line chip that fits best, if one does; however narrowly."""
        slot, hop = proof.fault["slot"], proof.rows[-1]["path"][proof.hops[-1]]
        return int(self._site.graph.chip[hop["ports"][slot & 1]]) if BY_CHIP <= slot < BY_PORT else None

    def of_whole_switch(self, event: AlertEvent, node: int) -> AlertEvent:
        """The event widened to its whole switch, for two faults that are not both shown to be links. The alert may
        leave out neither."""
        whole: dict = dict.fromkeys(("peer", "interface", "chip")) | {"bundle": [], "peer_interfaces": []}
        whole["servers_affected"] = self.naming.servers_below(node)
        arms = [arm for arm in event.arms if arm.compares == "rate"]
        either = None if event.may_be_whole_switch else event.either
        return event.model_copy(update=WIDEST | whole | {"arms": arms, "either": either})

    def cost_of_link(self, fault: np.void, now: float) -> float:
        """The share of all that crosses that side of its switch which it takes, if it is on a link and goes on."""
        graph, port, lately = self._site.graph, int(fault["port"]), self._evidence.log.after(now - SILENT_S)
        if port == NONE or graph.far_port[port] == NONE:
            return 0.0
        is_there = could_lose(places := self._evidence.places, fault, lately)
        lost = np.exp((lately["at"] - now) / RECENT_S) @ (is_there * lately["loss"]["probes"])  # as counts fade
        rates = places.rates(np.array([fault["place"]]), now)[0, :, PROBES]
        probed = RECENT_S * sum(rate for cell, rate in enumerate(rates) if is_hit.py_func(fault, cell))
        is_going_on = is_there.sum() >= LEAST_EVENTS and lost > probed * fault["rate"] / WIDE_MARGIN
        return float(is_going_on * fault["rate"] / len(ports_of(graph, fault["node"], side_of(graph, port))))

    def _by_routed_probes(self, proof: Proof, now: float) -> tuple[np.void, np.ndarray, np.ndarray] | None:
        """The rate, rows and hops of a fault that was proved by loopbacks alone, on a side whose links all seem dead.
        A switch that ends no IP-in-IP loses all of those in any case. What made its links seem dead are the routed
        probes that it lost too, so those are what it is known to drop."""
        evidence, fault, node = self._evidence, changed(proof.fault), int(proof.fault["node"])
        if (side := self._side_that_seems_dead(proof)) is None:
            return None
        routed, own = self._routed_losses(node, side, now)
        if len(own) < LEAST_EVENTS - 1:
            return None
        last, losses = last_hops(routed), routed["loss"]
        lately = np.exp((routed["at"][own] - now) / RECENT_S)  # as the counts of probes fade
        rates = evidence.places.rates(np.array([evidence.places.first[node] + SIDE + 2 * LEAVING + side]), now)[0]
        fault["probed"] = max(RECENT_S * rates[np.unique(last["cell"][own]), PROBES].sum(), 1)
        fault["rate"], fault["events"] = (
            min(lately @ losses["probes"][own] / fault["probed"], 1),
            max(lately @ losses["events"][own], LEAST_EVENTS - 1),
        )
        looped_at = evidence.links.table["passed_at"][ports_of(self._site.graph, node, side)].max()
        if fault["rate"] < LOUD and looped_at > now - SILENT_S:
            return None  # it does end IP-in-IP, and so few are strays that lack their last copies
        return fault, take(routed, own[-MOST_LISTED:]), routed["seen_at"][own[-MOST_LISTED:]]

    def _side_that_seems_dead(self, proof: Proof) -> int | None:
        """The side by which its probes were to leave, if all were loopbacks and every link there stops those."""
        fault, rows = proof.fault, proof.rows
        if fault["mode"] == EATEN or fault["slot"] >= BY_CHIP or not rows["is_on_dead_link"].all():
            return None
        side = int(rows[-1]["path"][proof.hops[-1]]["way"]) & 1
        states = self._evidence.links.table["state"][ports_of(self._site.graph, int(fault["node"]), side)]
        return side if (states >= State.blocked).all() else None

    def _routed_losses(self, node: int, side: int, now: float) -> tuple[np.ndarray, np.ndarray]:
        """The latest rows, and the numbers of the routed probes among them that were to leave by that side."""
        rows = self._evidence.log.after(now - SILENT_S)
        last, losses = last_hops(rows), rows["loss"]
        is_own = (losses["nic"] >= 0) & (losses["flags"] < SLOW_HOST) & (last["weights"][:, HOST] < 0.5)
        return rows, np.flatnonzero(is_own & (last["node"] == node) & (last["way"] & 1 == side))

    def shows_only_refusal(self, proof: Proof, now: float) -> bool:
        """Whether the proof shows no more than that a ToR ends no IP-in-IP. A fault that has ended may have left its
        uplinks reading as dead, but replies now get home by them, and too few are lost there for a warning."""
        evidence, node = self._evidence, int(proof.fault["node"])
        if node < self._site.fabric.first_tor or self._side_that_seems_dead(proof) != UPPER:
            return False
        looped_at = evidence.links.table["passed_at"][ports_of(self._site.graph, node, UPPER)].max()
        replied_at = max(evidence.baselines.answered_at[node], evidence.baselines.late_reply_at[node])
        is_refusing = looped_at < now - ACTIVE_S and replied_at > now - SILENT_S / 2
        routed = self._by_routed_probes(proof, now)
        return bool(is_refusing and (not routed or routed[0]["rate"] < self._site.alerting.warning))

    def _listed(self, proof: Proof, now: float) -> tuple[np.ndarray, np.ndarray]:
        """The losses to list, and each one's hop. Loopbacks bound for a dead ToR never left a leaf that ends no
        IP-in-IP. What showed the ToR dead are then the probes for its hosts, which got no further than its links."""
        evidence, rows, fault = self._evidence, proof.rows, proof.fault
        last = last_hops(rows)["node"]
        is_policed = np.isfinite(evidence.policers.limits[LOOPBACKS, last]) | (rows["is_on_dead_link"] != 0)
        is_policed &= rows["loss"]["nic"] < 0  # on a dead link it may be so before any policer is known
        if fault["mode"] == EATEN and fault["rate"] > 0.5 and is_policed.any():
            routed = evidence.short_of_tor.since(0)
            hops = routed["loss"]["outward_hops"]
            at_tor = routed["path"][np.arange(len(routed)), hops]
            is_own = (at_tor["node"] == fault["node"]) & (routed["at"] > now - SILENT_S)
            is_own &= (fault["port"] == NONE) | (at_tor["ports"][:, ENTERING] == fault["port"])
            is_own &= ~may_be_partners(self._site, evidence.links.table, int(fault["node"]), routed)
            if len(latest := np.flatnonzero(is_own)[-MOST_LISTED:]) >= LEAST_EVENTS - 1:
                return take(routed, latest), hops[latest]
        # A changed probe that was lost later on would send its reader to another switch.
        losses = rows["loss"]
        is_home = (losses["flags"] & CORRUPTED > 0) & (losses["first_lost_after"] == 2 * losses["hops"])
        if len(home := np.flatnonzero(is_home)) > 1:
            return take(rows, home), proof.hops[home]
        return rows, proof.hops

    def _ruled_out(self, fault: np.void, listed: np.ndarray, queue: str | None) -> list[str]:
        """What `proof.check` set against the fault. Each is a cause, a colon and why not. The far end of a link is no
        rival, even where several dead links have been made one fault; and a policer is one only for loopbacks."""
        is_loopback, worse = listed["loss"]["nic"] < 0, "these losses far worse"
        is_link = fault["port"] != NONE and self._site.graph.far_port[fault["port"]] != NONE
        is_cut_off = fault["mode"] == EATEN and fault["port"] == NONE and fault["rate"] > GROSS_LOSS
        is_on_links = bool(is_link or is_cut_off or np.isinf(fault["precise"]))
        but = ", unless it is at the far end of a link that loses them" * is_on_links
        by_hosts = "the probes listed are loopbacks, which go to no host" if is_loopback.all() else f"they fit {worse}"
        fabric, node = self._site.fabric, int(fault["node"])
        by_hosts += ", unless all fell silent just as its mirror stopped" * bool(
            self._evidence.is_missed[node] and node >= fabric.first_tor and node not in self._evidence.starved.tors
        )
        unless = {causes.FULL_QUEUE: "drops everything in a run while it is full", causes.WRED: "has WRED"}
        unless_full = f", unless one {unless[queue]}" if queue else causes.NO_DELAY * bool(fault["mode"] == SHOWN)
        lines = [
            f"Busy or silent hosts: {by_hosts}",
            f"Other switches and the probers: a fault there fits {worse}{but}",
            f"Full queues{' at other switches' * bool(fault['pattern'] == QUEUE)}: they fit {worse}{unless_full}",
        ]
        is_below_top = fabric.first_tor <= node < len(fabric) and fabric.level[node] == 1
        if is_cut_off and is_below_top and (fabric.egress[fabric.level == 0] != EGRESS_ALL).any():
            lines.append(f"Links that are shut: they fit {worse}, unless the whole ToR has been switched off")
        if (is_loopback & ~listed["is_on_dead_link"].astype(bool)).any():
            lines.append(f"Policers of IP-in-IP: they fit {worse}")
        return [*lines, "Background loss: this is far more than a sound switch loses"]

    def kind(self, proof: Proof, silent_since: float, now: float) -> Kind:
        """The alert's kind. A switch is down if it has passed and copied nothing since `silent_since`."""
        evidence, fault, node = self._evidence, proof.fault, int(proof.fault["node"])
        if fault["pattern"] == QUEUE:
            return "congestion"
        if 2 * np.count_nonzero(proof.rows["loss"]["flags"] & CORRUPTED) > len(proof.rows):
            return "corruption"
        is_reached = evidence.links.is_still_reached(node, now)
        is_reached |= node in evidence.starved.tors and bool(evidence.mirrors.is_heard(now, node))
        has_passed = bool(evidence.mirrors.passed_at[node] > proof.rows["sent_by"].min())  # amid its losses
        is_reached |= has_passed and silent_since >= proof.lost_at  # which must do where no silence is asked for
        if (fault["mode"], fault["port"], fault["traffic"]) == (EATEN, NONE, ANY) and not is_reached:
            passed_at = self._passed_at(node)
            if fault["rate"] > (GROSS_LOSS if node in evidence.lifeless else 0.5) and passed_at < silent_since:
                return "down"
            if fault["pattern"] == OUTAGE and passed_at < proof.lost_at:
                return "loss"  # it passes nothing, and will soon be called down
        is_pinned, flags = proof.rows["loss"]["nic"] == NONE, proof.rows["loss"]["flags"]
        # Only loopbacks have a flow for each probe, and a short run of them may be lost whole by chance.
        # A run that was sprayed has `arrived` 1, since the others took other ways. One loss may be background.
        arrived = proof.rows["loss"]["arrived"]
        is_telling = np.where(is_pinned, (arrived >= LEAST_EVENTS) | (fault["pattern"] == OUTAGE), arrived > 1)
        is_unlike = np.count_nonzero(flags & np.where(is_pinned, WHOLE_RUN, SCATTERED) * is_telling) > 1
        is_unlike |= proof.takes_all_flows or proof.shape.takes_all_flows
        by_runs, by_flows = fault["pattern"] != RANDOM, fault["pattern"] == FLOWS
        by_runs |= bool(fault["rate"] > LOUD and (arrived == 1).all())  # single probes cannot rule outages out
        is_black_hole = evidence.flows.is_black_hole(fault, by_runs, now, by_flows, bool(is_unlike))
        may_be_dead = not (has_passed or is_reached) or evidence.lifeless_at[node] > now - ACTIVE_S
        is_black_hole &= not proof.shape.splits_flows and not (may_be_dead and fault["mode"] == EATEN)
        # One that goes with size reads high or low by the sizes that were last sent, and its kind must not follow.
        return "blackhole" if is_black_hole and (evidence.flows.loudest(node) > 0.5 or not is_unlike) else "loss"

    def _may_be_dead(self, proof: Proof) -> bool:
        """Whether the switch has passed nothing since its last loss, and may soon be called down."""
        fault = proof.fault
        is_like = (fault["mode"], fault["port"], fault["traffic"], fault["pattern"]) == (EATEN, NONE, ANY, OUTAGE)
        return bool(is_like and fault["rate"] > LOUD and self._passed_at(int(fault["node"])) < proof.lost_at)

    def _passed_at(self, node: int) -> float:
        """When news last came of a probe that passed that switch."""
        evidence = self._evidence
        looped_at = evidence.links.table["passed_at"][ports_of(self._site.graph, node)].max()
        routed_at = evidence.mirrors.passed_at[node] + RECENT_S / 2 * (not evidence.can_loop[node])
        passed_at = max(looped_at + RECENT_S / 2, routed_at)  # each is told of about so long after it was sent
        return float(max(passed_at, evidence.baselines.answered_at[node]))  # copies may be late, and replies are not

    def _lost_probe(self, fault: np.void, row: np.void, at: int) -> LostProbe:
        """One lost probe, as the alert lists it. `at` counts the prober as 0. A port that drops what it has just copied
        never passes it to the next hop."""
        loss, seen_at = row["loss"], int(row["seen_at"])
        names = [None, *self._edge.hops_of(loss), None]
        is_routed = loss["nic"] >= 0
        host = self._edge.host_of(loss) if is_routed else None
        link, stage = [], int(fault["slot"]) & 1
        # No copy shows whether one that was to turn back over a side link was lost on its way in or out.
        turns_back = at == seen_at and row["path"][at]["ports"].min() >= self._site.graph.sides[-1]
        if NONE != fault["port"] == row["path"][at]["ports"][stage] and not (turns_back and stage == ENTERING):
            ends = [self._site.name_of(int(end)) for end in (self._site.graph.peer[fault["port"]], fault["node"])]
            link = ends if stage == ENTERING else ends[::-1]
        ends_here = at != seen_at or (link and stage == ENTERING)
        return LostProbe(
            probe_id=str(loss["probe_id"]),
            leg="reply" if is_routed and at > loss["outward_hops"] else "probe",
            last_seen=names[seen_at],
            next=names[at] if ends_here else None if is_routed and at == loss["outward_hops"] else names[at + 1],
            path=names[1:-1],
            last_point=loss["last"],
            host=host,
            link=link,
        )
