"""Opens a trial for each suspect, puts its best lead to `proof.check`, and follows each proved fault to its end."""

import math
from collections import Counter
from collections.abc import Container, Iterator
from dataclasses import replace

import numpy as np
import structlog

from hopsight.base.records import Wait
from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.members import has_bundle
from hopsight.localizer.evidence.places import BY_ALL, BY_PORT, LEAVING, PROBES, RUNS, SIDE, WAY
from hopsight.localizer.evidence.policers import LOOPBACKS, REPLIES
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.dead_twin import weigh_as_dead, weigh_as_dead_alone
from hopsight.localizer.inference.elsewhere import is_narrow, rows_elsewhere
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.nearby import samples_near
from hopsight.localizer.inference.neighbours import could_lose, hidden_links
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.outages import weigh_as_outages
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.policed import takes_only_some_flows
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.several_links import loses_beside, one_link_of
from hopsight.localizer.inference.shadows.vouched import weigh_as_sighted
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.inference.work import MOST_WORK, PASS_WORK, PER_LOGGED, PER_WEIGHING, WORK_SHARE, allowance
from hopsight.localizer.inference.worse_leaf import weigh_as_worse_leaf
from hopsight.localizer.search.doubt import is_explained
from hopsight.localizer.search.in_turn import InTurn
from hopsight.localizer.search.leads import (
    aim_at,
    are_two_links,
    has_lone_losses,
    is_further_link,
    is_of_another_kind,
    is_of_slow_hosts,
    is_past_burst,
    keep_if_unmet,
    may_be_worse_for_large,
    needs_far_end,
    note_recurrence,
    put_by,
    second_fault,
)
from hopsight.localizer.search.retest import count_retest
from hopsight.localizer.search.screen import LOUDER, QUIETER, Screen
from hopsight.localizer.search.sighted import Sighted
from hopsight.localizer.search.stopping import (
    count_telling,
    has_counted_a_gap,
    has_enough,
    has_overrun_mirror,
    has_stopped,
    is_due_second_count,
    is_misled_by_a_gap,
    may_eat_replies,
    may_go_on_unnamed,
    odds_of_loss,
    probes_through,
    telling_probes,
)
from hopsight.localizer.search.trial import NO_BREAK, Aim, Stage, Trial, is_promising
from hopsight.localizer.search.turns import claim_of, has_paged, is_lapsing
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    CLEAR_ODDS,
    ENOUGH,
    FULL_RATE,
    LARGE_FLEET,
    LEAST_EVENTS,
    LOUD,
    PRECISE_ODDS,
    QUEUE_DROPS,
    QUIET_RATE,
    QUIET_S,
    QUIET_SHARE,
    RARE_COST,
    RECENT_S,
    RIVAL_ODDS,
    SEARCH_STEP,
    SILENT_S,
    SOUGHT,
    WATCH_RATE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import BOUNCE, DOWN, LOWER, NONE, UPPER, WAYS, ports_of, side_of, width

MORE_NEWS = 1.15  # a trial is weighed again once its losses have grown by this factor
MASKED_ODDS = RARE_COST + 1.5  # chosen: sound gear that fits just as well as a fault already wins by RARE_COST
BEHIND_S = 0.25  # derived: a localizer that keeps up makes its passes closer together than this, if in charge
URGENT_REST_S = 0.2  # derived: in a large fleet, between two weighings of a suspect; orders change no faster
PAGE_REST_S = 0.08  # chosen: the same for one that is likely to page, which are few; two follow-up rounds
SWITCHES_PER_WEAK = 300  # chosen: there, for each trial at a time of a weaker suspicion, as of one server's cable
MOST_IN_AREA = 6  # chosen: there, strong suspects of one pod and level that are tried at once
BURST_EXCESS = 12  # measured: the screen's odds beyond its bar; a boost that meets an outage gives 16 to 26
WORSE_FOR_LARGE = 3  # chosen: times the loss of small probes; bit errors take 5 to 25 times as many
NEAR_PROOF = 8  # derived: the promised loss is not proved by fewer losses, so until then a lead is weighed less often
IDLE_REST_S = 0.8  # chosen: there, between two weighings of a lead that lacks losses and has had few more
EVERYDAY_PROBES = 20_000  # derived: the promised loss takes 20 of them

log = structlog.get_logger()


