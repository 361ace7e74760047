"""Takes each proof, and follows the proved fault to its end."""

import math
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np
import structlog

from hopsight.base.records import Wait
from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.places import BY_ALL
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.elsewhere import is_narrow, rows_elsewhere
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.several_links import loses_beside, one_link_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.search.leads import (
    are_two_links,
    has_lone_losses,
    is_further_link,
    is_of_another_kind,
    is_of_slow_hosts,
    keep_if_unmet,
    may_be_worse_for_large,
    note_recurrence,
    put_by,
    second_fault,
)
from hopsight.localizer.search.retest import count_retest
from hopsight.localizer.search.screen import LOUDER, QUIETER, Screen
from hopsight.localizer.search.stopping import (
    count_telling,
    has_enough,
    may_go_on_unnamed,
    odds_of_loss,
    telling_probes,
)
from hopsight.localizer.search.trial import NO_BREAK, Aim, Stage, Trial
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    CLEAR_ODDS,
    ENOUGH,
    LEAST_EVENTS,
    PRECISE_ODDS,
    QUEUE_DROPS,
    QUIET_S,
    RARE_COST,
    RECENT_S,
    RIVAL_ODDS,
    SILENT_S,
    SOUGHT,
    WATCH_RATE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import NONE, ports_of, side_of, width

if TYPE_CHECKING:
    from hopsight.localizer.search.trials import Trials

MASKED_ODDS = RARE_COST + 1.5  # chosen: sound gear that fits just as well as a fault already wins by RARE_COST

log = structlog.get_logger()


