"""What an alert says of a fault: no more than its trial has shown."""

import math

import numpy as np

from hopsight.base.records import Cause, Either, Kind, Loss, Part
from hopsight.base.records import Evidence as LostProbe
from hopsight.cluster.experiments import AFTER, BEFORE
from hopsight.localizer.experiments.faults import Fault
from hopsight.localizer.experiments.gear import SILENT_S
from hopsight.localizer.experiments.table import EXIT, OUT
from hopsight.localizer.experiments.tags import ABOVE
from hopsight.localizer.experiments.trials import LISTED
from hopsight.localizer.experiments.verdict import Finding, Place, Sort
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import NONE, ports_of

SIGNED_BY = -42  # begins each signature, so that the other decider's are not mistaken for these


class Events:
    def __init__(self, watch: Watch) -> None:
        self._watch, self._site, self._gear = watch, watch.site, watch.gear
        self._fleet = self._site.scope.folding.fleet if self._site.scope.folding else self._site.fabric

    def part_of(self, fault: Fault, now: float) -> Part:
        """With no evidence, which `with_evidence` adds."""
        site, found = self._site, fault.finding
        interval = Loss.measured(found.events, found.events / found.rate)
        return Part(
            kind=self.kind(fault, now),
            severity="critical" if found.is_critical else "warning",
            peer=None if fault.port == NONE else site.name_of(int(site.graph.peer[fault.port])),
            chip=None if found.place.chip == NONE else found.place.chip,
            congestion_ruled_out=found.sort is not Sort.queue,
            loss=interval.model_copy(update={"lost": round(found.rate * found.probes), "of": round(found.probes)}),
            signature=self.signature(fault),
            either=self._either(fault, now),
            **self._watch.extents.shown(fault),
        )

    def _either(self, fault: Fault, now: float) -> Either | None:
        """Nothing tells a ToR that drops all after copying it from one whose hosts and IP-in-IP have both stopped."""
        state, name = self._gear.nodes[fault.node], self._site.name_of(fault.node)
        is_total = fault.finding.rate > 0.9 and fault.port == NONE
        if not (is_total and state["silenced_at"] <= now < state["copied_at"] + SILENT_S):
            return None
        sound = "it ends no IP-in-IP and its hosts are off or silent"
        causes = [
            Cause(kind="fault", switches=[name], text="it drops everything"),
            Cause(kind="hosts_and_ip_in_ip", switches=[name], text=sound),
        ]
        return Either(seen=f"nothing leaves {name}", causes=causes)

    @staticmethod
    def signature(fault: Fault) -> list[int]:
        return [SIGNED_BY, *fault.site[1:], fault.leg, fault.gap, fault.finding.sort, fault.finding.place.end]

    def with_evidence(self, part: Part, fault: Fault) -> Part:
        rows = self._watch.trials.losses_of(fault)[:LISTED]
        return part.model_copy(update={"evidence": [self._lost_probe(row) for row in rows]})

    def kind(self, fault: Fault, now: float) -> Kind:
        """A switch is down if it has lately passed and copied nothing."""
        found, state = fault.finding, self._gear.nodes[fault.node]
        if found.sort in (Sort.damage, Sort.queue):
            return "corruption" if found.sort is Sort.damage else "congestion"
        is_total = found.sort is Sort.outage and found.rate > 0.9 and (fault.gap, fault.port) == (BEFORE, NONE)
        if is_total and now - max(state["copied_at"], state["routed_at"], state["looped_at"]) > SILENT_S:
            return "down"
        return "blackhole" if fault.is_black_hole else "loss"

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
        """The fault that an alert stands for. If its signature is another decider's, its upper side is followed."""
        site, rate = self._site, max(part.share_lost, 1e-4)
        is_ours = len(part.signature) == 7 and part.signature[0] == SIGNED_BY
        sending, traffic, leg, gap, sort, end = (
            part.signature[1:] if is_ours else (ABOVE, 0, OUT, AFTER, Sort.random, EXIT)
        )
        port = next((at for at in ports_of(site.graph, node) if site.name_of(site.graph.peer[at]) == part.peer), NONE)
        place = Place(end, chip=NONE if part.chip is None else part.chip)
        found = Finding(Sort(sort), place, part.severity == "critical", True, 1, rate, 1 / rate)
        where = node, sending, min(traffic, site.classes - 1)
        return Fault(where, leg, gap, found, port, -math.inf, -math.inf, now, said=part)