def _areas(evidence: Evidence) -> list[int]:
    """For each node, the layer below it, or at a ToR that above. So a pod is one area."""
    below, above = (evidence.places.of_layer[:, side, 0] for side in (LOWER, UPPER))
    return ((np.where(below == NONE, above, below) - evidence.places.first[-1]) // 4).tolist()


class Trials(dict[int, Trial]):
    def __init__(self, evidence: Evidence, screen: Screen) -> None:
        self._evidence, self._screen, self._site = evidence, screen, evidence.site
        self._cleared_at = np.full((self._site.nodes, len(SOUGHT)), -np.inf)
        self.doubted_at = np.full(self._site.nodes, -np.inf)  # when it last had losses that may be its own
        self._had_queue: set[int] = set()  # everyday congestion makes weak suspects of these again and again
        self._blocked = 0  # links
        self._forgotten: set[int] = set()  # the ports of blocked links, once the screen has been told of them
        self._was_late = self._is_short = False  # of work: in this pass so far, and in the one before
        self._work_left, self._passed_at = PASS_WORK, -math.inf
        self._behind_at = -math.inf
        self.area_of, self.is_crowded = _areas(evidence), self._site.scope.fleet_nodes > LARGE_FLEET
        self._layer_of = list(zip(self.area_of, self._site.graph.level.tolist(), strict=True))
        self.in_turn = InTurn()
        self.sighted = Sighted(evidence)
        self.changes = 0  # of what is known
        self.opens_weak = True  # a large fleet's standbys leave those suspects, and quiet ones, to the owner
        self.in_maintenance: Container[str] = ()
        self.may_try = self._site.scope.owned.copy()  # and the nodes of other cells, while those are not heard from
        self.referred: dict[int, Aim] = {}  # other cells' switches that are to name a link

    def advance(self, now: float, is_review: bool) -> None:
        """Once a pass has run out of work, the next begins with those that have the best claim."""
        self._behind_at = now if BEHIND_S < now - self._passed_at < math.inf else self._behind_at
        self._work_left, self._passed_at = min(self._work_left + WORK_SHARE * (now - self._passed_at), PASS_WORK), now
        if self.sighted.review(now):
            self._follow_sightings(now)
        is_crowded, by_news = self.is_crowded, self._evidence.news
        order = sorted(self.values(), key=lambda trial: -by_news[trial.node])
        if self._was_late:
            blamed = {trial.rival for trial in order if trial.is_promising and trial.wait is Wait.rival}
            order.sort(key=lambda trial: -claim_of(trial, by_news[trial.node], trial.node in blamed, now))
            order.sort(key=lambda trial: is_crowded or not is_lapsing(trial, by_news[trial.node], now))
            order.sort(key=lambda trial: is_crowded and not trial.may_page and now - trial.weighed_at < ACTIVE_S)
        self._is_short, self._was_late = self._was_late, False
        is_short_of_cpu = self.is_overloaded(now) or self.is_starved(now)
        for _, trial in self.in_turn(order, now):
            if self.get(trial.node) is not trial:
                continue
            if trial.stage is Stage.quiet and not trial.is_promising and self.is_overloaded(now):
                self.end(trial.node)
                continue
            if trial.first_row < self._evidence.log.first:
                self.count_afresh(trial, now)
            news, is_due = self._evidence.news[trial.node], is_review or trial.stage in (Stage.suspect, Stage.proved)
            is_urgent = trial.stage in (Stage.suspect, Stage.proved) and not (is_crowded and trial.is_everyday)
            # Its losses were all given to others.
            is_bystander = trial.weighed > LEAST_EVENTS and not trial.is_promising
            rest_s = (RECENT_S if is_bystander else URGENT_REST_S) if is_urgent else 1 + trial.is_congested / 2
            rest_s = PAGE_REST_S if trial.may_page and trial.is_promising else rest_s
            if news < min(NEAR_PROOF, 2 * trial.weighed) and trial.is_promising:
                rest_s = max(rest_s, IDLE_REST_S)
            if is_short_of_cpu and news < ENOUGH and has_paged(trial):
                rest_s = ACTIVE_S / 2
            if is_crowded and news > trial.weighed and now - trial.weighed_at < rest_s:
                continue  # nor is it cleared, by probes whose losses have not been weighed
            again_s = IDLE_REST_S if is_crowded and trial.wait in (Wait.losses, Wait.severity) else RECENT_S / 2
            again_s = 1 if is_crowded and not trial.is_promising else again_s
            is_waiting = news and is_urgent and now - trial.weighed_at > again_s
            if is_due and (
                news > MORE_NEWS * trial.weighed or is_waiting or (news > trial.weighed and now - trial.weighed_at > 1)
            ):
                if self._work_left <= 0:
                    self._was_late = True
                    continue
                self._weigh(trial, now, work := allowance())
                trial.cost_s = MOST_WORK - float(work[0])
                self._work_left -= trial.cost_s
            if is_due:
                self._follow(trial, now) if trial.fault is not None else self._clear(trial, now)
        if self._blocked < (blocked := len(self._evidence.links.having(State.blocked, State.shut, State.dead))):
            self._drop_bystanders(NONE)
        self._blocked = blocked
        if is_review and self._screen.are_probes_scarce:
            self._forget_blocked_links()
            if (self._evidence.policers.met_at[[LOOPBACKS, REPLIES]] == now).any():
                self._drop_bystanders(NONE)
        self._open_new(now)

    def _follow_sightings(self, now: float) -> None:
        for node in {*self, *self.sighted}:
            if (aim := self.sighted.aim_of(node)) and not (node in self and self[node].was_critical):
                self._suspect(node, aim, now)
            if trial := self.get(node):
                trial.note_sighting(aim, now)

    def _forget_blocked_links(self) -> None:
        """A leaf that is switched off takes loopbacks at a hundred neighbours, in the second before it is known."""
        graph, evidence = self._site.graph, self._evidence
        ports = {*evidence.links.having(State.blocked, State.shut).tolist()}
        ports.update(*(ports_of(graph, node) for node in evidence.unreachable))
        new, self._forgotten = [*ports - self._forgotten], ports
        ends = np.unique([graph.owner[new], graph.peer[new]])
        self._screen.forget_loopbacks(ends[ends < len(self._site.fabric)])

    def is_overloaded(self, now: float) -> bool:
        """Whether a large fleet's localizer has lately fallen behind. It then seeks only loss that is due a page."""
        return self.is_crowded and now - self._behind_at < ACTIVE_S

    def is_starved(self, now: float) -> bool:
        """Then each marked probe takes the place of many of the baseline's, by which new faults are noticed."""
        return self.is_crowded and self._evidence.baselines.is_shed(now)

    def leisure_rate(self, now: float) -> float:
        """The marked probes for each need that is in no hurry. In a large fleet background would take them all."""
        for_fleet = QUIET_RATE / SEARCH_STEP ** (self.is_crowded + self.is_starved(now))
        if self._site.scope.share == 1:
            return for_fleet
        # A cell whose quiet suspects do lose probes may have more than its share.
        losing = sum(t.stage is Stage.quiet and t.is_promising and not t.is_congested for t in self.values())
        return max(min(for_fleet * self._site.scope.share + FULL_RATE * losing, for_fleet), 2 * WATCH_RATE)

    def tally_of(self, trial: Trial) -> np.ndarray:
        """With the count that is under way, which may last a minute. Readers take differences, so it never falls."""
        if trial.fault is not None and trial.node in self:
            lead, probed = trial.lead, probed_by(self._evidence.places, trial.fault)
            count = (0, probed) if lead is None else (lead["rate"] * lead["probed"], max(lead["probed"], probed))
            trial.tally = np.maximum(trial.tally, trial.tally_before + count)
        return trial.tally

    def count_afresh(self, trial: Trial, now: float) -> None:
        evidence, node, trial.tally_before = self._evidence, trial.node, self.tally_of(trial)
        trial.began_at, trial.first_row, trial.weighed, trial.lead, trial.odds = now, evidence.log.end, 0, None, 0
        trial.probed, trial.routed, trial.share_at_fault = (0.0, trial.probed[1]), (0.0, 0.0), 1.0
        trial.was_dark = False
        self[node], evidence.places.is_tried[node], evidence.news[node] = trial, True, 0
        for link in trial.links.values():
            link.count(evidence, self.sought_of(link.fault), now)
            link.probed = 0.0
        evidence.places.forget(node)
        evidence.history.counted_since[node] = now

    def end(self, node: int) -> None:
        if self.pop(node).fault is not None:
            self._evidence.known.set(node, None)
        self._evidence.places.is_tried[node], self._screen.tables.suspected[node] = False, 0

    def end_failed(self, now: float) -> int | None:
        """After an exception: ends the trial that raised it, if one did, and returns its node."""
        if (node := self.in_turn.rest_failed(now)) is not None:
            self.doubted_at[node] = now
            if node in self:
                self.end(node)
        return node

    def note_foreign(self, node: int, fault: np.void | None, now: float) -> None:
        """Another cell has proved that fault in one of its switches, or no longer sees it."""
        before = self._evidence.known.faults["rate"][node]
        if fault is not None and fault["rate"] > WIDE_MARGIN * (SOUGHT[LOUDER] + before):
            self._drop_bystanders(node)
        self._evidence.known.set(node, fault)
        if fault is not None and not before:
            self._lift_doubts(node, now)
            self._reopen_links_beside(node, now)
        self.changes += fault is not None

    def take_referral(self, node: int, aim: Aim, now: float) -> None:
        """From the cell at the other end of that link."""
        if not self._evidence.known.faults["rate"][node]:
            self._suspect(node, aim, now)

    # Opening

    def _own_suspects(self, tier: int, since: float) -> Iterator[tuple[int, int, int]]:
        """Another cell's switch is tried there. Here what it seems to lose is taken for noise on its paths."""
        for node, way, cell in self._screen.suspects(tier, since):
            if self.may_try[node]:
                yield node, way, cell
            else:
                self._screen.clear(node, tier)

    def _open_new(self, now: float) -> None:
        graph, rates, dead = self._site.graph, self._site.rates, self._evidence.links.having(State.dead)
        explained = self._evidence.known.faults["rate"] > 0
        for port in dead[~explained[graph.owner[dead]] & ~explained[graph.peer[dead]]].tolist():
            for end in (port, int(graph.far_port[port])):
                self._suspect(int(graph.owner[end]), Aim(DOWN, PINNED), now)
        for node in np.flatnonzero(self._evidence.is_missed & ~explained).tolist():
            self._suspect(node, Aim(DOWN, 0), now)
        for trial in [trial for trial in self.values() if needs_far_end(self._evidence, trial)]:
            if (far_port := int(graph.far_port[trial.aim.port])) != NONE and not explained[graph.owner[far_port]]:
                way = BOUNCE if side_of(graph, far_port) == UPPER else DOWN
                self._suspect(int(graph.owner[far_port]), Aim(way, trial.aim.cell | PINNED, far_port), now)
        unsure = [trial for trial in self.values() if trial.stage is Stage.suspect and not trial.is_promising]
        unsure = [trial for trial in unsure if trial.is_strong or not self.is_crowded]  # the weak have their own places
        fresh, most = Counter(self._layer_of[trial.node] for trial in unsure), 1 + rates.marked / FULL_RATE
        is_starved = self.is_starved(now)
        most_weak = max(np.count_nonzero(self._site.scope.owned) / SWITCHES_PER_WEAK, 2) * self.opens_weak
        weak = sum(t.stage is Stage.suspect and not (t.may_page or t.is_congested) for t in self.values())
        for node, way, cell in self._own_suspects(LOUDER, now - 1):
            is_quiet = node in self and self[node].stage is Stage.quiet and self[node].is_promising and not is_starved
            if is_quiet and self._screen.tables.suspicions[node, LOUDER]["excess"] < 2 * CLEAR_ODDS:
                continue  # quiet loss alone often gets that far, and would never be proved if its count began again
            if self.is_crowded and not self._screen.is_strong(node):  # if it waits, boosts may yet make it strong
                places = most_weak / (SEARCH_STEP - 1 if node in self._had_queue else 1)
                weak += weak < places and self._suspect(node, Aim(way, cell), now)
                continue
            # One cause can make suspects of a whole pod, and its ToRs must keep no other switch waiting.
            beside = fresh[self._layer_of[node]] if self.is_crowded else math.inf
            is_loud = self._screen.tables.suspicions[node, LOUDER]["loss"] > LOUD  # so it needs few probes
            is_loud |= rates.marked < WATCH_RATE and self._screen.is_strong(node)  # so few probes show no other loss
            if not beside or fresh.total() < max(
                most * (SEARCH_STEP if beside < MOST_IN_AREA else 1), 2 * SEARCH_STEP * is_loud
            ):
                fresh[self._layer_of[node]] += self._suspect(node, Aim(way, cell), now)
        room = int(min(self.leisure_rate(now), rates.marked / 2) / WATCH_RATE) - sum(
            t.stage is Stage.quiet for t in self.values()
        )
        room *= self.opens_weak and not self.is_overloaded(now)
        for node, way, cell in self._own_suspects(QUIETER, now - ACTIVE_S) if room > 0 else ():
            if room > 0 and node not in self and now - self._cleared_at[node, QUIETER] > ACTIVE_S:
                self.count_afresh(Trial(node, Stage.quiet, Aim(way, cell), now), now)
                room -= 1

    def _suspect(self, node: int, aim: Aim, now: float) -> bool:
        """Whether that is news. A long count would hide a loss that has just begun, so it is counted afresh."""
        if not self.may_try[node]:
            self.referred |= {node: aim} if aim.port != NONE else {}
            return False
        trial = self.get(node) or Trial(node, Stage.suspect, aim, now)
        if node in self and trial.stage in (Stage.suspect, Stage.proved):
            return False
        is_long = node not in self or now - trial.began_at > 1 or trial.fault is not None
        trial.move(Stage.suspect if trial.fault is None else Stage.proved, now)
        if is_long or not trial.is_promising:  # one that lingers is counted afresh several times a second
            trial.aim = aim
        if is_long:
            trial.promising_since = math.inf
            self.count_afresh(trial, now)
        trial.is_strong = self.is_crowded and (aim.port != NONE or self._screen.is_strong(node))
        self._note_suspected(trial, 2 * SOUGHT[LOUDER])
        return True

    def _note_suspected(self, trial: Trial, rate: float) -> None:
        """The screen puts so much loss on it, and less on the others of its paths. In a large fleet a few leaves that
        are merely beside a fault would so hide every other fault in their pod."""
        is_bystander = self.is_crowded and trial.node < self._site.fabric.first_tor and not trial.is_doubted
        self._screen.tables.suspected[trial.node] = min(rate, SOUGHT[LOUDER] / WIDE_MARGIN) if is_bystander else rate

    # Weighing

    def _weigh(self, trial: Trial, now: float, work: np.ndarray) -> None:
        evidence, node = self._evidence, trial.node
        trial.weighed, trial.weighed_at, trial.wait = evidence.news[node], now, Wait.losses
        work -= PER_WEIGHING + PER_LOGGED * len(logged := evidence.log.since(trial.first_row))
        if trial.worked_on is not None and not self._leads_to_work(trial.worked_on):
            trial.worked_on = None
        for rows in samples_near(evidence.known, node, logged, evidence.policers.dropping_at[LOOPBACKS]):
            if trial.worked_on is not None:  # or they would keep its own fault's alert open
                rows = take(rows, np.flatnonzero(~could_lose(evidence.places, trial.worked_on, rows)))
            if trial.aside is not None:
                rows = rows_elsewhere(evidence.places, trial.aside, rows)
            for link in trial.links.values():
                if not link.has_changed and node not in evidence.lifeless:
                    rows = rows_elsewhere(evidence.places, link.fault, rows)
            weighing = weigh_as_dead(evidence, node, rows, work) or weigh_as_worse_leaf(evidence, node, rows, work)
            if trial.fault is None:
                weighing = weighing or weigh_as_dead_alone(evidence, node, rows, work, now)
            weighing = weighing or self._fault_or_congestion(trial, rows, work)
            if weighing:
                weighing = weigh_as_outages(evidence, weighing, rows, work, now) or weighing
            if not weighing or weighing.margin <= -RIVAL_ODDS * (node in self.sighted):
                break
        if node in self.sighted:
            weighing = weigh_as_sighted(evidence, node, self.sighted[node], weighing, rows, work) or weighing
        if weighing and self._shows_policer(weighing):
            evidence.policers.note_policing(weighing.rival)
        if weighing and trial.fault is None and (is_past_burst(weighing, now) or trial.has_fallen(weighing.fault)):
            self._aim_afresh(trial, now)
            return
        is_loud = weighing and weighing.supposed_rate > LOUD and weighing.fault["events"] > ENOUGH / 2
        if is_loud or (weighing and evidence.policers.are_any_known and is_promising(weighing.fault)):
            evidence.policers.note_overrun(node, now)
        may_be_links = False
        if weighing and weighing.margin > 0 and node not in evidence.lifeless:
            port = NONE if trial.fault is None else int(trial.fault["port"])
            if weighing.fault["slot"] == BY_ALL and weighing.fault["events"] > ENOUGH / 2:
                trial.spread_at = now
            if trial.fault is not None and port != NONE and now - trial.placed_at < SILENT_S:
                trial.had_company |= loses_beside(evidence.known, rows, trial.fault)
            weighing, may_be_links = one_link_of(
                evidence.known, weighing, rows, work, port, trial.has_stood(now), trial.links
            )
        trial.lead = weighing.fault if weighing else None
        if weighing and trial.fault is not None:
            trial.is_masked = self._is_masked(trial, weighing, now)
            note_recurrence(self._evidence, trial, trial.fault, weighing, self.sought_of(trial.fault))
            trial.mend_spell()
            if weighing.is_queueing and has_lone_losses(
                self._evidence, trial.fault, trial.clean_s, now, trial.worked_on
            ):
                trial.clean_s = trial.clean = 0.0
        if not weighing or not trial.is_promising:
            trial.promising_since = math.inf
            return
        if (lost_at := weighing.rows["at"][weighing.shares > 0.5].max(initial=-math.inf)) > trial.lost_at:
            trial.lost_at, trial.crossed_by_then = lost_at, probes_through(self._evidence, node)
        trial.promising_since, trial.rival = min(trial.promising_since, now), weighing.rival
        lead, harmless = weighing.fault, QUIET_SHARE * self._site.promise.loss
        trial.outage_at = (
            trial.lost_at if lead["pattern"] == OUTAGE and lead["rate"] > SOUGHT[LOUDER] / 2 else -math.inf
        )
        is_harmless = lead["pattern"] == RANDOM and odds_against(lead["rate"], harmless, lead["events"]) < CLEAR_ODDS
        trial.is_explained = trial.is_doubted and is_explained(evidence.known, weighing)
        if trial.is_doubted and not (is_harmless or trial.is_explained) and now - trial.lost_at < ACTIVE_S:
            self.doubted_at[node] = now
        if trial.stage is not Stage.followed:
            trial.aim = self._aim(weighing)
        if trial.stage is Stage.lingering or (trial.stage is Stage.quiet and weighing.fault["rate"] > SOUGHT[LOUDER]):
            trial.move(Stage.suspect, now)
        self._note_suspected(trial, weighing.fault["rate"] * (trial.fault is None and trial.stage is not Stage.quiet))
        second = second_fault(self._evidence, trial, weighing.fault, rows, work)
        is_by_size = may_be_worse_for_large(self._evidence, weighing)
        match check(evidence, weighing, now):
            case Wait() as wait:
                trial.wait = wait
            case Proof() if may_be_links:
                trial.wait = Wait.link
            case Proof() as proof if self._is_left_to_far_end(trial, proof.fault, now):
                trial.wait = Wait.far_end
                if self._leads_to_work(proof.fault):
                    trial.worked_on = proof.fault
            case Proof() as proof:
                self._accept(trial, proof, self._aim(weighing), now, may_rest=not second and not is_by_size)
        if is_by_size and trial.stage is Stage.proved:
            trial.aim = replace(trial.aim, cell=trial.aim.cell | LARGE)
        if (
            second
            and trial.fault is not None
            and is_narrow(trial.fault)
            and not NONE != second.fault["port"] == trial.fault["port"]
        ):
            self._pursue(trial, second, now)

    def _shows_policer(self, weighing: Weighing) -> bool:
        """One takes loopbacks whichever port they are to leave by. Beside other limits, one that is supposed for a
        bad link would leave too few probes to prove that link."""
        fault = weighing.fault
        is_one_link = fault["slot"] == BY_PORT + LEAVING and fault["precise"] > PRECISE_ODDS
        is_likeliest = weighing.is_policer and weighing.margin < 0 and fault["events"] > ENOUGH / 2
        is_likeliest = is_likeliest and not takes_only_some_flows(self._evidence, weighing)
        return bool(is_likeliest and not (is_one_link and self._evidence.policers.are_any_known))

    def _leads_to_work(self, fault: np.void) -> bool:
        graph = self._site.graph
        return is_on_link.py_func(graph, fault) and self._site.name_of(graph.peer[fault["port"]]) in self.in_maintenance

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
        if peer in self and self[peer].wait is Wait.far_end and second["rate"] > 1 / 2:
            return False  # a dead link can be named from this end only
        trial.left_at = trial.left_at if now - trial.left_at < QUIET_S else now
        return now - trial.left_at < ACTIVE_S

    def _aim(self, weighing: Weighing) -> Aim:
        """In a large fleet a trial keeps to large probes while it loses far more of those. Bit errors take a few small
        ones too, and a trial that turned to those would be cleared, and seldom be opened again."""
        if not self.is_crowded:
            return aim_at(weighing)
        hops = weighing.rows["path"][np.arange(len(weighing.rows)), weighing.hops]
        counts = self._evidence.places.own(int(weighing.fault["node"]))[WAY : WAY + WAYS, :, PROBES]
        on_ways = counts[np.unique(hops["way"][weighing.shares > 0.5])]
        small, large = on_ways[:, ::2].sum(), on_ways[:, LARGE::2].sum()
        of_large = weighing.shares * (hops["cell"] & LARGE)
        lost_large, lost_small = of_large.sum(), (weighing.shares - of_large).sum()
        is_mostly_looped = of_large @ (hops["cell"] & PINNED > 0) > weighing.shares.sum() / 2
        may_be_thinned = is_mostly_looped and weighing.fault["rate"] < SOUGHT[LOUDER]  # by the small probes so far
        if lost_large > 0.5 and (may_be_thinned or lost_large * small > WORSE_FOR_LARGE * lost_small * large):
            weighing = weighing._replace(shares=of_large)
        return aim_at(weighing)

    def _aim_afresh(self, trial: Trial, now: float) -> None:
        found, trial.promising_since = self._screen.tables.suspicions[trial.node, LOUDER], math.inf
        trial.aim = Aim(int(found["way"]), int(found["cell"])) if found["at"] > now - SILENT_S / 2 else trial.aim
        self.count_afresh(trial, now)

    def _fault_or_congestion(self, trial: Trial, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
        known, node = self._evidence.known, trial.node
        weighing = best_weighing(known, node, rows, work=work) if len(rows) else None
        if weighing and weighing.margin < 0 and trial.fault is not None and self._evidence.mirrors.is_flickering[node]:
            # What a proved fault takes in its mirror's gaps seems eaten, which fits best and can never be proved.
            proved = weigh(known, trial.fault, rows, work)
            weighing = proved if proved and proved.margin > 0 else weighing
        if not weighing or weighing.margin >= 0 or work[0] <= 0 or (self._is_short and not weighing.is_queueing):
            return weighing
        if (trial.fault is not None and trial.fault["pattern"] != QUEUE) or not (rows["loss"]["together"] > 1).any():
            return weighing
        queue = best_weighing(
            known, node, rows, True, weighing.fault["rate"] * (weighing.fault["events"] > LEAST_EVENTS), work
        )
        is_heavy = queue and queue.fault["rate"] * (1 - 2 / queue.fault["events"]) > self._site.alerting.congestion / 2
        return queue if queue and is_heavy and queue.fault["events"] > weighing.fault["events"] else weighing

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
        rival = self.get(weighing.rival) if weighing.rival != weighing.fault["node"] else None
        is_policed = weighing.is_policer and math.isfinite(self._evidence.policers.limits[LOOPBACKS, weighing.rival])
        is_faulty = bool(rival and rival.fault is not None)
        if self.is_crowded and is_faulty and trial.fault is not None and weighing.fault["mode"] != trial.fault["mode"]:
            return weighing.margin < RIVAL_ODDS  # its own fault left other copies, so these would need a proof
        return weighing.margin < -MASKED_ODDS and (is_policed or is_faulty)

    def _pursue(self, trial: Trial, second: Weighing, now: float) -> None:
        """Once it pages the trial follows it, and the first fault is set aside until it ends."""
        trial.lead, trial.aim, trial.rival, trial.second_at = second.fault, self._aim(second), second.rival, now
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
            self._drop_bystanders(trial.node)
        if is_new:
            self._lift_doubts(trial.node, now)
        self._evidence.known.set(trial.node, trial.main_fault, trial.further_links)
        if is_new:
            self._evidence.flows.count_afresh(trial.node, now)
            self._reopen_links_beside(trial.node, now)
        has_made_suspects = is_new and fault["pattern"] != QUEUE and fault["rate"] > SOUGHT[LOUDER] / 2
        if has_made_suspects and self._screen.are_probes_scarce:
            self._withdraw_suspects_beside(trial.node)
        self._screen.tables.suspected[trial.node], self.changes = 0, self.changes + 1
        is_settled = is_sure and is_precise and may_rest
        trial.move(Stage.followed if is_settled and not is_news else Stage.proved, now)
        if is_settled:
            self._screen.clear(trial.node, LOUDER)
            self.count_afresh(trial, now)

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
        self.count_afresh(trial, now)

    # Ending

    def _lift_doubts(self, node: int, now: float) -> None:
        """Its fault may explain what its neighbours seemed to lose. If not, they are doubted again at once."""
        for peer in self._site.graph.peer[ports_of(self._site.graph, node)].tolist():
            if peer < self._site.nodes:
                self.doubted_at[peer] = min(self.doubted_at[peer], now - ACTIVE_S + RECENT_S)
            if peer in self:
                self[peer].weighed = 0
                self[peer].resume_spell(node, now)

    def _reopen_links_beside(self, node: int, now: float) -> None:
        """Its fault may have hidden half of a neighbour's, which was then put on that one's other link."""
        graph = self._site.graph
        for peer in graph.peer[ports_of(graph, node)].tolist():
            if not (trial := self.get(peer)) or trial.fault is None or not trial.is_active(now):
                continue
            if node in graph.peer[hidden_links(self._evidence, trial.fault, now)]:
                trial.move(Stage.proved, now)

    def _withdraw_suspects_beside(self, node: int) -> None:
        """Until its fault was proved, its losses counted against its pod's leaves, and the ToRs on its loopbacks.
        Their trials would take the scarce probes of new faults. One that is faulty too is soon suspected again."""
        area = np.flatnonzero(np.equal(self.area_of[: len(self._site.fabric)], self.area_of[node]))
        losing = [other for other, trial in self.items() if trial.is_promising or trial.fault is not None]
        self._screen.forget_loopbacks(np.setdiff1d(area, losing))

    def _drop_bystanders(self, node: int) -> None:
        for other in self._screen.forget_loud(node).tolist():
            self._cleared_at[other] = -math.inf
            if other in self and self[other].stage in (Stage.lingering, Stage.quiet) and not self[other].is_promising:
                self.end(other)

    def _clear(self, trial: Trial, now: float) -> None:
        """A sequential test of the sought loss against background."""
        node, tier, seconds = trial.node, QUIETER if trial.stage is Stage.quiet else LOUDER, now - trial.began_at
        if trial.stage is Stage.suspect and not trial.is_promising:
            self._follow_screen(trial, now)
        elif self.is_crowded and trial.is_congested:  # a fault may begin beside its full queue
            trial.is_strong |= self._screen.is_strong(node)
        if self._is_withdrawn(trial):
            self.end(node)
            return
        is_misled = self.is_crowded and is_misled_by_a_gap(self._evidence, trial, now)
        if is_misled or has_overrun_mirror(self._evidence, trial, now) or has_counted_a_gap(self._evidence, trial):
            lead = trial.lead
            self.count_afresh(trial, now)
            trial.lead = lead
            return
        is_top = trial.aim.way == BOUNCE and node < self._site.fabric.first_tor
        counts = self._evidence.places.own(node)[SIDE + UPPER if is_top else WAY + trial.aim.way]
        if not trial.aim.cell & PINNED and has_bundle(self._site, node):  # pinned ones may all miss a bad member
            counts = counts * (np.arange(len(counts)) & PINNED == 0)[:, None]
        cells = counts[trial.aim.cell // 4 * 4 :][:4][trial.aim.cell & LARGE :: 1 + (trial.aim.cell & LARGE)]
        by_runs = trial.lead is not None and trial.lead["events"] > 0.5 and trial.lead["pattern"] != RANDOM
        bar = CLEAR_ODDS * (1 + (trial.is_strong and tier == LOUDER))  # once cleared, its loss is taken for noise
        odds = odds_of_loss(trial, cells[:, (unit := RUNS if by_runs else PROBES)].sum(), SOUGHT[tier])
        if tier == LOUDER and not (trial.is_doubted or node in self.sighted.likely):
            odds += self.sighted.window.odds_of_loss(node, trial.aim.way, trial.aim.cell, unit, trial.began_at)
        is_clear = odds < -bar and not trial.is_sighted
        # However many runs are sent, it takes time to show that outages have stopped: there may be only a few a second.
        is_clear &= tier == QUIETER or now - trial.outage_at > SILENT_S / 2
        is_clear &= tier == QUIETER or not self._loses_unmarked_bursts(trial, now)
        is_stale = seconds > (2 * QUIET_S if tier else ACTIVE_S * (1 + 2 * (trial.is_promising or trial.is_sighted)))
        if self._screen.are_probes_scarce and has_stopped(self._evidence, trial):
            self.count_afresh(trial, now)
            return
        is_again = now - self._cleared_at[node, tier] < 2 * ACTIVE_S and tier == LOUDER
        may_lack_probes = trial.is_strong if self.is_crowded else self._screen.are_probes_scarce
        if trial.stage is Stage.lingering and now - trial.staged_at > ACTIVE_S:
            self._cleared_at[node, tier] = -math.inf
            self.end(node)
        elif is_clear and tier == LOUDER and is_due_second_count(trial):
            trial.was_recounted, trial.outage_at = True, now if trial.outage_at > -math.inf else -math.inf
            self._aim_afresh(trial, now)
        elif is_clear and tier == LOUDER and may_eat_replies(self._evidence, trial):
            trial.aim, trial.aimed_until = Aim(BOUNCE, trial.aim.cell | PINNED), now + ACTIVE_S / 2
            self.count_afresh(trial, now)
        elif self._is_everyday_congestion(trial):
            self._screen.clear(node, tier)
            self._cleared_at[node, QUIETER] = now + QUIET_S
            self._had_queue.add(node)
            self.end(node)
        elif is_stale and may_lack_probes and tier == LOUDER and not (odds < -CLEAR_ODDS or trial.is_promising):
            self.end(node)  # it has had too few probes to be cleared, so the screen keeps its odds
        elif is_clear or (is_stale and not trial.is_doubted):
            self._screen.clear(node, tier)
            self._cleared_at[node, tier], self._screen.tables.suspected[node] = now, 0
            if is_clear and not trial.is_promising and self._was_doubted_for_known_fault(trial):
                self.doubted_at[node] = -math.inf
            if is_clear and tier == LOUDER and trial.is_promising and not by_runs:
                trial.move(Stage.quiet, now)
            elif is_again:
                trial.move(Stage.lingering, now)
                self.count_afresh(trial, now)
            else:
                self.end(node)
        elif is_stale or (has_enough(self._evidence, trial, now) and not self._lacks_only_time(trial, now)):
            lead = trial.lead
            self.count_afresh(trial, now)
            trial.lead = lead if not is_stale else None

    def _lacks_only_time(self, trial: Trial, now: float) -> bool:
        """Its many losses have not yet lasted as long as a proof asks. The latest are weighed late, and outages leave
        gaps, so a count that begins again every two seconds may never get that far."""
        return trial.wait is Wait.losses and not trial.is_congested and now - trial.began_at < ACTIVE_S

    def _loses_unmarked_bursts(self, trial: Trial, now: float) -> bool:
        """As outages take them. A late prober's marked probes can miss all of those for a second or two."""
        found = self._screen.tables.suspicions[trial.node, LOUDER]
        is_recent = now - found["at"] < SILENT_S and now - trial.staged_at < ACTIVE_S
        return bool(trial.is_strong and not trial.is_congested and is_recent and found["excess"] > BURST_EXCESS)

    def _was_doubted_for_known_fault(self, trial: Trial) -> bool:
        """In its present count, by losses that a faulty neighbour could have had. By chance those are now and then
        more than that neighbour's rate would give."""
        is_known = trial.rival != NONE and self._evidence.known.faults["rate"][trial.rival] > 0
        return bool(is_known and self.doubted_at[trial.node] >= trial.began_at)

    def _follow_screen(self, trial: Trial, now: float) -> None:
        """Behind a policer a trial takes seconds. In those the baseline may clear it, or show a loss that it is not
        aimed at, and which the screen would take for noise once the trial had ended."""
        likeliest = self._screen.likeliest(trial.node)
        trial.is_screened = likeliest is not None
        trial.was_screened |= trial.is_screened
        if self.is_crowded and trial.aim.port == NONE:  # or else a link's other end has asked for it
            trial.is_strong = trial.is_screened and self._screen.is_strong(trial.node)
        if likeliest and trial.aim.port == NONE and now > max(trial.aimed_until, trial.began_at + 1):
            trial.aim = Aim(*likeliest)

    def _is_withdrawn(self, trial: Trial) -> bool:
        """A link that is shut makes suspects of a dozen switches, until it is known. Where probes are scarce they
        would keep others waiting for seconds. None is cleared by this, so the screen may suspect it again at once."""
        is_idle = trial.stage is Stage.suspect and not trial.is_promising and not trial.is_screened
        is_idle &= trial.aim.port == NONE and not trial.is_sighted and not self._evidence.is_missed[trial.node]
        if not self.is_crowded:  # behind a policer, the losses that it has counted would take seconds to find again
            has_lost = trial.lead is not None and trial.lead["events"] > 0.5 and trial.lead["pattern"] == RANDOM
            is_idle &= self._screen.are_probes_scarce and not has_lost
        return is_idle and trial.was_screened and self._screen.has_withdrawn(trial.node)

    def _is_everyday_congestion(self, trial: Trial) -> bool:
        """A large fleet has a hundred racks whose full queues are due no alert, and they would take all its marked
        probes. After so many, a fault beside the queue would have become the trial's lead."""
        if not (self.is_crowded and trial.is_congested and trial.lead is not None):
            return False
        enough = EVERYDAY_PROBES * (SEARCH_STEP if trial.is_strong else 1)
        return bool(
            probes_through(self._evidence, trial.node) > enough and trial.lead["rate"] < self._site.alerting.congestion
        )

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

    def _follow(self, trial: Trial, now: float) -> None:
        """A cumulative-sum test of whether its fault has ended."""
        if trial.aside is not None and trial.clean_s > ACTIVE_S and trial.clean > 2 * CLEAR_ODDS:
            trial.fault, trial.fault_aim, trial.aim = trial.aside, trial.aside_aim, trial.aside_aim or trial.aim
            trial.aside, trial.clean, trial.clean_s = None, 0.0, min(trial.clean_s, QUIET_S / 2)
            trial.takes_small = False
            self.count_afresh(trial, now)
        if trial.unmet is not None and trial.has_ended(now):
            trial.turn_to_unmet()
            self.count_afresh(trial, now)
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
            # In a large fleet nearly every spell has gaps, and so no time to spare for a second start.
            is_going_on = is_going_on and not trial.is_explained and not (self.is_crowded and trial.has_one_stray)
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
            self.changes += explains
        is_lapsed = now - trial.staged_at > 2 * ACTIVE_S or (trial.odds < -CLEAR_ODDS and trial.stage is Stage.proved)
        if trial.stage is Stage.proved and is_lapsed:
            self._screen.clear(trial.node, LOUDER)
            self._screen.tables.suspected[trial.node] = 0
            trial.move(Stage.followed, now)
        is_old = now - max(trial.lost_at, trial.began_at) > ACTIVE_S * SOUGHT[LOUDER] / min(
            SOUGHT[LOUDER], trial.fault["rate"]
        )
        if trial.odds < -CLEAR_ODDS or is_old or has_enough(self._evidence, trial, now):
            self.count_afresh(trial, now)
