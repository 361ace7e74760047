"""Takes each proof, and follows the proved fault to its end."""

import math
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np
import structlog

from hopsight.base.records import Wait
from hopsight.cluster.messages import LARGE, PINNED, SLOW_HOST, UNMARKED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import changed
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.places import BY_ALL
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.elsewhere import is_narrow, rows_elsewhere
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.one_tunnel import has_stopped_tunnel
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.several_links import loses_beside, one_link_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.search.fault_list import (
    add_beside,
    is_further_link,
    put_first,
    share_on_louder_part,
    turn_to_what_goes_on,
)
from hopsight.localizer.search.followed import CHANGE, Count, Followed
from hopsight.localizer.search.leads import (
    has_losses_unlike_a_queues,
    is_of_another_kind,
    is_of_slow_hosts,
    may_be_worse_for_large,
    note_recurrence,
    second_fault,
)
from hopsight.localizer.search.retest import count_retest, is_out_of_use
from hopsight.localizer.search.screen import LOUDER, QUIETER, Screen
from hopsight.localizer.search.standing import weigh_in_place
from hopsight.localizer.search.stopping import (
    count_telling,
    has_enough,
    may_go_on_unnamed,
    odds_of_loss,
)
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    CLEAR_ODDS,
    ENOUGH,
    LEAST_EVENTS,
    LOUD,
    PRECISE_ODDS,
    QUEUE_DROPS,
    QUIET_S,
    RARE_COST,
    RECENT_S,
    RIVAL_ODDS,
    SILENT_S,
    SURE,
    WATCH_RATE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import NONE, ports_of, side_of, width

if TYPE_CHECKING:
    from hopsight.localizer.search.trials import Trials

MASKED_ODDS = RARE_COST + 1.5  # chosen: sound gear that fits just as well as a fault already wins by RARE_COST
COUNTED_LOSSES = 12  # derived: so many give a rate that is out by CHANGE less than once in 1,000

log = structlog.get_logger()


