"""From the probers' and analyzers' messages to faults and to orders for more probes. It has no socket or clock."""

import math
from collections import Counter
from dataclasses import dataclass

import numpy as np

from hopsight import messages
from hopsight.localizer.baseline import Baselines
from hopsight.localizer.decide import Evidence, Finding, Question, Verdict, Wait, decide
from hopsight.localizer.faults import MOST_CLEAN_ODDS, Fault, Faults
from hopsight.localizer.hypotheses import ANY
from hopsight.localizer.links import Links
from hopsight.localizer.mirrors import NOW, USUALLY, Mirrors
from hopsight.localizer.observations import Network, observe
from hopsight.localizer.orders import Orders
from hopsight.localizer.screen import LOUDER, MARKS_MEMORY_S, QUIETER, Screen
from hopsight.localizer.tuning import (
    BACKGROUND_SHARE,
    FULL_RATE,
    LEAST_EVENTS,
    LOUD,
    RECHECK_RATE,
    SCALES_S,
    SEVERITY_WAIT_S,
    WATCH_RATE,
)
from hopsight.messages import SILENT_HOST, UNMARKED
from hopsight.plan import Avoided
from hopsight.site import Site
from hopsight.topology.graph import DOWN, NONE, UP, WAYS, ancestry

SLOW_PASS_S, EXCUSED_S = 0.25, 3.0
MOST_OTHERS = 6  # that are probed to tell them from one suspect


@dataclass
class Suspect:
    since: float
    verdict: Verdict
    decided_at: float = -math.inf
    in_full_at: float = -math.inf  # when the longest time scale was last weighed too
    promising_since: float = math.inf
    waiting_since: float = math.inf  # for a rival or a group to be ruled out


