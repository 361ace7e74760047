"""The fabric's series for Prometheus: by pod and tier, for each alerted part, and round trips."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from prometheus_client.core import Metric

from hopsight.api.metrics import gauges
from hopsight.base.records import Reason
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair.happenings import coverage_of
from hopsight.repair.keeper import RepairKeeper
from hopsight.status.coverage import STATES, Picture

GROUP, PART = ("pod", "tier"), ("pod", "tier", "switch", "peer", "interface", "chip", "kind", "severity")
PERCENTILES = "50", "99"


@dataclass(frozen=True, eq=False)
class FabricSeries:
    picture: Picture
    alerts: AlertState
    repairs: RepairKeeper

    def collect(self) -> Iterator[Metric]:
        yield from self._coverage()
        if gnmi := self.repairs.gnmi:
            followed, switches, _ = gnmi.health
            by_state = {("followed",): followed, ("unknown",): switches - followed}
            yield gauges("gnmi_switches", "Whether this api node has their own state.", ("state",), by_state)
        if not self.picture.stale:
            yield from self._alerted_parts()
            yield from self._delays()

    def _coverage(self) -> Iterator[Metric]:
        groups, group_of = self.repairs.wiring(self.picture.fabric).groups
        states = np.array([STATES.index(reason.coverage) for reason in Reason])[self.picture.reasons]
        counts = np.bincount(group_of * len(STATES) + states, minlength=len(groups) * len(STATES)).tolist()
        by_state = dict(zip(((*group, state) for group in groups for state in STATES), counts, strict=True))
        yield gauges("pod_switches", "Switches by pod, tier and coverage.", (*GROUP, "coverage"), by_state)
        floors = np.zeros(len(groups), np.float32)
        np.maximum.at(floors, group_of, coverage_of(self.picture, np.uint64(1))["floor"])
        bounds = {group: floor for group, floor in zip(groups, floors.tolist(), strict=True) if floor}
        yield gauges(
            "pod_loss_bound_ratio", "The most that a healthy switch there can be losing, one way.", GROUP, bounds
        )

    def _alerted_parts(self) -> Iterator[Metric]:
        fabric, mitigated = self.picture.fabric, self.repairs.mitigated(self.picture, self.alerts)
        loss, servers, is_out, worst = {}, {}, {}, defaultdict[tuple[str, str], float](float)
        for claim in (alert.claim for alert in self.alerts.worst_first()):
            number = fabric.number.get(claim.switch)
            group = ("", "") if number is None else (fabric.pods[number], fabric.tiers[number])
            for part in claim.all_parts:
                key = (
                    *group,
                    claim.switch,
                    *("" if each is None else str(each) for each in part.place),
                    part.kind,
                    part.severity,
                )
                is_out[key] = claim.switch in mitigated
                if part.servers_affected is not None:
                    servers[key] = part.servers_affected
                if part.claims_loss:
                    loss[key], worst[group] = part.share_lost, max(worst[group], part.share_lost * (not is_out[key]))
        yield gauges("part_loss_ratio", "What each part that an open alert names loses.", PART, loss)
        yield gauges("part_servers", "The servers behind each such part.", PART, servers)
        yield gauges("part_mitigated", "Whether all that its alert names is out of service.", PART, is_out)
        yield gauges("pod_loss_ratio", "The worst loss of an alerted part there that is in service.", GROUP, worst)
        works = Counter("link" if work.peer else "switch" for work in self.repairs.works)
        yield gauges(
            "parts_in_maintenance",
            "Switches and links.",
            ("scope",),
            {(scope,): works[scope] for scope in ("switch", "link")},
        )

    def _delays(self) -> Iterator[Metric]:
        delays, fabric, now = self.repairs.delays, self.picture.fabric, time.monotonic()
        pods, pod_of = np.unique(fabric.pods[fabric.first_tor :], return_inverse=True)
        worst = np.full((len(pods), len(PERCENTILES), len(delays.classes)), np.nan)
        np.fmax.at(worst, pod_of, delays.seconds(self.picture, now).swapaxes(0, 1))
        known = {
            (pods[pod], PERCENTILES[rank], delays.classes[queue]): worst[pod, rank, queue]
            for pod, rank, queue in np.argwhere(worst > 0).tolist()
        }
        yield gauges(
            "pod_round_trip_seconds",
            "From a prober to the hosts of the pod's slowest rack.",
            ("pod", "percentile", "class"),
            known,
        )
        pauses = {(p.switch, p.peer, p.traffic_class): p.added_ms / 1000 for p in delays.pauses(self.picture, now)}
        yield gauges(
            "pause_seconds", "What the port adds at which a pause begins.", ("switch", "peer", "class"), pauses
        )
        queues = {(q.switch, q.peer, q.traffic_class): q.added_ms / 1000 for q in delays.queues(self.picture, now)}
        yield gauges(
            "standing_queue_seconds", "What a port with a standing queue adds.", ("switch", "peer", "class"), queues
        )


@dataclass(frozen=True, eq=False)
class RackSeries:
    picture: Picture
    repairs: RepairKeeper

    def collect(self) -> Iterator[Metric]:
        delays, fabric = self.repairs.delays, self.picture.fabric
        seconds, racks, pods = (
            delays.seconds(self.picture, time.monotonic()),
            fabric.names[fabric.first_tor :],
            fabric.pods[fabric.first_tor :],
        )
        keys = (
            (pods[rack], racks[rack], PERCENTILES[rank], delays.classes[queue])
            for rank, rack, queue in np.argwhere(seconds > 0).tolist()
        )
        known = dict(zip(keys, seconds[seconds > 0].round(6).tolist(), strict=True))
        yield gauges(
            "rack_round_trip_seconds",
            "From a prober to the rack's hosts.",
            ("pod", "rack", "percentile", "class"),
            known,
        )