class Following:
    def __init__(self, evidence: Evidence, screen: Screen, trials: "Trials") -> None:
        self._evidence, self._screen, self._site, self._trials = evidence, screen, evidence.site, trials
        self._sought = evidence.sought

    def tally_of(self, trial: Trial) -> np.ndarray:
        """The trial's losses and probes, with the count that is under way, which may last a minute. Readers take
        differences, so it never falls."""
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
            return max(rate / WIDE_MARGIN, self._sought[QUIETER])
        ports = 1 if port == NONE else max(width(graph, fault["node"], side_of(graph, port)) / 2, 1)
        return min(max(rate / 2, self._sought[QUIETER]), ports * self._site.promise.loss / 2)

    def review_work(self, trial: Trial) -> None:
        if trial.worked_on is not None and not self._leads_to_work(trial.worked_on):
            trial.worked_on = None

    def rows_to_weigh(self, trial: Trial, rows: np.ndarray) -> np.ndarray:
        evidence, node = self._evidence, trial.node
        if trial.worked_on is not None:  # or they would keep its own fault's alert open
            rows = take(rows, np.flatnonzero(~could_lose(evidence.places, trial.worked_on, rows)))
        for followed in trial.faults:
            if followed.widens_alert or (
                followed.is_part and not followed.has_changed and node not in evidence.lifeless
            ):
                rows = rows_elsewhere(evidence.places, followed.fault, rows)
        return rows

    def narrow_to_link(
        self, trial: Trial, weighing: Weighing, rows: np.ndarray, work: np.ndarray, now: float
    ) -> tuple[Weighing | None, bool]:
        evidence = self._evidence
        port = NONE if trial.fault is None else int(trial.fault["port"])
        if weighing.fault["slot"] == BY_ALL and weighing.fault["events"] > ENOUGH / 2:
            trial.spread_at = now
        if port != NONE and now - (first := trial.faults[0]).placed_at < SILENT_S:
            first.had_company |= loses_beside(evidence.known, rows, first.fault)
        if trial.faults and (found := weigh_in_place(evidence, trial.faults, weighing, rows, work, now)):
            return found, False
        return one_link_of(evidence.known, weighing, rows, work, port, trial.has_stood(now))

    def note_weighing(self, trial: Trial, weighing: Weighing, now: float) -> None:
        evidence, trial.is_masked = self._evidence, self._is_masked(trial, weighing, now)
        if has_stopped_tunnel(evidence, trial.faults[0].fault, weighing, now):  # so routed probes must follow the fault
            evidence.policers.note_refusing([trial.node], now)
            trial.is_masked = True
        for followed in trial.faults:
            if followed.is_apart:
                continue
            fault, spell = followed.fault, followed.spell
            note_recurrence(evidence, trial, followed, weighing, self.sought_of(fault))
            if trial.is_masked or followed.is_elsewhere:
                spell.mend(trial.began_at, now)
            if weighing.is_queueing and has_losses_unlike_a_queues(evidence, followed, trial.worked_on):
                followed.note_going_on()

    def take_verdict(
        self, trial: Trial, weighing: Weighing, verdict: Proof | Wait, rows: np.ndarray, work: np.ndarray, now: float
    ) -> None:
        second = second_fault(self._evidence, trial, weighing.fault, rows, work)
        is_by_size = may_be_worse_for_large(self._evidence, weighing)
        beside = None if second else self._suspicion_beside(trial, now)
        match verdict:
            case Wait() as wait:
                trial.wait = wait
            case Proof() as proof if _may_be_new_policer(trial, proof.fault):
                trial.wait = Wait.rival
            case Proof() as proof if self._is_left_to_far_end(trial, proof.fault, now):
                trial.wait = Wait.far_end
                if self._leads_to_work(proof.fault):
                    trial.worked_on = proof.fault
            case Proof() as proof if 1 / 2 <= share_on_louder_part(self._evidence, trial, proof, now) < SURE:
                trial.wait = Wait.link  # it mixes two faults' losses, so the rest is weighed apart
                second = second_fault(self._evidence, trial, trial.faults[0].fault, rows, work)
            case Proof() as proof:
                may_rest = not (second or is_by_size or beside)
                self._accept(trial, proof, self._trials.aim_for(weighing), now, may_rest=may_rest)
        trial.aim = beside or trial.aim
        if is_by_size and trial.stage is Stage.proved:
            trial.aim = replace(trial.aim, cell=trial.aim.cell | LARGE)
        first = trial.fault
        if second and first is not None and is_narrow(first) and not NONE != second.fault["port"] == first["port"]:
            self._pursue(trial, second, now)
        if first is not None and _has_unlocated_loss(trial, self._sought[LOUDER], now):
            since, until = trial.unlocated
            trial.unlocated = since if now - until < SILENT_S else now, now

    def close_count(self, trial: Trial, now: float) -> None:
        """Adds the count to the trial's tally. Call it before the counts are set to zero."""
        trial.tally_before = self.tally_of(trial)
        for followed in trial.faults:
            if followed.is_apart:
                self._test(trial, followed, now)
            followed.count = Count()

    def _suspicion_beside(self, trial: Trial, now: float) -> Aim | None:
        """The probes that the screen suspects anew, at a switch with a loud link. That link is proved again at once,
        which would end the suspicion before any probe had gone elsewhere."""
        fault, found = trial.fault, self._screen.tables.suspicions[trial.node, LOUDER]
        is_loud_link = fault is not None and fault["port"] != NONE and fault["rate"] > LOUD and trial.has_stood(now)
        if not is_loud_link or trial.stage is not Stage.proved or now - trial.staged_at > SILENT_S:
            return None
        return Aim(int(found["way"]), int(found["cell"])) if found["at"] > trial.staged_at - 1 else None

    def _leads_to_work(self, fault: np.void) -> bool:
        graph = self._site.graph
        return (
            is_on_link.py_func(graph, fault)
            and self._site.name_of(graph.peer[fault["port"]]) in self._trials.in_maintenance
        )

    def _is_left_to_far_end(self, trial: Trial, second: np.void, now: float) -> bool:
        """Whether a second bad link is left for its far end to name, for a while or for as long as that is in
        maintenance. This end of both links may be sound, and an event's own `peer` can name only one."""
        evidence, graph, first = self._evidence, self._site.graph, trial.fault
        if first is None or first["port"] == second["port"]:
            return False
        if self._leads_to_work(second):
            return True
        if not (is_on_link.py_func(graph, first) and is_on_link.py_func(graph, second)):
            return False
        peer, lately = int(graph.peer[second["port"]]), evidence.log.after(now - SILENT_S)
        if peer >= len(self._site.fabric) or graph.chip[ports_of(graph, trial.node)].any():
            return False  # a prober has no alert, and a link of a line chip is named from this end
        if not evidence.mirrors.is_heard(now)[peer] or could_lose(evidence.places, first, lately).sum() < LEAST_EVENTS:
            return False
        if peer in self._trials and self._trials[peer].wait is Wait.far_end and second["rate"] > 1 / 2:
            return False  # a dead link can be named from this end only
        trial.left_at = trial.left_at if now - trial.left_at < QUIET_S else now
        return now - trial.left_at < ACTIVE_S

    def _is_masked(self, trial: Trial, weighing: Weighing, now: float) -> bool:
        """Whether the trial's losses are better put on a known cause. Hosts count only while slow."""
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
        """Tries to prove a second fault. Once that pages, the trial follows it and sets the first aside."""
        trial.lead, trial.rival, trial.second_at = second.fault, second.rival, now
        trial.aim = self._trials.aim_for(second)
        trial.move(Stage.proved, now)
        match check(self._evidence, second, now):
            case Wait() as wait:
                trial.wait = wait
            case Proof() as proof if _may_be_new_policer(trial, proof.fault):
                trial.wait = Wait.rival
            case Proof() as proof if is_further_link(self._evidence, trial, proof.fault, now):
                if self._is_left_to_far_end(trial, proof.fault, now):
                    trial.wait = Wait.far_end
                    trial.worked_on = proof.fault if self._leads_to_work(proof.fault) else trial.worked_on
                elif proof.fault["precise"] > PRECISE_ODDS:
                    self._accept(trial, proof, trial.aim, now)
            case Proof() as proof if proof.is_critical and (
                proof.fault["precise"] > PRECISE_ODDS or trial.bad_chip is not None
            ):
                trial.faults[0].widens_alert = True
                self._accept(trial, proof, trial.aim, now)

    def _accept(self, trial: Trial, proof: Proof, aim: Aim, now: float, may_rest: bool = True) -> None:
        """Takes a proof. It waits a little for the fault's severity and place, so that one alert says it all."""
        fault, waited_s = proof.fault, now - trial.promising_since
        is_sure = proof.is_critical or proof.critical_odds < -CLEAR_ODDS
        is_precise = fault["precise"] > PRECISE_ODDS or fault["pattern"] == QUEUE
        is_precise |= trial.aside is not None and trial.bad_chip is not None  # the alert names the whole switch anyway
        if not is_precise and (waited_s < RECENT_S or trial.stage is Stage.followed):
            trial.wait = Wait.link
            return
        is_new = trial.fault is None or not 1 / WIDE_MARGIN < fault["rate"] / trial.fault["rate"] < WIDE_MARGIN
        if is_new:
            took = {"suspected_s": round(now - trial.suspected_at, 3), "losing_s": round(waited_s, 3)}
            name = self._site.name_of(trial.node)
            log.info("proved", switch=name, loss=float(fault["rate"]), odds=proof.critical_odds, **took)
        is_beside = proof.is_critical and add_beside(self._evidence, trial, proof, aim, now)
        is_news = trial.fault is not None and trial.fault["port"] != fault["port"]
        if not is_beside:
            put_first(self._evidence, trial, proof, aim, now)
        if len(trial.faults) > 1:  # a further fault has its own time to show its severity
            waited_s = min(waited_s, now - trial.faults[0].proved_at)
        trial.was_proved |= bool(fault["pattern"] != QUEUE)
        trial.was_critical = proof.is_critical or (trial.was_critical and not is_new)
        trial.needs_proof, trial.was_seen = False, True
        trial.proof, trial.wait = (proof, Wait.losses) if is_sure or waited_s > ACTIVE_S / 2 else (None, Wait.severity)
        if is_beside:
            trial.proof, trial.aim = None, trial.faults[0].aim
        if fault["rate"] > WIDE_MARGIN * (self._sought[LOUDER] + self._evidence.known.faults["rate"][trial.node]):
            self._trials.drop_bystanders(trial.node)
        if is_new:
            self._trials.lift_doubts(trial.node, now)
        self._evidence.known.set(trial.node, trial.main_fault, trial.further_links)
        if is_new:
            self._evidence.flows.count_afresh(trial.node, now)
            self._trials.reopen_links_beside(trial.node, now)
        has_made_suspects = is_new and fault["pattern"] != QUEUE and fault["rate"] > self._sought[LOUDER] / 2
        if has_made_suspects:
            self._trials.withdraw_suspects_beside(trial.node)
        self._screen.tables.suspected[trial.node], self._trials.changes = 0, self._trials.changes + 1
        is_settled = is_sure and is_precise and may_rest
        trial.move(Stage.followed if is_settled and not is_news else Stage.proved, now)
        if is_settled:
            self._screen.clear(trial.node, LOUDER)
            self._trials.count_afresh(trial, now)

    def follow(self, trial: Trial, now: float) -> None:
        evidence = self._evidence
        if turn_to_what_goes_on(trial, now):
            self._trials.count_afresh(trial, now)
        if self._is_out_of_sight(trial, now):
            evidence.places.forget(trial.node)  # these died on shut links, or may have been lost unseen
            for followed in trial.faults:
                followed.count, followed.clean = Count(), 0.0
        for followed in trial.faults:
            self._test(trial, followed, now)
        # A listed link stays until it has left the alert.
        trial.faults = [it for it in trial.faults if it.is_part or not (it.widens_alert and it.is_over(now))]
        first = trial.faults[0]
        if first.fault["rate"] > 1 / 2 and not trial.is_active(now):
            evidence.policers.forget_refusal(trial.node, trial.lost_at + 2 * ACTIVE_S, now)
        # A neighbour's new fault on their link would seem to be this one's return, and be hidden by it.
        trial.needs_proof |= first.spell.seconds > 2 * ACTIVE_S and not trial.is_active(now)
        self._explain_losses(trial, now)
        is_clean = first.count.odds < -CLEAR_ODDS
        if trial.stage is Stage.proved and (is_clean or now - trial.staged_at > 2 * ACTIVE_S):
            self._screen.clear(trial.node, LOUDER)
            self._screen.tables.suspected[trial.node] = 0
            trial.move(Stage.followed, now)
        longest_s = ACTIVE_S * self._sought[LOUDER] / min(self._sought[LOUDER], first.fault["rate"])
        if is_clean or now - max(trial.lost_at, trial.began_at) > longest_s or has_enough(evidence, trial, now):
            self._trials.count_afresh(trial, now)

    def count_while_resting(self, trial: Trial, now: float) -> None:
        """Keeps the clocks of the clean spells going while new losses wait to be weighed. No spell can end an alert
        until they have been."""
        due = [followed for followed in trial.faults if now - followed.spell.probed_at > RECENT_S]
        for followed in due if due and not self._is_out_of_sight(trial, now) else ():
            followed.tested_at = min(followed.tested_at, followed.spell.probed_at)
            followed.count.untested += self._count_probes(trial, followed, now)
            count_retest(self._evidence, followed, trial.is_corrupting, now)

    def _explain_losses(self, trial: Trial, now: float) -> None:
        """Lets those of its faults that go on explain what other switches seem to lose."""
        known, main = self._evidence.known, trial.main_fault
        faults = [main, *trial.further_links] if main is not None else []
        if trial.needs_proof or not trial.is_active(now):
            losing = [link.fault for link in trial.links.values() if now - link.recurred_at < SILENT_S]
            faults = sorted(losing, key=lambda fault: -fault["rate"])
        explained = bool(known.faults[trial.node]["rate"])
        if bool(faults) != explained or (faults and len(trial.faults) > 1):
            known.set(trial.node, faults[0] if faults else None, faults[1:])
            self._trials.changes += bool(faults) and not explained

    def _is_out_of_sight(self, trial: Trial, now: float) -> bool:
        """Whether no probe that is counted at the switch could show a fault of it."""
        evidence = self._evidence
        is_dark = trial.is_corrupting and not evidence.mirrors.is_heard(now, trial.node)
        return is_dark or evidence.has_no_copies(now) or evidence.is_drained(trial.node, NONE, now)

    def _test(self, trial: Trial, followed: Followed, now: float) -> None:
        """One step of a cumulative-sum test of whether the fault has ended."""
        evidence, count, sought = self._evidence, followed.count, self.sought_of(followed.fault)
        probed, before = self._count_probes(trial, followed, now) + count.untested, count.odds
        count.untested, followed.tested_at = 0.0, math.inf
        lost = self._count_losses(followed, probed, now)
        if followed.is_apart:
            count.odds += odds_of_loss(lost, probed, sought)
        else:
            count.odds = odds_of_loss(_weighed_losses(trial, followed), count.probed, sought)
        count_retest(evidence, followed, trial.is_corrupting, now)
        followed.clean = min(max(followed.clean + before - count.odds, 0), WIDE_MARGIN * CLEAR_ODDS)
        # Old losses may also count for a little more when they are weighed again.
        if count.odds > before and followed.clean < CLEAR_ODDS and now - followed.recurred_at < SILENT_S:
            self._note_loss(trial, followed, sought, now)
        is_dark = not evidence.mirrors.is_heard(now, trial.node)
        may_be_up = followed.fault["mode"] == EATEN or (followed.fault["slot"] == BY_ALL and is_dark)
        if evidence.may_eat_runs(trial.node, bool(may_be_up)) or may_go_on_unnamed(evidence, trial, followed, now):
            followed.note_going_on()

    def _count_probes(self, trial: Trial, followed: Followed, now: float) -> float:
        """Returns how many more have crossed the fault's place, and would have shown it."""
        evidence, count, spell, aim = self._evidence, followed.count, followed.spell, followed.aim
        looks_shut = evidence.only_looks_shut(followed.fault)
        lost_at = followed.listed_at if followed.is_apart else trial.lost_at
        if looks_shut or not evidence.can_loop[trial.node] or now - max(spell.probed_at, lost_at) > ACTIVE_S:
            followed.fault = changed(followed.fault, sort=followed.fault["sort"] & ~PINNED)  # routed probes must do
        crossed = count_telling(evidence, followed, looks_shut, now)
        if is_out_of_use(evidence, followed.fault, now):
            followed.unused_at = now
        is_idle = any(evidence.leads_to_idle_prober(port, now) for port in (aim.to_prober, *aim.maybe_to_probers))
        if is_idle or (followed.port != NONE and evidence.is_drained(trial.node, followed.port, now)):
            count.unseen, count.probed, count.odds, followed.clean = crossed, 0.0, 0.0, 0.0
            count.untested = 0.0
        if (more := crossed - count.unseen - count.probed) > 0:
            spell.note_probes(more, evidence.baselines.lapses.last_at(trial.node), now)
        count.probed += more
        return max(more, 0.0)

    def _count_losses(self, followed: Followed, probed: float, now: float) -> float:
        """Returns how many more probes or runs the log has that the fault may have lost, if it is kept apart."""
        evidence, fault = self._evidence, followed.fault
        rows, followed.next_row = evidence.log.since(followed.next_row), evidence.log.end
        if not followed.is_apart:
            return 0.0
        is_own = could_lose(evidence.places, fault, rows) & (rows["loss"]["flags"] & (SLOW_HOST | UNMARKED) == 0)
        if lost := float(rows["loss"]["probes" if fault["pattern"] == RANDOM else "runs"] @ is_own):
            followed.recurred_at = now
        followed.tally += lost, probed
        if followed.tally[0] >= COUNTED_LOSSES:
            followed.counted_rate, followed.tally = followed.tally[0] / max(followed.tally), np.zeros(2)
            followed.has_changed = not 1 / CHANGE < followed.counted_rate / fault["rate"] < CHANGE
            followed.widens_alert &= not followed.has_changed
        return lost

    def _note_loss(self, trial: Trial, followed: Followed, sought: float, now: float) -> None:
        """Notes losses that undo the odds that the fault has ended. Beyond background, they end its clean spell too."""
        if followed.is_apart:
            followed.spell.seconds = 0.0
            return
        least = min(sought, followed.fault["rate"] / 2)  # the quietest faults lose no more than is sought
        is_going_on = trial.lead is not None and trial.is_doubted and trial.lead["rate"] > least
        is_going_on = is_going_on and not (trial.is_explained or followed.has_one_stray)
        if followed is trial.faults[0]:
            trial.lost_at, trial.was_seen = now, trial.was_seen or (is_going_on and not followed.is_elsewhere)
        if is_going_on and (trial.is_masked or followed.is_elsewhere):
            followed.spell.note_masking()
        elif is_going_on:
            followed.spell.end(trial.began_at, now)


