"""Hands evidence to the sources of findings, and their findings to the check."""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Notice
from hopsight.cluster.messages import DELIVERED, UNDELIVERED
from hopsight.localizer.coverage.notices.check import Check, Finding, Rival, Source
from hopsight.localizer.coverage.notices.gear import Gear
from hopsight.localizer.coverage.notices.hosts import Hosts
from hopsight.localizer.coverage.notices.last_hop import LastHop
from hopsight.localizer.coverage.notices.probers import Probers
from hopsight.localizer.coverage.notices.unlocated import Unlocated
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import LOUD, RECENT_S, SILENT_S
from hopsight.prober.losses import SENT, TO_SLOW
from hopsight.topology.graph import NONE, UPPER, ports_of

LAGGING_SHARE = 0.9  # measured: a mirror whose copies take a second has missed more than this by each look
MOST_NOTICES = 1000


class Blindness:
    why: str | None = None

    def find(self, now: float) -> Iterator[Finding]:
        yield Finding("blind", NONE, self.why or "")

    def refutes(self, finding: Finding, now: float) -> bool:
        return True


class Notices:
    def __init__(self, evidence: Evidence, trials: Trials, routed_at: np.ndarray, now: float) -> None:
        self._site, self._evidence, self._check = evidence.site, evidence, Check(evidence.site, now)
        self._reasons = np.zeros(len(self._site.fabric), np.uint8)  # each switch's, in the view that is being made
        self._is_below_loss, self._viewed_at = np.zeros(self._site.nodes, bool), now
        deliveries = evidence.mirrors.tallies[:, DELIVERED : UNDELIVERED + 1]
        hosts = Hosts(self._site, evidence.baselines, deliveries, evidence.links.table["passed_at"])
        self._probers, self._blindness = Probers(evidence, trials), Blindness()
        self._last_hop = LastHop(evidence, self._reasons, hosts.strays, now)
        unlocated = Unlocated(evidence, trials, self._reasons, self._probers.alone_at)
        gear = Gear(evidence, self._check.rival_at, self._reasons, routed_at)
        self._sources: list[Source] = [gear, unlocated, self._last_hop, self._probers, hosts]
        self.moved, self.take_over, self.unfound_s = hosts.moved, self._check.take_over, self._check.unfound_s
        self.streams = self._last_hop.ports.streams
        self.has_last_hop_loss, self.dark_pods = self._last_hop.in_whole_rack, unlocated.dark_pods

    def add(self, rows: np.ndarray) -> None:
        self._last_hop.add(rows)
        self._probers.add(rows)

    def review(self, now: float) -> None:
        """Keeps the notices' evidence fresh. Only a cell's owner calls `of`. A standby must know as much of the last
        seconds when it takes over."""
        self._last_hop.review(now)
        self._probers.fade(now)
        if now - self._viewed_at > SILENT_S:
            self._note_rivals(now)

    def of(self, reasons: np.ndarray, blindness: str | None, now: float) -> tuple[list[Notice], np.ndarray]:
        """A view's `notices` and `port_floors`."""
        self._reasons[:], self._blindness.why, self._viewed_at = reasons, blindness, now
        self._note_rivals(now)
        told = self._check.review([self._blindness] if blindness else self._sources, now)
        named = [nic for spell in told[:MOST_NOTICES] for nic in spell.finding.nics]
        floors = np.append(np.ones(self._site.fabric.first_tor), self._last_hop.ports.floors(named, now))
        floors[[spell.finding.node for spell in told[MOST_NOTICES:]]] = 1
        return self._check.notices(told[:MOST_NOTICES], now)[:MOST_NOTICES], floors.astype(np.float32)

    def _note_rivals(self, now: float) -> None:
        evidence, was_below_loss = self._evidence, self._is_below_loss
        self._is_below_loss = evidence.known.beside[:, UPPER] > LOUD
        hosts = evidence.baselines.hosts
        slow = self._site.fabric.first_tor + np.flatnonzero(2 * hosts[:, TO_SLOW] > hosts[:, SENT])
        is_unpoliced = np.isinf(evidence.policers.limits[COPIES])
        for rival, nodes in (
            (Rival.only_slow_hosts, slow[~evidence.can_loop[slow]]),
            (Rival.only_late_replies, self._with_only_late_replies(now)),
            (Rival.heavy_loss, evidence.known.faults["rate"] > 0.5),
            (Rival.proved_loss, evidence.known.faults["rate"] > 0),
            (Rival.no_copies, ~evidence.mirrors.is_heard(now)),
            (Rival.lossy_mirror, evidence.mirrors.shares[:, 0, LONE_COPY] > 0.5),
            (Rival.lossy_mirror, (evidence.mirrors.shares[:, 0, ANY_COPY] > LAGGING_SHARE) & is_unpoliced),
            (Rival.out_of_reach, evidence.unreachable),
            (Rival.no_decap, evidence.refusing),
            (Rival.routed_round, evidence.avoided_at > now - RECENT_S),
            (Rival.missing_copies, evidence.mirrors.shares[:, 0, ANY_COPY] > 0.5),
            (Rival.new_loss_above, self._is_below_loss & ~was_below_loss),
        ):
            self._check.rival_at[rival, nodes] = now

    def _with_only_late_replies(self, now: float) -> list[int]:
        """The ToRs that send no copies, pass no loopbacks and whose hosts answer late."""
        evidence, tors = self._evidence, slice(self._site.fabric.first_tor, len(self._site.fabric))
        is_so = evidence.baselines.is_short_of_replies() & (evidence.baselines.late_reply_at[tors] > now - SILENT_S)
        found = tors.start + np.flatnonzero(is_so & ~evidence.mirrors.is_heard(now, tors))
        looped_at, graph = evidence.links.table["passed_at"], self._site.graph
        return [tor for tor in found.tolist() if looped_at[ports_of(graph, tor, UPPER)].max() < now - SILENT_S]