class Inference:
    def __init__(self, site: Site, counters: Counter[str], now: float) -> None:
        self._site, self._counters, fabric = site, counters, site.fabric
        self.mirrors, self.baselines, self.screen = Mirrors(site, now), Baselines(site, now), Screen(site, now)
        self.net = Network(
            site.graph, ancestry(site.graph, fabric.first_tor), np.pad(fabric.egress, (0, site.nodes - len(fabric))),
            self.mirrors.copy_loss, self.mirrors.held, np.zeros(len(site.graph.peer), bool),
        )  # fmt: skip
        self.evidence, self.faults = Evidence(site, self.net, now), Faults(site, self.net, now)
        self.links = Links(site, self.net, self.evidence.exposure.passed_at, self.mirrors.passed_on_at)
        self._orders = Orders(site, self.net, self.links)
        self.suspects: dict[int, Suspect] = {}
        self.is_masked = np.zeros(site.nodes, bool)  # other losses drown what its unmarked probes would show
        self._slow_pass_at, self._rates_at, self._avoided = now, -math.inf, Avoided()

    def add(self, evidence: messages.Evidence, now: float) -> None:
        site, mirrors, sent_at = self._site, self.mirrors, now - evidence.age_s
        mirrors.count(evidence.tallies, sent_at)
        if len(evidence.losses):
            background = BACKGROUND_SHARE * site.alerting.warning
            rows = observe(
                self.net,
                evidence.losses,
                len(site.fabric),
                mirrors.usual_copy_loss,
                background,
                now,
                sent_at + evidence.seconds,
            )
            self._add_losses(rows, now)
        mirrors.settle(evidence.tallies, sent_at)
        self.evidence.exposure.add(evidence.crossings, sent_at, now, self.screen.marked)

    def _add_losses(self, rows: np.ndarray, now: float) -> None:
        self.links.note(rows)
        self.links.excuse(rows, now, in_doubt=False)
        is_silent = rows["flags"] & SILENT_HOST != 0
        if is_silent.any():
            self.links.note_routed(rows[is_silent])
            rows = rows[~is_silent]
        self.faults.attribute(rows)
        self.links.note_routed(rows)
        self.screen.add_losses(rows)
        self._orders.note_flows(rows)
        self.evidence.window.add(rows[rows["flags"] & UNMARKED == 0], now)

    def advance(self, now: float) -> None:
        """What a standby does too, so that it is ready."""
        self.screen.advance(now)
        if (seconds := now - self._slow_pass_at) >= SLOW_PASS_S:
            mirrors, self._slow_pass_at = self.mirrors, now
            thin = mirrors.missing(NOW) - np.minimum(mirrors.missing(USUALLY), 0.2) > 0.2
            self._orders.pace(thin | self.links.hosts_police(), min(seconds, 1))
            mirrors.fade(now)
            self.faults.follow(
                self.evidence, {n for n in self.links.unreachable if not self.links.is_dead_switch(n)}, now
            )
        if now - self._rates_at >= 2 * SLOW_PASS_S:
            self._rates_at = now
            self._take_rates(now)
        if self.links.suspected or self.links.blocked or now == self._slow_pass_at:
            self.links.review(now, self.mirrors.reached_at, self.baselines.routed)

    def _take_rates(self, now: float) -> None:
        screen, rates = self.screen, self.baselines.rates(now)
        screen.learn_background()
        hidden = screen.nodes["hidden"] / MARKS_MEMORY_S / (rates.sum(axis=(1, 2, 3)) + 1)
        self.is_masked = np.maximum(hidden, 2 * screen.nodes["usual"][:, LOUDER]) > 0.6 * screen.screened[LOUDER]
        screen.cells["rate"] = rates

    # Deciding

    def decide(self, now: float) -> list[Fault]:
        """Weighs each suspect that has something new. Returns the faults that were found, or found again."""
        screen, faults, found = self.screen, self.faults, []
        self.links.excuse(self.evidence.window.since(now - EXCUSED_S), now, in_doubt=True)
        is_suspect = screen.nodes["odds"].any(axis=1) | faults.is_known
        congested = set(np.flatnonzero(screen.nodes["congested"] >= LEAST_EVENTS).tolist())
        promising = {node for node, suspect in self.suspects.items() if suspect.verdict.odds > 0}
        wanted = {*np.flatnonzero(is_suspect).tolist(), *congested, *promising}
        self.suspects = {node: self.suspects.get(node) or Suspect(now, Verdict()) for node in sorted(wanted)}
        has_mirror, has_news = self.mirrors.is_heard(now), screen.nodes["has_news"]
        for node, suspect in self.suspects.items():
            fault, age_s = faults.get(node), now - suspect.decided_at
            is_settled = fault is not None and now - fault.found_at > 1 and not screen.nodes["odds"][node, LOUDER]
            is_hopeless = now - suspect.waiting_since > SEVERITY_WAIT_S or not is_suspect[node]
            if age_s < (0.5 if is_settled or is_hopeless or not has_news[node] else 0.2 if fault else 0):
                continue
            in_full, has_news[node] = now - suspect.in_full_at > 0.5, False
            suspect.decided_at, suspect.in_full_at = now, now if in_full else suspect.in_full_at
            is_fault = fault is not None and not fault.is_congestion
            question = Question(
                node,
                now,
                is_suspect,
                faults.is_known,
                has_mirror,
                min(suspect.promising_since, now),
                current=fault.hypothesis if fault and is_fault else None,
            )
            verdict = decide(self._site, self.evidence, question, len(SCALES_S) - (not in_full))
            if not verdict.finding and not is_fault and node in congested and verdict.odds < 0:
                question.congested = True
                verdict = decide(self._site, self.evidence, question, 2)
            if in_full or verdict.odds > 0:
                suspect.verdict = verdict
                suspect.promising_since = min(suspect.promising_since, now) if verdict.odds > 0 else math.inf
            is_stuck = verdict.wait in (Wait.rival, Wait.group, Wait.some_links, Wait.sure_probes)
            suspect.waiting_since = (
                min(suspect.waiting_since, now) if is_stuck else math.inf if in_full else suspect.waiting_since
            )
            if verdict.finding and (fault := self._accept(verdict.finding, question.congested, now)):
                found.append(fault)
        return found

    def _accept(self, finding: Finding, is_congestion: bool, now: float) -> Fault | None:
        graph, faults, fault = self._site.graph, self.faults, Fault(finding.hypothesis, is_congestion, now, finding)
        far_port = graph.far_port[fault.port] if fault.port != NONE else NONE
        if (
            far_port != NONE
            and (far := faults.get(int(graph.owner[far_port])))
            and far.port == far_port
            and far.is_losing
        ):
            return None  # its other end already stands for the link
        if (old := faults.get(fault.node)) and old.is_congestion == is_congestion:
            is_same = old.is_losing and old.hypothesis[["part", "value"]] == finding.hypothesis[["part", "value"]]
            fault.found_at, fault.lost, fault.probed = old.found_at if is_same else now, old.lost, old.probed
            if (
                old.hypothesis[["ways", "part", "stage", "value", "traffic", "large"]]
                == finding.hypothesis[["ways", "part", "stage", "value", "traffic", "large"]]
            ):
                old.hypothesis, old.finding, old.found_at, fault = finding.hypothesis, finding, fault.found_at, old
        faults[fault.node] = fault
        faults.refresh()
        if fault.found_at == now or not old or fault.rate > 2 * old.rate:
            faults.attribute(self.evidence.window.since(now - 2 * SCALES_S[1]), are_new=False)
        return fault

    # Follow-up

    def orders(self, now: float) -> tuple[np.ndarray, Avoided]:
        """In order of need: blocked links, suspects, known faults, switches that are masked, and quiet loss."""
        orders, screen, faults = self._orders, self.screen, self.faults
        orders.clear()
        self._avoid()
        orders.test_links()
        kept = min(0.4 * orders.left, sum(self._recheck_rate(fault, now) for fault in faults.values()))
        orders.left -= kept
        is_followed, suspects = np.zeros(self._site.nodes, bool), self.suspects
        promising = sorted(
            (n for n in suspects if suspects[n].verdict.odds > 0 and not faults.is_known[n]),
            key=lambda n: now - suspects[n].since,
        )
        for node in dict.fromkeys([*promising, *screen.suspects(LOUDER)]):
            suspect = suspects.get(node)
            rate = FULL_RATE / (4 if suspect and now - suspect.waiting_since > SEVERITY_WAIT_S else 1)
            is_followed[node] = orders.follow(node, rate, self._suspected_cells(node))
            others = suspect.verdict.others if suspect else []
            for other in others[int(now) % (len(others) // MOST_OTHERS + 1) :: len(others) // MOST_OTHERS + 1]:
                orders.follow(
                    other,
                    0.6 * rate / min(len(others), MOST_OTHERS),
                    self._suspected_cells(node).max(axis=0)[None] * orders.everywhere(),
                )
        orders.left += kept
        for node, fault in faults.items():
            if not is_followed[node] or fault.port != NONE:
                orders.follow(node, self._recheck_rate(fault, now), self._cells_of(fault), fault.port)
        self._watch(is_followed)
        for node in screen.suspects(QUIETER):
            if (
                not is_followed[node]
                and not faults.is_known[node]
                and orders.left > FULL_RATE + self._site.rates.marked / 3
            ):
                is_followed[node] = orders.follow(node, FULL_RATE / 2, self._suspected_cells(node))
        for node in self.links.unreachable:
            screen.forget(node)
        screen.nodes["is_followed"] = is_followed
        return orders.streams(), self._avoided

    def _avoid(self) -> None:
        links, switches = self.links, len(self._site.fabric)
        loud = [
            f for f in self.faults.values() if f.rate >= LOUD and self.faults.is_known[f.node] and f.node < switches
        ]
        unpinned = {*links.refusing, *links.policed, *links.unreachable}
        ports = {*links.blocked, *(fault.port for fault in loud if fault.port != NONE)}
        self._avoided = Avoided(
            tuple(sorted(ports)), tuple(sorted(unpinned | {f.node for f in loud if f.port == NONE}))
        )
        self._orders.can_pin = self._site.routing.left(Avoided(tuple(sorted(links.blocked)), tuple(sorted(unpinned))))[
            1
        ]

    def _watch(self, is_followed: np.ndarray) -> None:
        """Marked probes stand in for unmarked ones where those say little."""
        fabric, orders = self._site.fabric, self._orders
        is_short = np.zeros(self._site.nodes, bool)
        is_short[fabric.first_tor : len(fabric)] = self.baselines.is_short_of_replies()
        cells = orders.everywhere()
        cells[UP] = 0
        watched = np.flatnonzero(
            (is_short | self.is_masked)[: len(fabric)] & ~(is_followed | self.faults.is_known)[: len(fabric)]
        )
        rate = min(WATCH_RATE * self._site.classes, max(orders.left / (len(watched) + 1), WATCH_RATE / 4))
        for node in watched.tolist():
            on_hosts = node >= fabric.first_tor
            orders.follow(node, rate, cells * (np.arange(WAYS) == DOWN)[:, None, None] if on_hosts else cells)

    def _recheck_rate(self, fault: Fault, now: float) -> float:
        if fault.clean_odds >= MOST_CLEAN_ODDS - 1:
            return RECHECK_RATE / 5
        finding = fault.finding
        is_unsettled = now - fault.found_at < 1 or (
            finding and finding.may_be_critical and not finding.is_critical and now - fault.found_at < 10
        )
        return min(
            max(FULL_RATE if is_unsettled and fault.rate < LOUD else 0, RECHECK_RATE, 1 / self.faults.sought(fault)),
            FULL_RATE,
        )

    def _suspected_cells(self, node: int) -> np.ndarray:
        active = self.screen.cells["is_active"][node].astype(float)
        if active.any():
            return active
        if (suspect := self.suspects.get(node)) and suspect.verdict.lead is not None:
            return _cells_of(suspect.verdict.lead, self._site.classes)
        active[..., 0] = self.screen.quiet_cells["is_active"][node][:, None]
        return active

    def _cells_of(self, fault: Fault) -> np.ndarray:
        return _cells_of(fault.hypothesis, self._site.classes)


def _cells_of(hypothesis: np.ndarray, classes: int) -> np.ndarray:
    """Small probes are cheaper, unless it spares them."""
    fit, cells = hypothesis[0], np.zeros((WAYS, classes, 2))
    traffic = slice(None) if fit["traffic"] == ANY else fit["traffic"]
    cells[:, traffic, fit["large"]] = (
        (fit["ways"] >> np.arange(WAYS) & 1)[:, None] if fit["traffic"] == ANY else fit["ways"] >> np.arange(WAYS) & 1
    )
    return cells