def _has_unlocated_loss(trial: Trial, sought: float, now: float) -> bool:
    """Whether its lead would be due a page, and neither its proved faults nor any other known cause explains that."""
    if trial.lead is None or trial.is_explained or trial.is_masked or trial.is_congested:
        return False
    is_elsewhere = trial.second_at == now or all(it.is_apart or it.count.share_of_lead < 1 / 2 for it in trial.faults)
    return bool(is_elsewhere and trial.is_doubted and trial.lead["rate"] > sought / 2)


def _may_be_new_policer(trial: Trial, second: np.void) -> bool:
    """Whether heavy loss of loopbacks alone, beside a bad chip, may be a policer's. The chip's own losses hide the
    shape by which a policer of IP-in-IP is known, and a second fault would stay in the alert for good."""
    chip, is_of_loopbacks = trial.bad_chip, second["sort"] & PINNED and second["rate"] > LOUD
    return bool(chip is not None and is_of_loopbacks and second["port"] == NONE and second["place"] != chip["place"])


def _weighed_losses(trial: Trial, followed: Followed) -> float:
    """The losses of the trial's best fit that may be at the fault's place: probes, or runs if it takes those."""
    if trial.lead is None:
        return 0.0
    is_of_probes = (followed.fault["pattern"], trial.lead["pattern"]) == (OUTAGE, RANDOM)
    return float(trial.lead["events"] * followed.count.share_of_lead / (RUN if is_of_probes else 1))