class Following:
    def __init__(self, evidence: Evidence, screen: Screen, trials: "Trials") -> None:
        self._evidence, self._screen, self._site, self._trials = evidence, screen, evidence.site, trials

    def tally_of(self, trial: Trial) -> np.ndarray:
        """With the count that is under way, which may last a minute. Readers take differences, so it never falls."""
        if trial.fault is not None and trial.node in self._trials:
            lead, probed = trial.lead, probed_by(self._evidence.places, trial.fault)
            count = (0, probed) if lead is None else (lead["rate"] * lead["probed"], max(lead["probed"], probed))
            trial.tally = np.maximum(trial.tally, trial.tally_before + count)
        return trial.tally

    def sought_of(self, fault: np.void) -> float:
        """The loss whose absence shows that the fault has ended, in events for each probe or run."""
        graph, port, rate = self._site.graph, fault["port"], float(fault["rate"])
        if fault["pattern"] == QUEUE:
            return (
                max(rate / WIDE_MARGIN, self._site.alerting.congestion / 2) / (RUN * QUEUE_DROPS[-1]) + 2 * BACKGROUND
            )
        if self._site.rates.marked < WATCH_RATE:  # the census alone cannot show that the promised loss is absent
            return max(rate / WIDE_MARGIN, SOUGHT[QUIETER])
        ports = 1 if port == NONE else max(width(graph, fault["node"], side_of(graph, port)) / 2, 1)
        return min(max(rate / 2, SOUGHT[QUIETER]), ports * self._site.promise.loss / 2)

    def review_work(self, trial: Trial) -> None:
        if trial.worked_on is not None and not self._leads_to_work(trial.worked_on):
            trial.worked_on = None

    def rows_to_weigh(self, trial: Trial, rows: np.ndarray) -> np.ndarray:
        evidence, node = self._evidence, trial.node
        if trial.worked_on is not None:  # or they would keep its own fault's alert open
            rows = take(rows, np.flatnonzero(~could_lose(evidence.places, trial.worked_on, rows)))
        if trial.aside is not None:
            rows = rows_elsewhere(evidence.places, trial.aside, rows)
        for link in trial.links.values():
            if not link.has_changed and node not in evidence.lifeless:
                rows = rows_elsewhere(evidence.places, link.fault, rows)
        return rows

    def narrow_to_link(
        self, trial: Trial, weighing: Weighing, rows: np.ndarray, work: np.ndarray, now: float
    ) -> tuple[Weighing | None, bool]:
        evidence = self._evidence
        port = NONE if trial.fault is None else int(trial.fault["port"])
        if weighing.fault["slot"] == BY_ALL and weighing.fault["events"] > ENOUGH / 2:
            trial.spread_at = now
        if trial.fault is not None and port != NONE and now - trial.placed_at < SILENT_S:
            trial.had_company |= loses_beside(evidence.known, rows, trial.fault)
        return one_link_of(evidence.known, weighing, rows, work, port, trial.has_stood(now), trial.links)

    def note_weighing(self, trial: Trial, weighing: Weighing, now: float) -> None:
        assert trial.fault is not None
        trial.is_masked = self._is_masked(trial, weighing, now)
        note_recurrence(self._evidence, trial, trial.fault, weighing, self.sought_of(trial.fault))
        trial.mend_spell()
        if weighing.is_queueing and has_lone_losses(self._evidence, trial.fault, trial.clean_s, now, trial.worked_on):
            trial.clean_s = trial.clean = 0.0

    def take_verdict(
        self, trial: Trial, weighing: Weighing, verdict: Proof | Wait, rows: np.ndarray, work: np.ndarray, now: float
    ) -> None:
        second = second_fault(self._evidence, trial, weighing.fault, rows, work)
        is_by_size = may_be_worse_for_large(self._evidence, weighing)
        match verdict:
            case Wait() as wait:
                trial.wait = wait
            case Proof() as proof if self._is_left_to_far_end(trial, proof.fault, now):
                trial.wait = Wait.far_end
                if self._leads_to_work(proof.fault):
                    trial.worked_on = proof.fault
            case Proof() as proof:
                self._accept(trial, proof, self._trials.aim_for(weighing), now, may_rest=not second and not is_by_size)
        if is_by_size and trial.stage is Stage.proved:
            trial.aim = replace(trial.aim, cell=trial.aim.cell | LARGE)
        if (
            second
            and trial.fault is not None
            and is_narrow(trial.fault)
            and not NONE != second.fault["port"] == trial.fault["port"]
        ):
            self._pursue(trial, second, now)

    def close_count(self, trial: Trial, now: float) -> None:
        evidence = self._evidence
        for link in trial.links.values():
            link.count(evidence, self.sought_of(link.fault), now)
            link.probed = 0.0

    def _leads_to_work(self, fault: np.void) -> bool:
        graph = self._site.graph
        return (
            is_on_link.py_func(graph, fault)
            and self._site.name_of(graph.peer[fault["port"]]) in self._trials.in_maintenance
        )

    def _is_left_to_far_end(self, trial: Trial, second: np.void, now: float) -> bool:
        """This end of both links may be sound, and an event's own `peer` can name only one. So the second's far end has
        a while to name that one. One in maintenance keeps it for as long as that lasts."""
        evidence, graph, first = self._evidence, self._site.graph, trial.fault
        if first is None or first["port"] == second["port"]:
            return False
        if self._leads_to_work(second):
            return True
        if not (is_on_link.py_func(graph, first) and is_on_link.py_func(graph, second)):
            return False
        peer, logged = int(graph.peer[second["port"]]), evidence.log.since(0)
        if peer >= len(self._site.fabric) or graph.chip[ports_of(graph, trial.node)].any():
            return False  # a prober has no alert, and a link of a line chip is named from this end
        lately = logged[np.searchsorted(logged["at"], now - SILENT_S) :]
        if not evidence.mirrors.is_heard(now)[peer] or could_lose(evidence.places, first, lately).sum() < LEAST_EVENTS:
            return False
        if peer in self._trials and self._trials[peer].wait is Wait.far_end and second["rate"] > 1 / 2:
            return False  # a dead link can be named from this end only
        trial.left_at = trial.left_at if now - trial.left_at < QUIET_S else now
        return now - trial.left_at < ACTIVE_S

    def _is_masked(self, trial: Trial, weighing: Weighing, now: float) -> bool:
        """Whether its losses are better put on a cause that is known to be there. Hosts count only while slow."""
        has_long_runs = bool((weighing.rows["loss"]["arrived"] > RUN / 2).any())
        if weighing.has_queue_too and has_long_runs:
            trial.queue_shown_at = now
        if weighing.has_queue_too or (weighing.is_queueing and not has_long_runs):
            # Only long runs tell a fault from a full queue. Short ones show nothing new while those are being sent.
            return weighing.margin < CLEAR_ODDS and now - trial.queue_shown_at < ACTIVE_S
        if is_of_slow_hosts(weighing):
            return True
        if trial.fault is not None and is_of_another_kind(self._evidence, trial.fault, weighing):
            return True
        rival = self._trials.get(weighing.rival) if weighing.rival != weighing.fault["node"] else None
        is_policed = weighing.is_policer and math.isfinite(self._evidence.policers.limits[LOOPBACKS, weighing.rival])
        is_faulty = bool(rival and rival.fault is not None)
        if is_faulty and trial.fault is not None and weighing.fault["mode"] != trial.fault["mode"]:
            return weighing.margin < RIVAL_ODDS  # its own fault left other copies, so these would need a proof
        return weighing.margin < -MASKED_ODDS and (is_policed or is_faulty)

    def _pursue(self, trial: Trial, second: Weighing, now: float) -> None:
        """Once it pages the trial follows it, and the first fault is set aside until it ends."""
        trial.lead, trial.aim, trial.rival, trial.second_at = (
            second.fault,
            self._trials.aim_for(second),
            second.rival,
            now,
        )
        trial.move(Stage.proved, now)
        match check(self._evidence, second, now):
            case Wait() as wait:
                trial.wait = wait
            case Proof() as proof if is_further_link(self._evidence, trial, proof.fault, now):
                if self._is_left_to_far_end(trial, proof.fault, now):
                    trial.wait = Wait.far_end
                    trial.worked_on = proof.fault if self._leads_to_work(proof.fault) else trial.worked_on
                elif proof.fault["precise"] > PRECISE_ODDS:
                    self._accept(trial, proof, trial.aim, now)
            case Proof() as proof if proof.is_critical and (
                proof.fault["precise"] > PRECISE_ODDS or trial.bad_chip is not None
            ):
                trial.aside, trial.aside_aim = trial.fault, trial.fault_aim
                self._accept(trial, proof, trial.aim, now)

    def _accept(self, trial: Trial, proof: Proof, aim: Aim, now: float, may_rest: bool = True) -> None:
        """It waits a little for the rest, so that one alert says it all."""
        fault, waited_s = proof.fault, now - trial.promising_since
        is_sure = proof.is_critical or proof.critical_odds < -CLEAR_ODDS
        is_precise = fault["precise"] > PRECISE_ODDS or fault["pattern"] == QUEUE
        is_precise |= trial.aside is not None and trial.bad_chip is not None  # the alert names the whole switch anyway
        if not is_precise and (waited_s < RECENT_S or trial.stage is Stage.followed):
            trial.wait = Wait.link
            return
        is_new = trial.fault is None or not 1 / WIDE_MARGIN < fault["rate"] / trial.fault["rate"] < WIDE_MARGIN
        if is_new:
            log.info(
                "proved", switch=self._site.name_of(trial.node), loss=float(fault["rate"]), odds=proof.critical_odds
            )
        is_news = trial.fault is not None and trial.fault["port"] != fault["port"]
        if is_further_link(self._evidence, trial, fault, now) and (
            trial.links or trial.clean_s < ACTIVE_S or trial.is_active(now)
        ):
            put_by(self._evidence, trial, now)
        keep_if_unmet(self._evidence, trial, fault, now)
        trial.links.pop(int(fault["port"]), None)
        trial.placed_at = now if is_news or trial.fault is None or trial.needs_proof else trial.placed_at
        trial.had_company &= trial.placed_at < now
        takes_small = proof.extent.lost[..., 0].sum() >= LEAST_EVENTS / 2 and not fault["sort"] & LARGE
        trial.takes_small = bool(takes_small or (trial.takes_small and not is_news and not fault["sort"] & LARGE))
        trial.fault, trial.fault_aim, trial.clean_s, trial.clean, trial.was_seen = fault, aim, 0, 0, True
        trial.took_several_links, trial.first_break = proof.extent.takes_several_links, NO_BREAK
        trial.link_proof = proof if fault["port"] != NONE else trial.link_proof
        trial.was_proved |= bool(fault["pattern"] != QUEUE)
        trial.was_critical = proof.is_critical or (trial.was_critical and not is_new)
        trial.needs_proof, trial.broken_spell = False, (0.0, -math.inf)
        trial.proof, trial.wait = (proof, Wait.losses) if is_sure or waited_s > ACTIVE_S / 2 else (None, Wait.severity)
        if fault["rate"] > WIDE_MARGIN * (SOUGHT[LOUDER] + self._evidence.known.faults["rate"][trial.node]):
            self._trials.drop_bystanders(trial.node)
        if is_new:
            self._trials.lift_doubts(trial.node, now)
        self._evidence.known.set(trial.node, trial.main_fault, trial.further_links)
        if is_new:
            self._evidence.flows.count_afresh(trial.node, now)
            self._trials.reopen_links_beside(trial.node, now)
        has_made_suspects = is_new and fault["pattern"] != QUEUE and fault["rate"] > SOUGHT[LOUDER] / 2
        if has_made_suspects and self._screen.are_probes_scarce:
            self._trials.withdraw_suspects_beside(trial.node)
        self._screen.tables.suspected[trial.node], self._trials.changes = 0, self._trials.changes + 1
        is_settled = is_sure and is_precise and may_rest
        trial.move(Stage.followed if is_settled and not is_news else Stage.proved, now)
        if is_settled:
            self._screen.clear(trial.node, LOUDER)
            self._trials.count_afresh(trial, now)

    def _follow_links(self, trial: Trial, now: float) -> None:
        """Once the link that it weighs has stopped losing, it turns to one that has not."""
        for link in trial.links.values():
            link.count(self._evidence, self.sought_of(link.fault), now)
        if self._evidence.known.faults[trial.node]["rate"]:
            self._evidence.known.set(trial.node, trial.main_fault, trial.further_links)
        port, link = min(trial.links.items(), key=lambda item: item[1].clean_s)
        if trial.clean_s < link.clean_s + ACTIVE_S or trial.clean < 2 * CLEAR_ODDS or link.is_over:
            return
        if are_two_links(trial.fault, link.fault):
            put_by(self._evidence, trial, now)
        del trial.links[port]
        trial.fault, trial.fault_aim, trial.aim, trial.takes_small = link.fault, link.aim, link.aim, False
        trial.clean_s, trial.clean, trial.lost_at, trial.proof = link.clean_s, link.clean, now - link.clean_s, None
        self._trials.count_afresh(trial, now)

    def follow(self, trial: Trial, now: float) -> None:
        """A cumulative-sum test of whether its fault has ended."""
        if trial.aside is not None and trial.clean_s > ACTIVE_S and trial.clean > 2 * CLEAR_ODDS:
            trial.fault, trial.fault_aim, trial.aim = trial.aside, trial.aside_aim, trial.aside_aim or trial.aim
            trial.aside, trial.clean, trial.clean_s = None, 0.0, min(trial.clean_s, QUIET_S / 2)
            trial.takes_small = False
            self._trials.count_afresh(trial, now)
        if trial.unmet is not None and trial.has_ended(now):
            trial.turn_to_unmet()
            self._trials.count_afresh(trial, now)
        if trial.links:
            self._follow_links(trial, now)
        assert trial.fault is not None
        is_unseen = trial.is_corrupting and not self._evidence.mirrors.is_heard(now, trial.node)
        is_unseen = is_unseen or self._evidence.has_no_copies(now)
        to_probers = (aim := trial.fault_aim or trial.aim).to_prober, *aim.maybe_to_probers
        is_unseen = is_unseen or any(self._evidence.leads_to_idle_prober(port, now) for port in to_probers)
        if is_unseen or self._evidence.is_drained(trial.node, int(trial.fault["port"]), now):
            self._evidence.places.forget(trial.node)  # these died on a shut link, or may have been lost unseen
            trial.probed, trial.routed, trial.odds, trial.clean = (0.0, trial.probed[1]), (0.0, 0.0), 0.0, 0.0
        if trial.fault["rate"] > 1 / 2 and not trial.is_active(now):
            self._evidence.policers.forget_refusal(trial.node, trial.lost_at + 2 * ACTIVE_S, now)
        looks_shut = self._evidence.only_looks_shut(trial.fault)
        if (
            looks_shut
            or not self._evidence.can_loop[trial.node]
            or now - max(trial.probed[1], trial.lost_at) > ACTIVE_S
        ):
            trial.fault = np.array([trial.fault])[0]
            trial.fault["sort"] &= ~PINNED  # routed probes must do
        known, before = self._evidence.known, trial.odds
        probed = count_telling(
            self._evidence, trial, telling_probes(self._evidence, trial, trial.fault), looks_shut, now
        )
        if probed > trial.probed[0]:
            trial.note_probes(probed, self._evidence.baselines.lapses.last_at(trial.node), now)
        count_retest(self._evidence, trial, now)
        sought = self.sought_of(trial.fault)
        trial.odds = odds_of_loss(trial, probed, sought)
        trial.clean = min(max(trial.clean + before - trial.odds, 0), WIDE_MARGIN * CLEAR_ODDS)
        # Old losses may also count for a little more when they are weighed again.
        if trial.odds > before and trial.clean < CLEAR_ODDS and now - trial.recurred_at < SILENT_S:
            is_going_on = (
                trial.lead is not None and trial.is_doubted and trial.lead["rate"] > sought
            )  # beyond background
            is_going_on = is_going_on and not (trial.is_explained or trial.has_one_stray)
            trial.lost_at, trial.was_seen = now, trial.was_seen or (is_going_on and not trial.is_elsewhere)
            if is_going_on:
                trial.break_spell(now)
        is_dark = not self._evidence.mirrors.is_heard(now, trial.node)
        may_be_up = trial.fault["mode"] == EATEN or (trial.fault["slot"] == BY_ALL and is_dark)
        may_eat_runs = self._evidence.may_eat_runs(trial.node, bool(may_be_up))
        if may_go_on_unnamed(self._evidence, trial, trial.fault, probed, now) or may_eat_runs:
            trial.clean_s = trial.clean = 0.0
        # A neighbour's new fault on their link would seem to be this one's return, and be hidden by it.
        trial.needs_proof |= trial.clean_s > 2 * ACTIVE_S and not trial.is_active(now)
        if (explains := trial.is_active(now) and not trial.needs_proof) != bool(known.faults[trial.node]["rate"]):
            known.set(trial.node, trial.main_fault if explains else None, trial.further_links)
            self._trials.changes += explains
        is_lapsed = now - trial.staged_at > 2 * ACTIVE_S or (trial.odds < -CLEAR_ODDS and trial.stage is Stage.proved)
        if trial.stage is Stage.proved and is_lapsed:
            self._screen.clear(trial.node, LOUDER)
            self._screen.tables.suspected[trial.node] = 0
            trial.move(Stage.followed, now)
        is_old = now - max(trial.lost_at, trial.began_at) > ACTIVE_S * SOUGHT[LOUDER] / min(
            SOUGHT[LOUDER], trial.fault["rate"]
        )
        if trial.odds < -CLEAR_ODDS or is_old or has_enough(self._evidence, trial, now):
            self._trials.count_afresh(trial, now)
