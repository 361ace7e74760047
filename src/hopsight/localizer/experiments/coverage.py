"""Gives each of the cell's switches its coverage."""

import numpy as np

from hopsight.base.records import Coverage, Reason, Suspect, Tally, Wait
from hopsight.localizer.experiments.faults import ACTIVE_S
from hopsight.localizer.experiments.gear import SILENT_S
from hopsight.localizer.experiments.health import HEALTHY_ODDS
from hopsight.localizer.experiments.notices.notices import Notices
from hopsight.localizer.experiments.screen import PERIOD_S, PERIODS
from hopsight.localizer.experiments.table import MOST_MISSED
from hopsight.localizer.experiments.tags import ABOVE, ROUTED
from hopsight.localizer.experiments.verdict import Sort
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import LOWER, NONE, UPPER, ports_of

UNHEARD_S = 2 * SILENT_S
BLIND = "hopsight is blind: {}. It has slowed down to the census, and can alert on nothing."
UNTESTED = [
    "traffic between the hosts of one rack",
    "large packets as they enter a ToR from a host, since a reset is small",
    "the ports of hosts that are off, and links that are shut",
]
UNVISITED = "east-west traffic, and large packets on their way up, at and beside switches that loopbacks cannot visit"


class Surveyor:
    def __init__(self, watch: Watch, now: float) -> None:
        self._watch, self._gear, self._site = watch, watch.gear, watch.site
        self.notices = Notices(watch, now)

    def blindness(self, now: float) -> str | None:
        reports = [report for report, at in self._watch.reports.values() if now - at < UNHEARD_S]
        if reports and all(report.deaf for report in reports):
            return BLIND.format("no reply reaches any prober")
        if reports and now - self._gear.nodes["copied_at"][: self._gear.switches].max() > UNHEARD_S:
            return BLIND.format("no mirror copy reaches any analyzer")
        return None

    def report(self, alerted: list[int], maintenance: list[int], held: dict[int, Wait], now: float) -> Coverage:
        watch, site, own = self._watch, self._site, self._site.scope.own_switches
        reasons, trials = self._reasons(alerted, maintenance, now), watch.trials
        waits = {int(trials.tables.trials["node"][slot]): wait for slot, wait in trials.waits.items()} | held
        told = {site.name_of(node): faults for node in alerted if (faults := watch.faults.at(node))}
        floors = site.promise.loss * HEALTHY_ODDS / (watch.health[1].min(axis=(1, 2)) + 1e-9)
        untested = [*UNTESTED, f"classes of traffic other than {', '.join(site.probing.classes)}"]
        notices, port_floors = self.notices.of(reasons, self.blindness(now), now)
        return Coverage(
            reasons[own],
            np.where(reasons == Reason.watched, floors.clip(max=site.promise.loss), 1).astype(np.float32)[own],
            notices,
            port_floors=port_floors[own],
            rechecks={name: Tally(*faults[0].tally.tolist()) for name, faults in told.items()},
            clean_s={name: min(fault.clean_s for fault in faults) for name, faults in told.items()},
            topology=(site.scope.folding.fleet if site.scope.folding else site.fabric).fingerprint,
            suspects=[
                Suspect(switch=site.name_of(node), waiting_for=wait.name, text=wait.value)
                for node, wait in waits.items()
                if node not in alerted and site.scope.owned[node]
            ],
            untested=untested + [UNVISITED] * bool(np.isinf(self._gear.nodes["cost"][: self._gear.switches]).any()),
            is_off=watch.stopped.life.is_off[own],
            mirrored=(now - self._gear.nodes["copied_at"][own] < UNHEARD_S),
        )

    def _reasons(self, alerted: list[int], maintenance: list[int], now: float) -> np.ndarray:
        watch, gear, fabric, graph = self._watch, self._gear, self._site.fabric, self._site.graph
        nodes, (odds, clean, _) = gear.nodes[: gear.switches], watch.health.copy()
        odds[gear.first_tor :, ABOVE][watch.is_unpinnable[gear.first_tor : gear.switches, ABOVE]] = np.inf
        is_short = (odds < HEALTHY_ODDS).any(axis=2)
        is_silent = now - nodes["copied_at"] > UNHEARD_S
        faults = [fault for fault in watch.faults if fault.is_active(now)]
        lossy = np.flatnonzero(gear.links["is_dead"])
        ends = np.append(graph.owner[lossy], graph.peer[lossy])
        is_unprobed = all(now - at > UNHEARD_S for _, at in watch.reports.values())
        # A ToR that now and then drops all for its hosts looks like hosts that fall silent.
        were_mute = gear.first_tor + np.flatnonzero(now - watch.hosts.baselines.muted_at < PERIODS * PERIOD_S)
        reasons = np.full(gear.switches, Reason.watched, np.uint8)
        for reason, which in (  # the last that applies stands
            (Reason.hosts_not_answering, were_mute),
            (Reason.loss_not_located, is_short.any(axis=1)),
            (Reason.too_few_probes, (is_short & (clean < HEALTHY_ODDS).any(axis=2)).any(axis=1)),
            (Reason.hosts_not_answering, nodes["is_mute"] | (nodes["is_slow"] & is_short[:, ROUTED])),
            (Reason.loss_not_located, now - watch.trials.doubted_at[: gear.switches] < ACTIVE_S),
            (
                Reason.loss_not_located,
                [
                    *(fault.node for fault in faults if fault.port < 0 or graph.far_port[fault.port] != NONE),
                    *ends[ends < gear.switches],
                ],
            ),
            (
                Reason.masked,
                [node for node in self._beside_faults() if nodes["has_chips"][node] and self._has_hidden_chip(node)],
            ),
            (Reason.last_hop_loss, is_short[:, ROUTED] & watch.hosts.has_last_hop_loss()),
            (Reason.congested, [fault.node for fault in faults if fault.finding.sort is Sort.queue]),
            (
                Reason.mirror_lossy,
                (nodes["missed"] > MOST_MISSED * nodes["due"] + 10).any(axis=1)
                & np.isinf(gear.policers["limit"][1, : gear.switches]),
            ),
            (Reason.mirror_lossy, np.full(gear.switches, watch.captures.are_swamped(now))),
            (Reason.mirror_silent, is_silent),
            (Reason.not_probed, np.full(gear.switches, is_unprobed)),
            (Reason.no_mirror_session, fabric.erspan == 0),
            (Reason.out_of_service, watch.stopped.life.is_off),
            (Reason.maintenance, maintenance),
            (Reason.alert_open, alerted),
        ):
            reasons[which] = reason
        return reasons

    def _beside_faults(self) -> list[int]:
        graph, faulty = self._site.graph, np.flatnonzero(self._gear.nodes["loss"]).tolist()
        peers = {peer for node in faulty for peer in graph.peer[ports_of(graph, node)].tolist()}
        return [peer for peer in peers if peer < self._gear.switches]

    def _has_hidden_chip(self, node: int) -> bool:
        """Whether all of one chip's links on one side lead to faulty switches, which probes go round."""
        graph = self._site.graph
        for side in (UPPER, LOWER):
            if (is_faulty := self._gear.nodes["loss"][self._gear.neighbours(node, side)] > 0).any():
                chips = graph.chip[ports_of(graph, node, side)]
                if {*chips[~is_faulty].tolist()} != {*chips.tolist()}:
                    return True
        return False
