"""What an alert says of a fault: no more than its trial has shown."""

import math

import numpy as np

from hopsight.base.records import Either, Kind, Loss, Part
from hopsight.base.records import Evidence as LostProbe
from hopsight.cluster.experiments import AFTER, BEFORE
from hopsight.localizer import causes
from hopsight.localizer.experiments.faults import Fault
from hopsight.localizer.experiments.gear import SETTLED_S
from hopsight.localizer.experiments.life import STOPPED_S
from hopsight.localizer.experiments.stopped import NEARLY_ALL
from hopsight.localizer.experiments.table import ENTRY, EXIT, FULL_SHARE, OUT
from hopsight.localizer.experiments.tags import ABOVE, BELOW, ROUTED
from hopsight.localizer.experiments.trials import LISTED
from hopsight.localizer.experiments.verdict import Finding, Place, Sort
from hopsight.localizer.experiments.watch import Watch
from hopsight.localizer.naming import Naming
from hopsight.topology.graph import NONE, UPPER, side_of

SIGNED_BY = -42  # begins each signature, so that the other decider's are not mistaken for these


class Events:
    def __init__(self, watch: Watch) -> None:
        self._watch, self._site, self._gear = watch, watch.site, watch.gear
        self._fleet = self._site.scope.folding.fleet if self._site.scope.folding else self._site.fabric
        self._dscps = [traffic.dscp for traffic in self._site.probing.classes.values()]
        self.naming = Naming(self._site, self._gear.ancestors)

    def part_of(self, fault: Fault, now: float) -> Part:
        """With no evidence, which `with_evidence` adds."""
        found, kind = fault.finding, self.kind(fault, now)
        interval, either = Loss.measured(found.events, found.events / found.rate), self.either(fault, kind, now)
        may_be_queue = bool(either and any(cause.kind == "full_queue" for cause in either.causes))
        return Part(
            kind=kind,
            severity="critical" if found.is_critical else "warning",
            chip=None if found.place.chip == NONE else found.place.chip,
            congestion_ruled_out=found.sort is not Sort.queue and not may_be_queue,
            loss=interval.model_copy(update={"lost": round(found.rate * found.probes), "of": round(found.probes)}),
            signature=self.signature(fault),
            either=either,
            **self.naming.of_link(fault.node, fault.port),
            **self._watch.extents.shown(fault),
        )

    def either(self, fault: Fault, kind: Kind, now: float) -> Either | None:
        """None if the packets show the cause."""
        site, found, node = self._site, fault.finding, fault.node
        if kind == "down":
            return self._watch.stopped.either(node)
        is_total = found.rate > NEARLY_ALL and (fault.gap, fault.port) == (AFTER, NONE)
        if is_total and fault.leg == OUT and self._gear.nodes["silenced_at"][node] <= now:
            return causes.swallowing_tor(site, node)
        if (kind, found.sort, fault.gap) == ("loss", Sort.outage, AFTER) and found.rate <= FULL_SHARE:
            far_ends = [
                peer for peer in site.graph.peer[fault.port : fault.port + 1].tolist() if peer < len(site.fabric)
            ]
            return causes.outages_or_queue(site, [node, *far_ends])
        live = self._gear.switches + np.flatnonzero(~self._gear.nodes["is_away"][self._gear.switches :])
        if fault.port != NONE and live.tolist() == [site.graph.peer[fault.port]]:
            return causes.link_to_only_prober(site, node, int(live[0]))
        return None

    def signature(self, fault: Fault) -> list[int]:
        """A class goes by its DSCP, since the classes may be numbered anew."""
        (_, sending, traffic), found = fault.site, fault.finding
        return [SIGNED_BY, sending, self._dscps[traffic], fault.leg, fault.gap, found.sort, found.place.end]

    def why_unproved(self, node: int, part: Part) -> str | None:
        return self.naming.why_unproved(node, part, part.signature[2:3] if _is_ours(part) else [])

    def with_evidence(self, part: Part, fault: Fault) -> Part:
        rows = self._watch.trials.losses_of(fault)[:LISTED] if fault.listed is None else fault.listed
        ends = [self._site.name_of(fault.node), part.peer] if part.peer else []
        link = {"link": ends[::-1] if fault.finding.place.end == ENTRY else ends}
        probes = [probe.model_copy(update=link) for probe in self.lost_probes(rows)]
        for probe in probes if ends and (fault.finding.place.end, fault.gap) == (ENTRY, AFTER) else ():
            probe.next = probe.last_seen  # a port that drops what it has just copied passes it to no other switch
        return part.model_copy(update={"evidence": probes, "ruled_out": self._ruled_out(part, fault, rows)})

    def _ruled_out(self, part: Part, fault: Fault, rows: np.ndarray) -> list[str]:
        """Each is a cause, a colon and why not. None is given that the alert lists as a possible one."""
        is_looped, possible = (
            bool((rows["nic"] == NONE).all()),
            {it.kind for it in part.either.causes} if part.either else set(),
        )
        by_hosts = (
            "the probes listed are loopbacks, which go to no host" if is_looped else "copies show the loss elsewhere"
        )
        by_controls = (
            "the control probes of the same moments were spared" if fault.cleared else "copies place the loss here"
        )
        but = ", unless it is at the far end of the link" * bool(part.peer_interfaces)
        reasons = {
            f"Busy or silent hosts: {by_hosts}": not possible & {"hosts_and_mirror", "hosts_and_ip_in_ip"},
            f"Other switches and the probers: {by_controls}{but}": True,
            "Full queues: those take several probes of a run, and spare the rest": part.congestion_ruled_out,
            "Policers of IP-in-IP: those take the end of a run": is_looped and "hosts_and_ip_in_ip" not in possible,
            "Background loss: this is far more than a sound switch loses": True,
        }
        return [reason for reason, is_shown in reasons.items() if is_shown]

    def kind(self, fault: Fault, now: float) -> Kind:
        """A switch that may be about to be called down is not first called a black hole."""
        found, life = fault.finding, self._watch.stopped.life
        if found.sort in (Sort.damage, Sort.queue):
            return "corruption" if found.sort is Sort.damage else "congestion"
        if found.sort is Sort.outage and found.rate > NEARLY_ALL and (fault.gap, fault.port) == (BEFORE, NONE):
            alive_at = life.alive_at()[fault.node]
            if life.is_stopped[fault.node] and now - alive_at > STOPPED_S:
                return "down"
            if alive_at < fault.found_at + SETTLED_S:
                return "loss"
        return "blackhole" if fault.is_black_hole else "loss"

    def lost_probes(self, rows: np.ndarray) -> list[LostProbe]:
        return [*map(self._lost_probe, rows)]

    def _lost_probe(self, row: np.void) -> LostProbe:
        last, limit, turn = int(row["last"]), int(row["limit"]), 2 * int(row["outward_hops"])
        path = [self._fleet.names[hop] if hop >= 0 else None for hop in row["fleet_path"][: row["hops"]].tolist()]
        return LostProbe(
            probe_id=str(row["probe_id"]),
            leg="reply" if last >= turn else "probe",
            last_seen=path[last // 2] if last >= 0 else None,
            next=None if last < turn <= limit + 1 and row["nic"] != NONE else [*path, None][limit // 2],
            path=path,
            last_point=last,
            host=self._fleet.nic_host[row["fleet_nic"]] if row["fleet_nic"] != NONE else None,
        )

    def fault_of(self, node: int, part: Part, now: float) -> Fault:
        """The fault that an alert stands for."""
        port, rate = self.naming.port_of(node, part), max(part.share_lost, 1e-4)
        sending, dscp, leg, gap, sort, end = part.signature[1:] if _is_ours(part) else self._guess(node, port, part)
        place = Place(end, chip=NONE if part.chip is None else part.chip)
        found = Finding(Sort(sort), place, part.severity == "critical", True, 1, rate, 1 / rate)
        site = node, sending, self._dscps.index(dscp) if dscp in self._dscps else 0
        return Fault(site, leg, gap, found, port, -math.inf, -math.inf, now, said=part)

    def _guess(self, node: int, port: int, part: Part) -> list[int]:
        """A signature from the words of another decider's alert. If it is wrong, the screen finds the fault again."""
        is_upper = side_of(self._site.graph, port) == UPPER if port != NONE else part.direction != "across"
        sending = ABOVE if is_upper else ROUTED if node >= self._gear.first_tor else BELOW
        traffic = self._site.probing.classes.get(part.traffic_class or "")
        sort = {"corruption": Sort.damage, "congestion": Sort.queue, "loss": Sort.random}.get(part.kind, Sort.outage)
        end = ENTRY if part.direction == ("down" if is_upper else "up") and sending != ROUTED else EXIT
        return [
            sending,
            traffic.dscp if traffic else self._dscps[0],
            OUT,
            BEFORE if part.kind == "down" else AFTER,
            sort,
            end,
        ]


def _is_ours(part: Part) -> bool:
    return len(part.signature) == 7 and part.signature[0] == SIGNED_BY
