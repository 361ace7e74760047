"""Hands the sources their evidence, and their findings to the check."""

import numpy as np

from hopsight.base.records import Notice
from hopsight.localizer.coverage.notices.check import Check, Rival, Source
from hopsight.localizer.coverage.notices.hosts import Hosts
from hopsight.localizer.coverage.notices.notices import MOST_NOTICES, Blindness
from hopsight.localizer.experiments.gear import LOUD, SILENT_S
from hopsight.localizer.experiments.notices.losses import LastHop, LossyProbers, Unlocated
from hopsight.localizer.experiments.notices.sound_gear import SoundGear
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import NONE

MOST = 0.5  # chosen: a switch that drops more, or a mirror that misses more, hides what lies beyond it


class Notices:
    def __init__(self, watch: Watch, now: float) -> None:
        self._watch, self._gear, self._site, self._check = watch, watch.gear, watch.site, Check(watch.site, now)
        self._reasons, self._blindness = np.zeros(watch.gear.switches, np.uint8), Blindness()
        self._is_below_loss = np.zeros(self._site.nodes, bool)
        hosts = Hosts(self._site, watch.hosts.baselines, watch.hosts.deliveries, watch.hosts.passed_at)
        hosts.moved, self.take_over = watch.moved, self._check.take_over
        self._strays = hosts.strays
        self._sources: list[Source] = [
            SoundGear(watch, self._reasons, self._check.rival_at),
            Unlocated(watch, self._reasons),
            LastHop(watch, self._reasons, hosts.strays),
            LossyProbers(watch),
            hosts,
        ]

    def of(self, reasons: np.ndarray, blindness: str | None, now: float) -> tuple[list[Notice], np.ndarray]:
        """A view's `notices`, of the cell's own switches; and its `port_floors`, for all."""
        self._reasons[:], self._blindness.why, owned = reasons, blindness, self._site.scope.owned
        self._note_rivals(now)
        # The census leaves out a host that has moved. That it was found at all shows that its ToR copies its probes.
        delivered, tors = self._watch.hosts.deliveries[:, 0], [*self._strays().values()]
        delivered[tors] = np.maximum(delivered[tors], len(tors))
        spells = self._check.review([self._blindness] if blindness else self._sources, now)
        told = [spell for spell in spells if spell.finding.node == NONE or owned[spell.finding.node]]
        named = [nic for spell in told[:MOST_NOTICES] for nic in spell.finding.nics]
        floors = np.append(np.ones(self._gear.first_tor), self._watch.hosts.floors(named, now))
        floors[[spell.finding.node for spell in told[MOST_NOTICES:]]] = 1
        return self._check.notices(told[:MOST_NOTICES], now)[:MOST_NOTICES], floors.astype(np.float32)

    def _note_rivals(self, now: float) -> None:
        gear, graph, nodes = self._gear, self._site.graph, self._gear.nodes
        is_switch, is_out_of_reach = np.arange(len(nodes)) < gear.switches, np.isinf(nodes["cost"])
        misses_most = nodes["missed"][:, 0] > MOST * nodes["due"][:, 0] + 1
        uplinks = np.flatnonzero(graph.peer < graph.owner)
        is_loud = np.maximum(nodes["loss"][graph.peer[uplinks]], gear.links["loss"][uplinks]) > LOUD
        was_below_loss, self._is_below_loss = (
            self._is_below_loss,
            np.isin(np.arange(len(nodes)), graph.owner[uplinks[is_loud]]),
        )
        for rival, is_there in (
            (Rival.heavy_loss, nodes["loss"] > MOST),
            (Rival.proved_loss, nodes["loss"] > 0),
            (Rival.no_copies, is_switch & (now - nodes["copied_at"] > SILENT_S)),
            (Rival.lossy_mirror, misses_most),
            (Rival.missing_copies, misses_most),
            (Rival.only_slow_hosts, nodes["is_slow"] & is_out_of_reach),
            (Rival.routed_round, is_out_of_reach),
            (Rival.new_loss_above, self._is_below_loss & ~was_below_loss),
        ):
            self._check.rival_at[rival, is_there] = now
