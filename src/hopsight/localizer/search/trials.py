"""Opens a trial for each suspect, and puts its best lead to `proof.check` until it is proved or cleared."""

import math
import weakref
from collections import Counter
from collections.abc import Callable, Container, Iterator

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.bounds.healthy import LossBounds
from hopsight.localizer.budget import MANY_FAULTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.members import has_bundle
from hopsight.localizer.evidence.places import BY_PORT, LEAVING, PROBES, RUNS, SIDE, WAY
from hopsight.localizer.evidence.policers import LOOPBACKS, REPLIES
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.dead_twin import weigh_as_dead, weigh_as_dead_alone
from hopsight.localizer.inference.nearby import samples_near
from hopsight.localizer.inference.neighbours import hidden_links
from hopsight.localizer.inference.odds import is_past_background, odds_against
from hopsight.localizer.inference.outages import weigh_as_outages
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.policed import takes_only_some_flows
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.vouched import weigh_as_sighted
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.inference.work import MOST_WORK, PASS_WORK, PER_LOGGED, PER_WEIGHING, WORK_SHARE, allowance
from hopsight.localizer.inference.worse_leaf import weigh_as_worse_leaf
from hopsight.localizer.search.bystanders import is_in_pod, sharing_paths
from hopsight.localizer.search.doubt import is_explained
from hopsight.localizer.search.following import Following
from hopsight.localizer.search.in_turn import InTurn
from hopsight.localizer.search.leads import (
    aim_at,
    is_past_burst,
    is_taken_on_way_home,
    needs_far_end,
)
from hopsight.localizer.search.rack_loss import with_rack_loss
from hopsight.localizer.search.screen import LOUDER, QUIETER, Screen
from hopsight.localizer.search.sighted import Sighted
from hopsight.localizer.search.stopping import (
    has_enough,
    has_overrun_mirror,
    has_stopped,
    is_due_second_count,
    may_eat_replies,
    odds_of_loss,
    probes_through,
    spans_start_of_gaps,
)
from hopsight.localizer.search.suspect import Stage, is_promising
from hopsight.localizer.search.trial import Aim, Trial
from hopsight.localizer.search.turns import claim_of, is_due_weighing, is_lapsing, is_near_page, rest_s, takes_turn
from hopsight.localizer.tuning import (
    ACTIVE_S,
    CLEAR_ODDS,
    ENOUGH,
    FULL_RATE,
    LEAST_EVENTS,
    LOUD,
    PRECISE_ODDS,
    QUIET_RATE,
    QUIET_S,
    QUIET_SHARE,
    RECENT_S,
    RIVAL_ODDS,
    SEARCH_STEP,
    SILENT_S,
    SOUGHT,
    WATCH_RATE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import BOUNCE, DOWN, LOWER, NONE, UPPER, WAYS, ports_of, side_of
from hopsight.topology.side_links import all_ports_of

BEHIND_S = 0.25  # derived: a localizer that keeps up makes its passes closer together than this, if in charge
LONGEST_WEIGHING_S = 0.2  # derived: in one pass, by the clock; a slow or shared core takes that long over PASS_WORK
MOST_IN_AREA = 6  # chosen: strong suspects of one pod and level that are tried at once
QUIET_TRIAL_RATE = FULL_RATE / 3  # derived: at least, for a suspicion of quiet loss; that settles one in about 4 s
BURST_EXCESS = 12  # measured: the screen's odds beyond its bar; a boost that meets an outage gives 16 to 26
WORSE_FOR_LARGE = 3  # chosen: times the loss of small probes; bit errors take 5 to 25 times as many


def _areas(evidence: Evidence) -> list[int]:
    """For each node, the layer below it, or at a ToR that above. So a pod is one area."""
    below, above = (evidence.places.of_layer[:, side, 0] for side in (LOWER, UPPER))
    return ((np.where(below == NONE, above, below) - evidence.places.first[-1]) // 4).tolist()


class Trials(dict[int, Trial]):
    def __init__(self, evidence: Evidence, screen: Screen, bounds: LossBounds) -> None:
        self._evidence, self._screen, self._bounds, self._site = evidence, screen, bounds, evidence.site
        self._sought = evidence.sought
        self._cleared_at = np.full((self._site.nodes, len(SOUGHT)), -np.inf)
        self.doubted_at = np.full(self._site.nodes, -np.inf)  # when it last had losses that may be its own
        self.quietly_lost_at = self.doubted_at.copy()  # the same for so few that they can be due only a warning
        self._had_queue: set[int] = set()  # everyday congestion makes weak suspects of these again and again
        self._blocked = 0  # links
        self._forgotten: set[int] = set()  # the ports of blocked links, once the screen has been told of them
        self._had_closed_tops = False
        self._was_late = self._is_short = False  # of work: in this pass so far, and in the one before
        self._work_left, self._passed_at = PASS_WORK, -math.inf
        self._behind_at = -math.inf
        self.area_of, self.budget = _areas(evidence), screen.budget
        self._layer_of = list(zip(self.area_of, self._site.graph.level.tolist(), strict=True))
        self.in_turn = InTurn()
        self.sighted = Sighted(evidence)
        self.following = Following(evidence, screen, weakref.proxy(self))  # a cycle would outlive a pause
        self.are_many = False  # the faults that are open or about to page: each then gets only what it needs
        self._waiting = 0  # strong suspects that found no place
        self.stopwatch: Callable[[], float] = float
        self.changes = 0  # of what is known
        self.opens_weak = True  # a standby leaves those suspects, and quiet ones, to the owner
        self.least_rest_s = 0.0  # between two weighings of a few losses. A large fleet's standby has one
        self.in_maintenance: Container[str] = ()
        self.may_try = self._site.scope.owned.copy()  # and the nodes of other cells, while those are not heard from
        self.referred: dict[int, Aim] = {}  # other cells' switches that are to name a link

    def advance(self, now: float, is_review: bool) -> None:
        """Weighs and ends the trials that are due, and opens new ones. If work is short, the best claims lead."""
        self._behind_at = now if BEHIND_S < now - self._passed_at < math.inf else self._behind_at
        self._work_left, self._passed_at = min(self._work_left + WORK_SHARE * (now - self._passed_at), PASS_WORK), now
        if self.sighted.review(now):
            self._follow_sightings(now)
        crowding, by_news = max(self.budget.crowding, self.are_many), self._evidence.news
        order = sorted(self.values(), key=lambda trial: -by_news[trial.node])
        if self._was_late:
            blamed = {trial.rival for trial in order if trial.is_promising and trial.wait is Wait.rival}
            order.sort(key=lambda trial: -claim_of(trial, by_news[trial.node], trial.node in blamed, now))
            order.sort(key=lambda trial: self.are_many and not is_near_page(trial, by_news[trial.node]))
            order.sort(key=lambda trial: not is_lapsing(trial, by_news[trial.node], now))
            order.sort(key=lambda trial: not trial.may_page and now - trial.weighed_at < crowding * ACTIVE_S)
        self._is_short, self._was_late = self._was_late, False
        self.are_many = self._screen.among_many = self._count_faults() > MANY_FAULTS
        is_short_of_cpu = self.is_overloaded(now) or self.is_starved(now) or self.are_many
        ends_at = self.stopwatch() + LONGEST_WEIGHING_S
        for _, trial in self.in_turn(order, now):
            if self.get(trial.node) is not trial or not takes_turn(trial, self.are_many, now):
                continue
            if trial.stage is Stage.quiet and not trial.is_promising and self.is_overloaded(now):
                self.end(trial.node)
                continue
            if trial.first_row < self._evidence.log.first:
                self.count_afresh(trial, now)
            trial.is_sure |= trial.may_page and self._is_sure(trial.node)
            news, is_due = (
                self._evidence.news[trial.node],
                is_review or trial.stage.is_urgent or (self.are_many and trial.stage is Stage.followed),
            )
            is_rested = (since_s := now - trial.weighed_at) >= self.least_rest_s * (news < ENOUGH)
            if news > trial.weighed and not (
                is_rested and since_s >= crowding * rest_s(trial, news, is_short_of_cpu, self.are_many)
            ):
                self.following.count_while_resting(trial, now)
                continue  # nor is it cleared, by probes whose losses have not been weighed
            if is_due and is_rested and is_due_weighing(trial, news, crowding, now):
                if self._work_left <= 0 or self.stopwatch() > ends_at:
                    self._was_late = True
                    continue
                self._weigh(trial, now, work := allowance())
                trial.cost_s = MOST_WORK - float(work[0])
                self._work_left -= trial.cost_s
            if is_due:
                self.following.follow(trial, now) if trial.fault is not None else self._clear(trial, now)
        if self._blocked < (blocked := len(self._evidence.links.having(State.blocked, State.shut, State.dead))):
            self.drop_bystanders(NONE)
        self._blocked = blocked
        if is_review:
            self._forget_blocked_links()
            if (self._evidence.policers.met_at[[LOOPBACKS, REPLIES]] == now).any():
                self.drop_bystanders(NONE)
        self._open_new(now)

    def _count_faults(self) -> int:
        """Those that are open or about to page. A roomy fleet has the probes to see first which suspects are losing."""
        if self.budget.crowding:
            return sum(trial.fault is not None or trial.may_page for trial in self.values()) + self._waiting
        is_losing = self._evidence.news >= LEAST_EVENTS
        return sum(bool(it.fault is not None or (it.may_page and is_losing[node])) for node, it in self.items())

    def _follow_sightings(self, now: float) -> None:
        for node in {*self, *self.sighted}:
            aim = self.sighted.aim_of(node) if self.may_try[node] else None
            if aim and not (node in self and self[node].was_critical):
                self._suspect(node, aim, now)
            if trial := self.get(node):
                trial.note_sighting(aim, now)

    def _forget_blocked_links(self) -> None:
        """Has the screen forget the loopbacks that newly blocked links took, in the second before they were known."""
        graph, evidence = self._site.graph, self._evidence
        ports = {*evidence.links.having(State.blocked, State.shut).tolist()}
        ports.update(*(ports_of(graph, node) for node in evidence.unreachable))
        new, self._forgotten = [*ports - self._forgotten], ports
        ends = np.unique([graph.owner[new], graph.peer[new]])
        self._screen.forget_loopbacks(ends[ends < len(self._site.fabric)])
        if evidence.closed_tops and not self._had_closed_tops:
            self._screen.forget_loopbacks(np.flatnonzero(evidence.is_below_closed))
        self._had_closed_tops = bool(evidence.closed_tops)

    def is_overloaded(self, now: float) -> bool:
        """Whether this localizer has lately fallen behind. It then seeks only loss that is due a page."""
        return now - self._behind_at < ACTIVE_S

    def is_starved(self, now: float) -> bool:
        """Whether the baseline is being shed. Each marked probe then takes the place of many that notice new faults."""
        return self._evidence.baselines.is_shed(now)

    def most_marked(self, now: float) -> float:
        """The marked probes a second that it may order. While the probers shed, the machines have no CPU to spare."""
        rates = self._site.rates
        return max(rates.most_marked / (1 + self.is_starved(now)), rates.marked)

    def seeming_loss(self, trial: Trial) -> float:
        """The share that a suspect seems to lose: by its lead, or until that is promising, by all that is known."""
        if trial.lead is not None and trial.is_promising:
            return float(trial.lead["rate"])
        news, probes = float(self._evidence.news[trial.node]), probes_through(self._evidence, trial.node)
        by_count = max(news - LEAST_EVENTS / 2, 0.0) / (probes + 1)
        return max(by_count, float(self._screen.tables.suspicions[trial.node, LOUDER]["loss"]))

    def leisure_rate(self, now: float) -> float:
        """The marked probes for each need that is in no hurry."""
        quiet_rate = min(self.budget.quiet_rate, QUIET_RATE / SEARCH_STEP) if self.are_many else self.budget.quiet_rate
        for_fleet = quiet_rate / SEARCH_STEP ** self.is_starved(now)
        return max(for_fleet * self._site.scope.share, 2 * WATCH_RATE)

    def count_afresh(self, trial: Trial, now: float) -> None:
        evidence, node = self._evidence, trial.node
        self.following.close_count(trial, now)
        trial.began_at, trial.first_row, trial.weighed, trial.lead = now, evidence.log.end, 0, None
        if not evidence.places.is_tried[node]:
            evidence.history.tried_since[node] = now
        self[node], evidence.places.is_tried[node], evidence.news[node] = trial, True, 0
        evidence.places.forget(node)
        evidence.history.counted_since[node] = now

    def end(self, node: int) -> None:
        if self.pop(node).fault is not None:
            self._evidence.known.set(node, None)
        self._evidence.places.is_tried[node], self._screen.tables.suspected[node] = False, 0

    def end_failed(self, now: float) -> int | None:
        """Ends the trial that has raised an exception, and returns its node; None if no trial raised it."""
        if (node := self.in_turn.rest_failed(now)) is not None:
            self.doubted_at[node] = now
            if node in self:
                self.end(node)
        return node

    def note_foreign(self, node: int, fault: np.void | None, now: float) -> None:
        """Takes in a fault that another cell has proved in one of its switches, or no longer sees."""
        before = self._evidence.known.faults["rate"][node]
        if fault is not None and fault["rate"] > WIDE_MARGIN * (self._sought[LOUDER] + before):
            self.drop_bystanders(node)
        self._evidence.known.set(node, fault)
        if fault is not None and not before:
            self.lift_doubts(node, now)
            self.reopen_links_beside(node, now)
        self.changes += fault is not None

    def take_referral(self, node: int, aim: Aim, now: float) -> None:
        """Tries a link at the request of the cell at its other end."""
        if not self._evidence.known.faults["rate"][node]:
            self._suspect(node, aim, now)

    # Opening

    def _own_suspects(self, tier: int, since: float) -> Iterator[tuple[int, int, int]]:
        """The screen's suspects in this cell. What another cell's switch seems to lose is taken for noise here."""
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
        # The census is too thin to show that a silent ToR's mirror merely lags, and a trial's probes are not.
        # Several in one pod are more likely cut off by a leaf.
        in_area = Counter(self.area_of[tor] for tor in self._evidence.newly_unreached())
        silent = [tor for tor in self._evidence.newly_unreached() if in_area[self.area_of[tor]] == 1]
        for node in (*np.flatnonzero(self._evidence.is_missed).tolist(), *silent):
            if not explained[node]:
                self._suspect(node, Aim(DOWN, 0), now)
        for node in self._evidence.full_size.takers():  # no unmarked loss has it on its path, for the screen to see
            if not explained[node] and now - self._cleared_at[node, LOUDER] > ACTIVE_S:
                self._suspect(node, Aim(DOWN, LARGE), now)
        for trial in [trial for trial in self.values() if needs_far_end(self._evidence, trial)]:
            if (far_port := int(graph.far_port[trial.aim.port])) != NONE and not explained[graph.owner[far_port]]:
                way = BOUNCE if side_of(graph, far_port) == UPPER else DOWN
                self._suspect(int(graph.owner[far_port]), Aim(way, trial.aim.cell | PINNED, far_port), now)
        self._open_louder(now)
        room = int(min(self.leisure_rate(now), rates.marked / 2) / QUIET_TRIAL_RATE + 1) - sum(
            t.stage is Stage.quiet and not t.nears_warning for t in self.values()
        )
        room *= self.opens_weak and not self.is_overloaded(now)
        for node, way, cell in self._own_suspects(QUIETER, now - ACTIVE_S) if room > 0 else ():
            if room > 0 and node not in self and now - self._cleared_at[node, QUIETER] > ACTIVE_S:
                self.count_afresh(Trial(node, Stage.quiet, Aim(way, cell), now), now)
                room -= 1

    def _open_louder(self, now: float) -> None:
        """Opens trials while there are places: some for strong suspects, some for weak. Promising ones need none."""
        rates, is_starved = self._site.rates, self.is_starved(now)
        marked = self.most_marked(now) if self.are_many else rates.marked
        unsure = [trial for trial in self.values() if trial.stage is Stage.suspect and not trial.is_promising]
        strong = Counter(self._layer_of[trial.node] for trial in unsure if trial.is_strong)
        reopened = sum(trial.stage is Stage.proved and not trial.may_page for trial in self.values())
        weak, self._waiting = sum(not trial.is_strong for trial in unsure), 0
        for node, way, cell in self._own_suspects(LOUDER, now - 1):
            found = self._screen.tables.suspicions[node, LOUDER]
            is_quiet = node in self and self[node].stage is Stage.quiet and self[node].is_promising and not is_starved
            if is_quiet and found["excess"] < 2 * self._screen.tables.needed:
                continue  # quiet loss alone often gets that far, and would never be proved if its count began again
            if (
                self.are_many and node in self and self[node].was_critical and not self[node].needs_proof
            ):  # a few at a time
                reopened += reopened < SEARCH_STEP and self._suspect(node, Aim(way, cell), now)
                continue
            is_loud = found["loss"] > LOUD  # so it needs few probes
            is_loud |= marked < WATCH_RATE and self._screen.is_strong(node)  # so few probes show no other loss
            least_places = 2 * SEARCH_STEP * is_loud
            if not self._screen.is_strong(node):  # if it waits, boosts may yet make it strong
                places = self.budget.weak_places / (SEARCH_STEP - 1 if node in self._had_queue else 1)
                weak += weak < max(places, least_places) * self.opens_weak and self._suspect(node, Aim(way, cell), now)
                continue
            # One cause can make suspects of a whole pod, and its ToRs must keep no other switch waiting.
            beside = strong[self._layer_of[node]]
            places = (1 + marked / FULL_RATE) * (SEARCH_STEP if beside < MOST_IN_AREA else 1)
            if not beside or strong.total() < max(places, least_places):
                strong[self._layer_of[node]] += self._suspect(node, Aim(way, cell), now)
            else:
                self._waiting += node not in self and beside < MOST_IN_AREA

    def _suspect(self, node: int, aim: Aim, now: float) -> bool:
        """Whether that is news. A long count would hide a loss that has just begun, so it is counted afresh."""
        if not self.may_try[node]:
            self.referred |= {node: aim} if aim.port != NONE else {}
            return False
        trial = self.get(node) or Trial(node, Stage.suspect, aim, now)
        if node in self and trial.stage.is_urgent:
            return False
        is_long = node not in self or now - trial.began_at > 1 or trial.fault is not None
        trial.move(Stage.suspect if trial.fault is None else Stage.proved, now)
        trial.suspected_at = now
        if is_long or not trial.is_promising:  # one that lingers is counted afresh several times a second
            trial.aim = aim
        if is_long:
            trial.promising_since = math.inf
            self.count_afresh(trial, now)
        trial.is_strong = aim.port != NONE or self._screen.is_strong(node)
        trial.is_sure = self._is_sure(node)
        self._note_suspected(trial, 2 * self._sought[LOUDER])
        return True

    def _is_sure(self, node: int) -> bool:
        """A switch above the pods never is, since any of their many faults makes it seem to lose."""
        return self._site.batching > 1 and is_in_pod(self._evidence, node) and self._screen.is_sure(node)

    def _note_suspected(self, trial: Trial, rate: float) -> None:
        """Has the screen put so much loss on the suspect, and less on the others of its paths. A few leaves that are
        merely beside a fault could so hide every other fault in their pod."""
        is_bystander = trial.node < self._site.fabric.first_tor and not trial.is_doubted
        self._screen.tables.suspected[trial.node] = min(rate, self.budget.bystander_loss) if is_bystander else rate

    # Weighing

    def _weigh(self, trial: Trial, now: float, work: np.ndarray) -> None:
        evidence, node = self._evidence, trial.node
        trial.weighed, trial.weighed_at, trial.wait = evidence.news[node], now, Wait.losses
        work -= PER_WEIGHING + PER_LOGGED * len(evidence.log.since(trial.first_row))
        self.following.review_work(trial)
        overrun_at = evidence.policers.dropping_at[LOOPBACKS]
        for rows in samples_near(evidence.known, node, evidence.log, trial.first_row, overrun_at, self.are_many):
            rows = self.following.rows_to_weigh(trial, rows)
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
        if (
            weighing
            and trial.fault is None
            and (is_past_burst(weighing, now) or trial.has_fallen(weighing.fault, self._sought[LOUDER]))
        ):
            self._aim_afresh(trial, now)
            return
        is_loud = weighing and weighing.supposed_rate > LOUD and weighing.fault["events"] > ENOUGH / 2
        if weighing and (is_loud or (evidence.policers.are_any_known and is_promising(weighing.fault))):
            repeated = evidence.flows.lost_through(node, now - RECENT_S)["loss"]["probes"].sum() / RECENT_S
            is_swamped = evidence.policers.note_overrun(node, weighing.supposed_rate, now, repeated)
            if is_swamped and trial.fault is None and now - trial.staged_at < ACTIVE_S / 2:
                self.count_afresh(trial, now)  # few of its losses could be placed, so its rate would read far too low
                trial.lead = weighing.fault
                return
        may_be_links = False
        if weighing and weighing.margin > 0 and node not in evidence.lifeless:
            weighing, may_be_links = self.following.narrow_to_link(trial, weighing, rows, work, now)
        trial.lead = weighing.fault if weighing else None
        if weighing and trial.fault is not None:
            self.following.note_weighing(trial, weighing, now)
        if not weighing or not trial.is_promising:
            trial.promising_since = math.inf
            if weighing and trial.fault is None and is_taken_on_way_home(evidence, weighing):
                self._suspect(weighing.rival, Aim(BOUNCE, PINNED | LARGE), now)
            return
        if (lost_at := weighing.rows["at"][weighing.shares > 0.5].max(initial=-math.inf)) > trial.lost_at:
            trial.lost_at, trial.crossed_by_then = lost_at, probes_through(self._evidence, node)
        trial.promising_since, trial.rival = min(trial.promising_since, now), weighing.rival
        lead, harmless = weighing.fault, QUIET_SHARE * self._site.promise.loss
        trial.outage_at = (
            trial.lost_at if lead["pattern"] == OUTAGE and lead["rate"] > self._sought[LOUDER] / 2 else -math.inf
        )
        is_harmless = lead["pattern"] == RANDOM and odds_against(lead["rate"], harmless, lead["events"]) < CLEAR_ODDS
        trial.is_explained = trial.is_doubted and is_explained(evidence.known, weighing)
        if trial.is_doubted and not (is_harmless or trial.is_explained) and now - trial.lost_at < ACTIVE_S:
            self.doubted_at[node] = now
        elif trial.is_doubted and not trial.is_explained and trial.fault is None and is_past_background(weighing):
            self.quietly_lost_at[node] = trial.lost_at
        if trial.stage is not Stage.followed:
            trial.aim = self.aim_for(weighing)
        if trial.stage is Stage.lingering or (
            trial.stage is Stage.quiet and weighing.fault["rate"] > self._sought[LOUDER]
        ):
            trial.move(Stage.suspect, now)
        self._note_suspected(trial, weighing.fault["rate"] * (trial.fault is None and trial.stage is not Stage.quiet))
        if isinstance(verdict := check(evidence, weighing, now), Proof):
            verdict = Wait.link if may_be_links else with_rack_loss(evidence, self._bounds, trial, weighing, verdict)
        if isinstance(verdict, Proof) and self._needs_second_count(trial, verdict):
            self.count_afresh(trial, now)
            trial.lead, trial.wait, trial.was_counted_again = lead, Wait.rival, True
            return
        self.following.take_verdict(trial, weighing, verdict, rows, work, now)

    def _needs_second_count(self, trial: Trial, proof: Proof) -> bool:
        """Whether a first proof must be made again, with controls. Among many faults it may rest on a long count in
        which few probes went by its rivals, and a link or a switch above the racks then fits a neighbour's fault that
        nobody has proved yet."""
        is_tors_own = self._screen.tables.is_tor[trial.node] and proof.fault["port"] == NONE
        return self.are_many and trial.fault is None and not (trial.was_counted_again or is_tors_own)

    def _shows_policer(self, weighing: Weighing) -> bool:
        """Whether a policer of IP-in-IP explains the losses best. One takes loopbacks whichever port they are to leave
        by. Beside other limits, one that is supposed for a bad link would leave too few probes to prove that link."""
        fault = weighing.fault
        is_one_link = fault["slot"] == BY_PORT + LEAVING and fault["precise"] > PRECISE_ODDS
        is_likeliest = weighing.is_policer and weighing.margin < 0 and fault["events"] > ENOUGH / 2
        is_likeliest = is_likeliest and not takes_only_some_flows(self._evidence, weighing)
        return bool(is_likeliest and not (is_one_link and self._evidence.policers.are_any_known))

    def aim_for(self, weighing: Weighing) -> Aim:
        """The aim for a trial with that lead. It keeps to large probes while it loses far more of those, since bit
        errors take a few small ones too, and a trial that turned to those would be cleared."""
        hops = weighing.own_hops
        counts = self._evidence.places.own(int(weighing.fault["node"]))[WAY : WAY + WAYS, :, PROBES]
        on_ways = counts[np.unique(hops["way"][weighing.shares > 0.5])]
        small, large = on_ways[:, ::2].sum(), on_ways[:, LARGE::2].sum()
        of_large = weighing.shares * (hops["cell"] & LARGE)
        lost_large, lost_small = of_large.sum(), (weighing.shares - of_large).sum()
        is_mostly_looped = of_large @ (hops["cell"] & PINNED > 0) > weighing.shares.sum() / 2
        may_be_thinned = is_mostly_looped and weighing.fault["rate"] < self._sought[LOUDER]  # by small probes so far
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

    # Ending

    def lift_doubts(self, node: int, now: float) -> None:
        """Has the neighbours of a newly proved fault weighed again, since it may explain what they seemed to lose."""
        for peer in self._site.graph.peer[all_ports_of(self._site.graph, node)].tolist():
            if peer < self._site.nodes:
                self.doubted_at[peer] = min(self.doubted_at[peer], now - ACTIVE_S + RECENT_S)
                self.quietly_lost_at[peer] = min(self.quietly_lost_at[peer], now - QUIET_S + RECENT_S)
            if peer in self:
                self[peer].weighed = 0
                for followed in self[peer].faults if self[peer].rival == node else ():
                    followed.spell.resume(now)

    def reopen_links_beside(self, node: int, now: float) -> None:
        """Tries again each neighbour whose fault may have been put on one link, since this new fault hid the other."""
        graph = self._site.graph
        for peer in graph.peer[ports_of(graph, node)].tolist():
            if not (trial := self.get(peer)) or trial.fault is None or not trial.is_active(now):
                continue
            if node in graph.peer[hidden_links(self._evidence, trial.fault, now)]:
                trial.move(Stage.proved, now)

    def withdraw_suspects_beside(self, node: int) -> None:
        """Has the screen forget what a newly proved fault made its pod seem to lose. Those trials would take the probes
        that new faults need. One that is faulty too is soon suspected again."""
        area = np.flatnonzero(np.equal(self.area_of[: len(self._site.fabric)], self.area_of[node]))
        losing = [other for other, trial in self.items() if trial.is_promising or trial.fault is not None]
        self._screen.forget_loopbacks(np.setdiff1d(area, losing))

    def drop_bystanders(self, node: int) -> None:
        is_crowded = self.budget.crowding or self.are_many  # or else it can afford to suspect them all anew
        among = sharing_paths(self._evidence, self.area_of, node if is_crowded else NONE, self.are_many)
        for other in self._screen.forget_loud(node, among).tolist():
            self._cleared_at[other] = -math.inf
            if other in self and self[other].stage in (Stage.lingering, Stage.quiet) and not self[other].is_promising:
                self.end(other)

    def _clear(self, trial: Trial, now: float) -> None:
        """Ends a trial without a proof, or has it count again. It is a sequential test of the sought loss."""
        node, tier, seconds = trial.node, QUIETER if trial.stage is Stage.quiet else LOUDER, now - trial.began_at
        if trial.stage is Stage.suspect and not trial.is_promising:
            self._follow_screen(trial, now)
        elif trial.is_congested:  # a fault may begin beside its full queue
            trial.is_strong |= self._screen.is_strong(node)
        if self._is_withdrawn(trial):
            self.end(node)
            return
        if spans_start_of_gaps(self._evidence, trial, now) or has_overrun_mirror(self._evidence, trial, now):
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
        events = 0 if trial.lead is None else trial.lead["events"]
        odds = odds_of_loss(events, cells[:, (unit := RUNS if by_runs else PROBES)].sum(), self._sought[tier])
        if tier == LOUDER and not (trial.is_doubted or node in self.sighted.likely):
            odds += self.sighted.window.odds_of_loss(node, trial.aim.way, trial.aim.cell, unit, trial.began_at)
        is_clear = odds < -bar and not trial.is_sighted
        # However many runs are sent, it takes time to show that outages have stopped: there may be only a few a second.
        is_clear &= tier == QUIETER or now - trial.outage_at > SILENT_S / 2
        is_clear &= tier == QUIETER or not self._loses_unmarked_bursts(trial, now)
        is_stale = seconds > (2 * QUIET_S if tier else ACTIVE_S * (1 + 2 * (trial.is_promising or trial.is_sighted)))
        if has_stopped(self._evidence, trial):
            self.count_afresh(trial, now)
            return
        is_again = now - self._cleared_at[node, tier] < 2 * ACTIVE_S and tier == LOUDER
        may_lack_probes = trial.is_strong or self._evidence.policers.are_any_known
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
        """Whether the trial's many losses have only not yet lasted as long as a proof asks. The latest are weighed
        late, and outages leave gaps, so a count that begins again every two seconds may never get that far."""
        return trial.wait is Wait.losses and not trial.is_congested and now - trial.began_at < ACTIVE_S

    def _loses_unmarked_bursts(self, trial: Trial, now: float) -> bool:
        """Whether the baseline is meeting outages there, which a late prober's marked probes can miss for seconds."""
        found = self._screen.tables.suspicions[trial.node, LOUDER]
        is_recent = now - found["at"] < SILENT_S and now - trial.staged_at < ACTIVE_S
        return bool(trial.is_strong and not trial.is_congested and is_recent and found["excess"] > BURST_EXCESS)

    def _was_doubted_for_known_fault(self, trial: Trial) -> bool:
        """Whether the suspect was doubted, in its present count, for losses that a faulty neighbour could have had. By
        chance those are now and then more than that neighbour's rate would give."""
        is_known = trial.rival != NONE and self._evidence.known.faults["rate"][trial.rival] > 0
        return bool(is_known and self.doubted_at[trial.node] >= trial.began_at)

    def _follow_screen(self, trial: Trial, now: float) -> None:
        """Keeps an idle trial's strength and aim as the screen has them. While it lasts the baseline may clear it, or
        show a loss that it is not aimed at, and which the screen would take for noise once it had ended."""
        likeliest = self._screen.likeliest(trial.node)
        trial.is_screened = likeliest is not None
        trial.was_screened |= trial.is_screened
        if trial.aim.port == NONE:  # or else a link's other end has asked for it
            trial.is_strong = trial.is_screened and self._screen.is_strong(trial.node)
            trial.is_sure &= trial.is_strong
        if likeliest and trial.aim.port == NONE and now > max(trial.aimed_until, trial.began_at + 1):
            trial.aim = Aim(*likeliest)

    def _is_withdrawn(self, trial: Trial) -> bool:
        """Whether the screen no longer suspects an idle trial's switch, as when a shut link has become known. It is not
        cleared by this, so the screen may suspect it again at once."""
        is_idle = trial.stage is Stage.suspect and not trial.is_promising and not trial.is_screened
        is_idle &= trial.aim.port == NONE and not trial.is_sighted and not self._evidence.is_missed[trial.node]
        has_lost = trial.lead is not None and trial.lead["events"] > 0.5 and trial.lead["pattern"] == RANDOM
        # Behind a policer, the losses that it has counted would take seconds to find again.
        is_idle &= not (has_lost and self._evidence.policers.are_any_known)
        return is_idle and trial.was_screened and self._screen.has_withdrawn(trial.node)

    def _is_everyday_congestion(self, trial: Trial) -> bool:
        """Whether the trial has had its budget of probes, and shown only a full queue that is due no alert."""
        if not (trial.is_congested and trial.lead is not None):
            return False
        enough = self.budget.everyday_probes * (SEARCH_STEP if trial.is_strong else 1)
        return bool(
            probes_through(self._evidence, trial.node) > enough and trial.lead["rate"] < self._site.alerting.congestion
        )
