"""The marked probes that each trial, each switch to watch and each troubled link calls for."""

from dataclasses import replace
from itertools import product
from random import Random
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import UNPINNED
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.members import has_bundle, is_on_bundle, way_over_link
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import BY_WAY, PROBES, RUNS, WAY
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.elsewhere import ports_of_part
from hopsight.localizer.inference.even_uplinks import needs_count_by_uplink
from hopsight.localizer.inference.full_size import FULL_SIZE, takes_only_full_size
from hopsight.localizer.inference.last_uplink import only_looped_uplink
from hopsight.localizer.inference.neighbours import hidden_links
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE, QUEUE, RANDOM
from hopsight.localizer.search.followed import OVER_ODDS, Followed
from hopsight.localizer.search.retest import like_the_lost
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.traced import Flows, TracedFlows
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.search.turns import NEAR_PROOF
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    BLOCKING_DEATHS,
    CLEAR_ODDS,
    ENOUGH,
    FOCUS,
    FULL_RATE,
    GROSS_LOSS,
    LEAST_EVENTS,
    LOUD,
    QUIET_S,
    SEARCH_STEP,
    SHUT_S,
    SILENT_S,
    SMALL_SHARE,
    TEST_RATE,
    WATCH_RATE,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.addresses import families_of
from hopsight.topology.domains import domain_at
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, LOWER, NONE, UP, UPPER, ports_of, side_of, width

CONTROL_TORS = 4  # chosen: racks to which routed controls are sent
TOR_DRAWS = 8  # chosen: tries for a rack that probes still reach
# To a ToR's hosts; down to a switch and back; three times through it; to it and to others of its level in turn; from
# it by way of a switch above, over that one's port; down to it, and routed home; to hosts, on flows known to cross it.
ROUTED, BOUNCED, CROSSING, ZIGZAG, DETOUR, HOMEWARD, TRACED = range(7)
HASHED = ROUTED, HOMEWARD, TRACED  # the kinds that spread over the members of a bundle
FIRST_DOSE_S = 0.45  # derived: at the full rate, the probes that clear a strong suspect or all but prove its fault
ZIGZAG_VISITS = 4
SHORT_RUN = 2  # an outage takes a run of any length as one, so it is found by many short ones


class Stream(NamedTuple):
    kind: int
    node: int
    rate: float
    cell: int
    run: int = RUN
    port: int = NONE
    marked: bool = True
    flows: Flows = ()  # if it is TRACED


def _lacks_only_controls(trial: Trial, sought: float) -> bool:
    """Whether a whole switch has had enough losses for its first page, and a rival would explain them too."""
    lead = trial.lead
    if lead is None or trial.fault is not None or trial.wait is not Wait.rival:
        return False
    may_page = lead["pattern"] == RANDOM and sought / 2 < lead["rate"] < LOUD
    return bool(may_page and lead["port"] == NONE and lead["events"] > ENOUGH)


def _is_held_up(trial: Trial) -> bool:
    """Whether the suspect has had several random losses, and a whole layer of its neighbours would explain them too."""
    lead = trial.lead
    is_random = lead is not None and lead["pattern"] == RANDOM and lead["rate"] < GROSS_LOSS
    return bool(lead is not None and is_random and lead["events"] > 2 * LEAST_EVENTS and trial.rival == NONE)


class Streams:
    def __init__(self, evidence: Evidence, trials: Trials, traced: TracedFlows | None = None) -> None:
        self._evidence, self._trials, self._site, self._random = evidence, trials, evidence.site, Random(0)
        self._traced, self._sought = traced, evidence.sought[LOUDER]

    def of_trial(self, trial: Trial, now: float) -> list[Stream]:
        """The marked probes that a trial calls for. A fault that is not kept apart is probed for its end only once the
        weighed one has stopped losing."""
        others = [followed for followed in trial.faults[1:] if followed.is_apart or not trial.is_active(now)]
        return self._of_lead(trial, now) + [stream for it in others for stream in self._following(trial, it, now)]

    def of_sighting(self, trial: Trial) -> list[Stream]:
        """Streams for a suspect that lacks only a few marked losses: the probes that it loses most of."""
        if trial.sighted is None or trial.was_critical or trial.node >= len(self._site.fabric):
            return []
        run = SHORT_RUN if self._trials.sighted[trial.node].unit == RUNS else RUN
        return self.through(trial.node, trial.sighted, FULL_RATE / SEARCH_STEP, run)

    def of_experiment(self, trial: Trial, now: float) -> list[Stream]:
        """Streams for the experiment's arms, in runs of one length so that outages and policers treat them alike."""
        run = SHORT_RUN if trial.fault is not None and trial.fault["pattern"] in (OUTAGE, FLOWS) else RUN
        return [self.aimed(trial.node, aim, rate, run) for aim, rate in trial.arms if now < trial.arms_until]

    def of_overdue(self, now: float) -> list[Stream]:
        """More streams for each mended fault whose usual share, as at a policer, will not resolve its alert in time."""
        faults = [(trial, followed) for trial in self._trials.values() for followed in trial.faults]
        overdue = [stream for trial, it in faults if it.is_short_of_odds for stream in self._following(trial, it, now)]
        untested = [(trial, it) for trial, it in faults if it.spell.seconds > QUIET_S / 2 and not it.is_retested]
        overdue += [self._retest(trial, it, it.traffic) for trial, it in untested if it.retest_odds < CLEAR_ODDS]
        return overdue + [self._retest(trial, it, traffic) for trial, it in untested for traffic in it.untested_classes]

    def _retest(self, trial: Trial, followed: Followed, traffic: int) -> Stream:
        """Probes like those that the fault took, where following it has sent too few: see retest.py."""
        like, graph, rate = like_the_lost(followed), self._site.graph, max(1 / float(followed.fault["rate"]), TEST_RATE)
        like.cell = SORTS * traffic + like.cell % SORTS
        like.port = like.port if like.port != NONE else followed.aim.port
        is_link = like.port != NONE and graph.peer[like.port] < len(self._site.fabric)
        if like.cell & (LARGE | PINNED) != LARGE:
            return self.aimed(trial.node, like, rate, RUN)
        if is_link:
            return self._routed_over(like.port, rate, like.cell)
        if self._is_tor(trial.node):
            return Stream(ROUTED, trial.node, rate, like.cell, RUN, like.port)
        return Stream(ROUTED, self._tor_below(trial.node), min(SEARCH_STEP * rate, FULL_RATE), like.cell)

    def _of_lead(self, trial: Trial, now: float) -> list[Stream]:
        if trial.stage is Stage.followed:
            return (
                self._following(trial, trial.faults[0], now)
                + self._for_repeats(trial, now)
                + self._off_chip(trial, 2 * WATCH_RATE)
            )
        has_second = trial.aside is not None or trial.may_have_two_faults(now)
        if has_second and (streams := self._off_chip(trial, FULL_RATE)):
            return streams + self._following(trial, trial.faults[0], now)
        lead, aim = trial.lead, trial.aim
        rate = min(self._rate(trial, now), self._most_rate(trial, now))
        beside = self._beside_other_suspects(trial, rate)
        rate /= SEARCH_STEP if beside else 1
        # A proved link may be being compared with hidden ones. A whole switch's controls would spoil that.
        link = trial.fault if trial.fault is not None and hidden_links(self._evidence, trial.fault, now) else None
        aim = controlled = (link is not None and trial.fault_aim) or aim
        is_whole = lead is not None and lead["events"] > 0.5 and lead["pattern"] in (OUTAGE, FLOWS)
        is_whole &= lead is not None and (lead["pattern"] == OUTAGE or not aim.cell & PINNED)
        short = 1 if is_whole else FOCUS if trial.stage is Stage.lingering else 0 if trial.is_promising else 1 - FOCUS
        if is_whole and self._may_be_deep_queue(trial):
            short = 1 / 2 if self._is_policed(trial.node) else (1 - FOCUS) / 2  # as many short ones either way
            short = FOCUS if lead is not None and needs_count_by_uplink(self._evidence.known, lead) else short
        if lead is not None and lead["events"] > ENOUGH / 2 and trial.wait is Wait.rival and link is None:
            aim = Aim(aim.way, aim.cell, NONE, aim.side)  # more by that port would only outweigh the controls
        is_large = aim.cell & LARGE
        if self._is_policed(trial.node):  # a policer counts packets, and what drops small ones drops large ones too
            aim = Aim(aim.way, aim.cell | LARGE, aim.port, aim.side)
        if lacks_large_copies := self._evidence.mirrors.shares[trial.node, :, ANY_COPY] @ (-1, 1) > FOCUS:
            aim, is_large = Aim(aim.way, aim.cell & ~LARGE, aim.port, aim.side), 0
        # What takes only its loopbacks has spared its small replies.
        enlarged = (not lacks_large_copies and self._may_be_by_size(trial, aim)) * (1 if aim.cell & PINNED else 1 / 2)
        aims, streams = ((aim, 1 - enlarged), (replace(aim, cell=aim.cell | LARGE), enlarged)), []
        for (at, of_size), (share, run) in product(aims, ((1 - short, RUN), (short, SHORT_RUN))):
            streams += self.through(trial.node, at, share * (of_size * rate), run)
        run = SHORT_RUN if is_whole else RUN
        if self._may_be_at_top(trial):
            streams += self.through(trial.node, Aim(BOUNCE, aim.cell | PINNED | LARGE), rate, run)
        # Among many faults, the other trials' probes are its controls, and its page comes before its details.
        is_plain = self._trials.are_many and trial.may_page and trial.wait in (Wait.losses, Wait.severity)
        is_plain &= self._is_tor(trial.node) and aim.port == NONE and not trial.was_counted_again
        if not is_plain and (trial.stage is not Stage.quiet or not trial.is_promising):  # does it spare other probes?
            cell = self._random.randrange(self._site.classes) * SORTS + (not is_large)
            if trial.is_promising and lead is not None and lead["traffic"] == cell // SORTS:
                cell = (cell // SORTS + 1) % self._site.classes * SORTS + LARGE  # is it really in that class alone?
            other = Aim(BOUNCE if aim.way != BOUNCE and self._is_tor(trial.node) else ACROSS, cell)
            other.cell |= PINNED * (other.way == BOUNCE or not self._is_tor(trial.node))
            streams += self.through(trial.node, other, (1 - FOCUS) * rate, run)
        is_rivalled = trial.fault is None or trial.wait is Wait.rival
        if trial.is_promising and is_rivalled and not (trial.is_everyday or is_plain):
            controlled = replace(controlled, cell=aim.cell) if self._is_policed(trial.node) else controlled
            streams += self._controls(trial, controlled, rate / 2, run, now)
        elif trial.is_pressing and not (trial.is_promising or is_plain) and self._is_tor(trial.node):
            # Its losses will need this control, which would else take one more round trip.
            streams += [Stream(ZIGZAG, trial.node, rate / ZIGZAG_VISITS, aim.cell, run)] * self._can_loop(trial.node)
        if link is not None:
            streams += self._for_hidden_links(link, aim, rate / 2, run, now)
        elif trial.is_promising and lead is not None:
            streams += self._for_hidden_links(lead, aim, rate / 2, run, now)
        if trial.fault is not None and not trial.is_active(now):  # a new suspicion must not keep an old alert open
            streams += self._following(trial, trial.faults[0], now)
        streams += self._small_loopbacks(trial) + beside
        return streams + self._for_repeats(trial, now) + self._over_one_link(trial, 2 * rate)

    def _beside_other_suspects(self, trial: Trial, rate: float) -> list[Stream]:
        """Among many faults, zigzags through a ToR's pod, once the leaves alike are its only rival. Several faulty ToRs
        are most of what is probed there, so more of their own losses would only favour the leaves."""
        graph, lead = self._site.graph, trial.lead
        if not (self._trials.are_many and self._is_tor(trial.node) and trial.wait is Wait.rival and _is_held_up(trial)):
            return []
        leaf = graph.peer[self._random.choice(ports_of(graph, trial.node, UPPER))]
        tors = [tor for tor in graph.peer[ports_of(graph, leaf, LOWER)].tolist() if tor not in self._trials]
        if lead is None or trial.aim.side != UPPER or not (tors := [*filter(self._can_loop, tors)]):
            return []
        return [Stream(ZIGZAG, self._random.choice(tors), rate / 2, trial.aim.cell)]

    def _small_loopbacks(self, trial: Trial) -> list[Stream]:
        """On dual stack, small loopbacks for a suspect that loses nearly all the large ones of one family. Only those
        show that it still ends that family's tunnels: see one_tunnel.py."""
        lead, aim = trial.lead, trial.aim
        is_total = lead is not None and lead["rate"] > GROSS_LOSS and aim.cell % SORTS == LARGE | PINNED
        if not (is_total and trial.fault is None and len(families_of(self._site.fabric)) > 1):
            return []
        return [self.aimed(trial.node, replace(aim, cell=aim.cell & ~LARGE), WATCH_RATE, RUN)]

    def _over_one_link(self, trial: Trial, rate: float) -> list[Stream]:
        """A stream down one link at a time, while heavy damage is put on a whole switch. Among few links every loopback
        meets a port that damages all, so the whole switch fits as well as that port."""
        graph, lead = self._site.graph, trial.lead
        is_due = lead is not None and trial.is_corrupting and lead["port"] == NONE and lead["rate"] > GROSS_LOSS
        if not is_due or trial.node >= self._site.fabric.first_tor:
            return []
        if not (ports := [port for port in ports_of(graph, trial.node, LOWER) if graph.far_port[port] != NONE]):
            return []
        return [self._routed_over(self._random.choice(ports), rate, trial.aim.cell & ~PINNED | LARGE)]

    def _may_be_by_size(self, trial: Trial, aim: Aim) -> bool:
        """Whether the suspect's loss may be of large probes only. A ToR may get few small probes, so the screen's
        losses do not show that small ones are lost too. A trial with those alone would clear one that has bit errors,
        or find too low a rate."""
        is_low = trial.lead is None or not trial.is_promising or trial.lead["rate"] < self._sought / 2
        return bool(self._is_tor(trial.node) and is_low and not aim.cell & LARGE)

    def _may_be_deep_queue(self, trial: Trial) -> bool:
        """Whether a seeming outage may be a deep queue, which takes short runs whole too. A few long runs tell
        which."""
        lead = trial.lead
        is_like = lead is not None and lead["pattern"] == OUTAGE and lead["mode"] != EATEN
        return bool(is_like and trial.is_promising and trial.fault is None)

    def _off_chip(self, trial: Trial, rate: float) -> list[Stream]:
        """Loopbacks that turn at the switch without meeting its faulty chip. Among others, a quiet second fault's
        losses would be crowded out of the analyzers' reports by the chip's."""
        graph, first = self._site.graph, trial.bad_chip
        if first is None or not self._can_loop(trial.node):
            return []
        ports = np.setdiff1d(ports_of(graph, trial.node, UPPER), ports_of_part(self._evidence.places, first))
        ports = ports[self._evidence.links.table["state"][graph.far_port[ports]] == State.passing].tolist()
        if not ports:
            return []
        cell = self._random.randrange(self._site.classes) * SORTS + LARGE + PINNED
        return [Stream(BOUNCED, trial.node, rate, cell, RUN, self._random.choice(ports))]

    def _for_hidden_links(self, lead: np.void, aim: Aim, rate: float, run: int, now: float) -> list[Stream]:
        """Streams over a hidden link, and over another link of its far end: see `neighbours.odds_of_hidden_links`."""
        if not (ports := hidden_links(self._evidence, lead, now)):
            return []
        graph, port = self._site.graph, self._random.choice(ports)
        far_port = int(graph.far_port[port])
        # Two losses must be told apart.
        rate *= SEARCH_STEP if self._evidence.mirrors.is_heard(now, graph.peer[port]) else 1
        others = [each for each in ports_of(graph, graph.peer[port], side_of(graph, far_port)) if each != far_port]
        links = [port, self._random.choice(others)] if others else []
        lower_ends = [each if side_of(graph, each) == UPPER else int(graph.far_port[each]) for each in links]
        aims = [(int(graph.owner[end]), Aim(BOUNCE, aim.cell | PINNED, end)) for end in lower_ends]
        return [self.aimed(node, each, rate / 2, run) for node, each in aims]

    def _is_policed(self, node: int) -> bool:
        return bool(self._evidence.policers.copy_limits_of(node) < 2 * FULL_RATE)

    def _may_be_at_top(self, trial: Trial) -> bool:
        """Whether the suspect should get loopbacks that turn at its upper ports. Loss on one way through a switch may
        be at its ports towards the probers. Loopbacks that turn there show that with a third of the copies, and are
        sent until they would have. Without egress copies, nothing else can show that a ToR loses what is bound for its
        hosts."""
        node, lead, way = trial.node, trial.lead if trial.is_promising else None, trial.aim.way
        is_unseen = self._is_tor(node) and way == DOWN and self._site.fabric.egress[node] == EGRESS_NONE
        is_wanted = self._is_policed(node) and (lead is not None or (is_unseen and trial.is_strong))
        if not is_wanted or way not in (DOWN, UP) or not self._can_loop(node):
            return False
        turned = self._evidence.places.own(node)[WAY + BOUNCE, trial.aim.cell | PINNED | LARGE]
        if lead is None:
            return bool(turned[PROBES] * self._sought < CLEAR_ODDS)
        due = turned[RUNS if lead["pattern"] == OUTAGE else PROBES] * min(lead["rate"], LOUD)
        return bool(due <= CLEAR_ODDS * (1 + is_unseen) and (is_unseen or lead["slot"] == BY_WAY))

    def _most_rate(self, trial: Trial, now: float) -> float:
        budget = self._trials.budget
        if self._trials.are_many and self._evidence.news[trial.node] > trial.weighed + 2 * NEAR_PROOF:
            return WATCH_RATE / SEARCH_STEP  # it lacks only its turn to be weighed
        if self._trials.are_many and (loss := self._trials.seeming_loss(trial)) > LOUD / 2:
            return ENOUGH / 2 / loss  # each loss is in every neighbour's weighing too
        if trial.is_everyday:
            return budget.everyday_rate
        if trial.is_sure and trial.lead is not None and trial.lead["events"] > 0.5 and trial.lead["pattern"] == OUTAGE:
            return FULL_RATE / 2  # these meet every outage, and more short runs would only make the prober late
        if trial.is_promising:
            return 2 * WATCH_RATE if self._awaits_twins(trial) else np.inf
        if self._site.graph.level[trial.node] <= 0:
            return budget.top_rate
        if trial.is_sure and trial.stage is Stage.suspect:
            return np.inf
        return budget.dosed_rate if trial.stage is not Stage.quiet and now - trial.began_at > FIRST_DOSE_S else np.inf

    def _rate(self, trial: Trial, now: float) -> float:
        if self._is_tor(trial.node) and self._evidence.is_missed[trial.node]:
            return 2 * WATCH_RATE  # it takes them all, so more would show no more
        if trial.stage is Stage.quiet:
            return FULL_RATE / (1 if trial.is_promising else 2)
        if not trial.is_promising or trial.lead is None:
            return FULL_RATE / SEARCH_STEP if trial.stage is Stage.lingering else FULL_RATE * (1 + trial.is_sure)
        enough = 2 * ENOUGH / trial.lead["rate"] + 2 * WATCH_RATE if trial.lead["events"] > LEAST_EVENTS else np.inf
        is_stuck = trial.is_everyday or (trial.wait is Wait.rival and now - trial.promising_since > ACTIVE_S)
        return min(2 * FULL_RATE, enough) / (SEARCH_STEP if is_stuck or trial.wait is Wait.far_end else 1)

    def _following(self, trial: Trial, followed: Followed, now: float) -> list[Stream]:
        """Streams enough to resolve the alert in time, and to see the fault about once a second."""
        fault, is_losing = followed.fault, followed.is_going_on if followed.is_apart else trial.is_active(now)
        rate = OVER_ODDS / (self._trials.following.sought_of(fault) - 2 * BACKGROUND) / QUIET_S
        rate *= 1 / 2 if followed.clean > OVER_ODDS else 1 if is_losing or self._trials.are_many else 2
        # A localizer that takes over must gather its own odds, and may itself be gone in a few seconds.
        rate *= SEARCH_STEP if followed.clean < OVER_ODDS and followed.spell.seconds > QUIET_S - ACTIVE_S else 1
        if is_losing and self._trials.are_many:
            rate = min(rate, 1 / float(fault["rate"]))
        run = SHORT_RUN if fault["pattern"] in (OUTAGE, FLOWS) else RUN
        rate = max(rate, ENOUGH * run / SEARCH_STEP) * (run if run == SHORT_RUN else 1)
        if run == SHORT_RUN and trial.is_masked and trial.queue_shown_at > now - QUIET_S:
            rate, run = min(rate * RUN / run, FULL_RATE / 2), RUN  # a full queue takes short runs whole too
        aim = followed.aim
        if self._evidence.only_looks_shut(fault):
            return [self._routed_over(int(fault["port"]), rate * RUN / run, aim.cell & ~PINNED)]
        stream = self.aimed(trial.node, aim, rate * (1 + (aim.port != NONE) / 2), run)
        if is_on_bundle(self._evidence.places, fault):
            aim = Aim(way_over_link(self._site.graph, fault), aim.cell, int(fault["port"]))
        return [stream, *self._over_members(trial.node, aim, rate, run)][: 1 + (stream.kind not in HASHED)]

    def _over_members(self, node: int, aim: Aim, rate: float, run: int) -> list[Stream]:
        """Probes like the aim's that spread over a bundle's members: the aim's own, or with no port, one of the
        switch's. There are none if it has no such bundle."""
        graph, is_bundle = self._site.graph, self._evidence.places.is_bundle
        if not has_bundle(self._site, node):
            return []
        if aim.port != NONE:
            ports = range(aim.port, aim.port + 1)
        else:
            is_above = aim.way == BOUNCE or (aim.way == DOWN and self._is_tor(node))
            ports = ports_of(graph, node, UPPER) if is_above else ports_of(graph, node)
        if not len(bundles := ports.start + np.flatnonzero(is_bundle[ports.start : ports.stop])):
            return []
        return [self._hashed_over(self._random.choice(bundles.tolist()), aim, rate, run)]

    def _hashed_over(self, port: int, aim: Aim, rate: float, run: int) -> Stream:
        """A stream that spreads over a bundle's members. Probes to hosts cross that link in both directions, but their
        replies are small."""
        graph, cell = self._site.graph, aim.cell & ~PINNED
        lower = int(graph.owner[port] if side_of(graph, port) == UPPER else graph.peer[port])
        needs_loopbacks = (aim.way != DOWN and cell & LARGE) or self._evidence.links.is_hostless[lower]
        if needs_loopbacks and self._can_loop(lower):
            return Stream(HOMEWARD, lower, min(rate * width(graph, lower, UPPER), max(rate, FULL_RATE)), cell, run)
        return self._routed_over(port, rate, cell)._replace(run=run)

    def _routed_over(self, port: int, rate: float, cell: int) -> Stream:
        """A routed stream to a rack below the link, so large that the link's share of it is about that rate."""
        graph = self._site.graph
        node = int(graph.owner[port] if side_of(graph, port) == UPPER else graph.peer[port])
        rate *= width(graph, node, UPPER)
        while node < self._site.fabric.first_tor:
            node = int(self._random.choice(graph.peer[ports_of(graph, node, LOWER)]))
            rate *= width(graph, node, UPPER)
        return Stream(ROUTED, node, min(rate, FULL_RATE), cell)

    def _for_repeats(self, trial: Trial, now: float) -> list[Stream]:
        """Unmarked probes for a fault that may be a black hole. Only those are sent again when lost, and a quiet fault
        takes too few of the baseline's."""
        fault, aim = trial.fault, trial.fault_aim or trial.aim
        if fault is None or fault["pattern"] == QUEUE or not self._evidence.flows.needs_repeats(trial.node, now):
            return []
        if self._is_tor(trial.node) and aim.way == DOWN and self._site.fabric.egress[trial.node] == EGRESS_NONE:
            aim = aim if fault["mode"] == EATEN else Aim(BOUNCE, aim.cell)  # a routed flow might be dying at its host
        return [self.aimed(trial.node, aim, min(WATCH_RATE, 2 / fault["rate"]), 1)._replace(marked=False)]

    def _is_tor(self, node: int) -> bool:
        return self._site.fabric.first_tor <= node < len(self._site.fabric)

    def _can_loop(self, node: int) -> bool:
        return bool(self._evidence.can_loop[node])

    def aimed(self, node: int, aim: Aim, rate: float, run: int) -> Stream:
        graph = self._site.graph
        if node >= len(self._site.fabric):  # only probes over all of its links tell it from one border
            if np.isinf(self._evidence.policers.limits[LOOPBACKS, graph.peer[ports_of(graph, node, LOWER)]]).all():
                return Stream(BOUNCED, node, rate, aim.cell, run)
            top = int(domain_at(self._site.fabric, node).has_switch.argmax())
            return Stream(ROUTED, self._tor_below(top), rate, aim.cell, run)
        if aim.port != NONE and self._evidence.places.is_bundle[aim.port] and not aim.cell & PINNED:
            return self._hashed_over(aim.port, aim, rate, run)
        trial = None if self._is_tor(node) else self._trials.get(node)  # no rack is below a ToR's links
        if trial and not aim.cell & PINNED and any(map(takes_only_full_size, (trial.lead, trial.fault))):
            return self._routed_over(self._random.choice(ports_of(graph, node, LOWER)), rate, aim.cell)._replace(
                run=run
            )
        if self._site.fabric.is_empty_rack[node] and self._can_loop(node):
            return Stream(BOUNCED, node, rate, aim.cell | PINNED, run, aim.port)
        if not self._can_loop(node) or (self._is_tor(node) and aim.way != BOUNCE):
            is_at_host = aim.port != NONE and graph.far_port[aim.port] == NONE
            is_pinned = aim.port != NONE and not is_at_host and self._can_loop(node)
            if trial and not aim.cell & PINNED:
                is_pinned &= not any(it is not None and it["sort"] == FULL_SIZE for it in (trial.lead, trial.fault))
            if not is_pinned and not is_at_host and run == RUN and (flows := self._traced_flows(node, aim)):
                rate = rate if aim.port == NONE else min(rate, 2 * WATCH_RATE)  # its far end copies them all too
                return Stream(TRACED, node, rate, aim.cell, run, flows=flows)
            if not is_pinned:
                is_weak = trial and trial.stage in (Stage.quiet, Stage.lingering)
                tor = self._reached_tor_below(node) if is_weak else self._tor_below(node)
                return Stream(ROUTED, tor, rate, aim.cell, run, aim.port if is_at_host else NONE)
        is_above = aim.way == BOUNCE or self._is_tor(node)
        port = aim.port if aim.port != NONE and (not is_above or side_of(graph, aim.port) == UPPER) else NONE
        return Stream(BOUNCED if is_above else CROSSING, node, rate, aim.cell, run, port)

    def _traced_flows(self, node: int, aim: Aim, but: int = NONE) -> Flows:
        """Flows known to cross the place, if few of a rack's probes would and the loss is placed by copies. Whole runs
        that leave none there are placed by how evenly routing spreads them."""
        graph, trial = self._site.graph, self._trials.get(node)
        if self._is_tor(node) or (aim.port != NONE and self._is_tor(graph.peer[aim.port])):
            return ()  # they would all cross one ToR, whose mirror copies each twice
        ways, lower = self._site.ways[aim.port] if aim.port != NONE else 1, node
        while lower < self._site.fabric.first_tor:
            ways *= width(graph, lower := int(graph.peer[ports_of(graph, lower, LOWER)[0]]), UPPER)
        leads = [it for it in (trial.lead, trial.fault) if it is not None and it["events"] > 1] if trial else []
        is_placed = all(
            it["rate"] < GROSS_LOSS and (it["pattern"] == RANDOM or (it["pattern"], it["mode"]) == (OUTAGE, SHOWN))
            for it in leads
        )
        return self._traced.through(node, aim, but) if self._traced and is_placed and ways > SEARCH_STEP else ()

    def through(self, node: int, aim: Aim, rate: float, run: int) -> list[Stream]:
        """Streams through a switch. If one port is suspected, half go by the others. Others spread over its bundles."""
        aims = [aim] if aim.port == NONE else [aim, Aim(aim.way, aim.cell)]
        streams = list[Stream]()
        for each in aims if rate else ():
            streams.append(self.aimed(node, each, rate / len(aims), run))
            if streams[-1].kind not in HASHED:
                streams += self._over_members(node, each, rate / len(aims) / 2, run)
        return streams

    def _controls(self, trial: Trial, aim: Aim, rate: float, run: int, now: float) -> list[Stream]:
        """Probes that cross its rivals and not the suspect."""
        graph, node, switches = self._site.graph, trial.node, len(self._site.fabric)
        if node >= switches:
            return []
        streams, rival = [], trial.rival
        if rival == NONE and aim.way in (DOWN, ACROSS) and aim.port == NONE and self._is_only_looped_leaf(node):
            # Only routed probes, by way of the other leaves, tell it from all of its ToRs alike.
            below = graph.peer[ports_of(graph, node, LOWER)].tolist()
            below = self._random.sample(below, min(len(below), CONTROL_TORS))
            return [Stream(ROUTED, tor, SEARCH_STEP * rate / len(below), aim.cell & ~PINNED) for tor in below]
        if aim.port != NONE and aim.side != NONE and graph.far_port[aim.port] != NONE:
            far_port = graph.far_port[aim.port]
            others = [*ports_of(graph, peer := int(graph.owner[far_port]), side_of(graph, far_port))]
            port = self._random.choice([port for port in others if port != far_port] or [NONE])
            is_unlooped = peer < switches and not self._can_loop(peer)
            if is_unlooped and (flows := self._traced_flows(peer, Aim(aim.way, aim.cell), node)):
                streams.append(Stream(TRACED, peer, rate, aim.cell, run, flows=flows))
            elif peer < switches:
                way = BOUNCE if self._may_die_as_they_turn(trial, peer) else ACROSS
                streams.append(self.aimed(peer, Aim(way, aim.cell | PINNED, port), rate, run))
                streams += self._hashed_control(trial.lead, port, aim.cell, rate, run)
        elif rival not in (NONE, node) and rival < switches:
            is_below = graph.level[rival] > graph.level[node]
            streams += self.through(rival, Aim(BOUNCE if is_below else ACROSS, aim.cell | PINNED), rate / 2, run)
        is_far_end = aim.port != NONE and graph.peer[aim.port] == rival
        # By the other top switches too.
        if rival >= switches and (is_far_end or len(domain_at(self._site.fabric, rival).probers) == 1):
            streams.append(self.aimed(rival, Aim(BOUNCE, aim.cell | PINNED), rate, run))
        if rival >= switches and graph.level[node] == 0 and self._is_tor(node) and not aim.cell & PINNED:
            # No switch above a bare rail copies what it is sent, and a prober's firewall may spare loopbacks.
            rails = [rail for rail in graph.peer[ports_of(graph, rival, LOWER)].tolist() if rail != node]
            streams += [Stream(ROUTED, self._tor_below(rail), rate / len(rails), aim.cell, run) for rail in rails]
        if aim.side != NONE and aim.port == NONE:
            lower = node if aim.side == UPPER else int(self._random.choice(graph.peer[ports_of(graph, node, LOWER)]))
            # Once it has lost enough, only controls add to its odds. A zigzag is as good as several of these.
            has_enough = trial.wait is Wait.rival and trial.lead is not None and trial.lead["events"] > ENOUGH / 2
            round_rate = rate * (ZIGZAG_VISITS if has_enough else 1)
            if _is_held_up(trial) and self._loopbacks_have_stopped(node, aim.side, now):
                streams += self._through_twins(trial, aim, rate, run)
            elif self._is_policed(node) and (beside := self._round(node, lower, aim.cell, round_rate, run)):
                streams += beside
            elif lower < switches and self._can_loop(lower):
                streams.append(Stream(ZIGZAG, lower, rate / (2 - (trial.wait is Wait.rival)), aim.cell, run))
            elif not self._can_loop(node):
                streams += self._through_twins(trial, aim, rate, run)
            if not aim.cell & PINNED and lower == node and self._can_loop(node):
                streams.append(Stream(BOUNCED, node, rate, aim.cell, run))
            others = self._beside_waiting_neighbour(trial) if aim.side == LOWER else []
            for other in others:
                streams += self._round(node, other, aim.cell, round_rate / len(others), run)
        is_at_hosts = self._is_tor(node) and rival == node and aim.way == DOWN and trial.wait is Wait.rival
        if is_at_hosts and self._is_policed(node) and self._can_loop(node):  # no host can have lost a loopback
            streams.append(Stream(BOUNCED, node, rate, aim.cell, run))
        if aim.way == BOUNCE and (port := only_looped_uplink(self._evidence.known, node)) != NONE:
            # Only routed probes tell that link from the ToR. Its leaf's other links must be tried too.
            leaf = int(graph.peer[port])
            other = self._random.choice([at for at in ports_of(graph, leaf, LOWER) if graph.peer[at] != node] or [NONE])
            streams.append(Stream(ROUTED, node, rate, aim.cell & ~PINNED, SHORT_RUN))
            streams.append(self.aimed(leaf, Aim(ACROSS, aim.cell | PINNED, other), rate, run))
        if self._evidence.is_missed[node]:  # no loopback can show that its leaves still reach their other ToRs
            leaf = int(self._random.choice(graph.peer[ports_of(graph, node, UPPER)]))
            streams.append(Stream(ROUTED, self._tor_below(leaf), rate, aim.cell, run))
        if run == SHORT_RUN and not self._is_tor(node):  # no policer or shut link takes routed probes
            is_down_a_link = aim.port != NONE and side_of(graph, aim.port) == LOWER
            below = int(graph.peer[aim.port]) if is_down_a_link else node
            streams.append(Stream(ROUTED, self._tor_below(below), rate, aim.cell, run))
        elif run == SHORT_RUN and aim.way == BOUNCE:
            streams.append(Stream(ROUTED, node, rate, aim.cell, run))
        return streams

    def _beside_waiting_neighbour(self, trial: Trial) -> list[int]:
        """Some ToRs below a suspect, if it waits on all of those alike, and one of them on it or its level. Both may be
        faulty. That one then loses by every way, and its many probes outweigh the usual controls of the rest."""
        graph = self._site.graph
        if trial.rival != NONE or not _lacks_only_controls(trial, self._sought):
            return []
        below = graph.peer[ports_of(graph, trial.node, LOWER)].tolist()
        tried = (self._trials[node] for node in below if node in self._trials and self._is_tor(node))
        waiting = {it.node for it in tried if it.rival in (trial.node, NONE) and _lacks_only_controls(it, self._sought)}
        others = [node for node in below if node not in waiting] if waiting else []
        return self._random.sample(others, min(len(others), CONTROL_TORS))

    def _loopbacks_have_stopped(self, node: int, side: int, now: float) -> bool:
        """Whether no neighbour on that side passes loopbacks now. Learning that they never will takes seconds."""
        graph = self._site.graph
        peers = [peer for peer in graph.peer[ports_of(graph, node, side)].tolist() if peer < self._site.nodes]
        passed_at = self._evidence.links.table["passed_at"]
        return all(passed_at[ports_of(graph, peer)].max() < now - SHUT_S for peer in peers)

    def _awaits_twins(self, trial: Trial) -> bool:
        """Whether only a whole layer rivals a switch above the racks that no loopback visits. Few of its controls may
        cross that layer, and its own traced flows would outweigh them."""
        lead = trial.lead
        has_enough = lead is not None and lead["pattern"] == RANDOM and lead["events"] > LEAST_EVENTS
        is_unlooped = trial.node < self._site.fabric.first_tor and not self._can_loop(trial.node)
        is_rivalled = has_enough and is_unlooped and trial.wait is Wait.rival and trial.rival == NONE
        return bool(is_rivalled and self._traced_flows(trial.node, trial.aim))

    def _through_twins(self, trial: Trial, aim: Aim, rate: float, run: int) -> list[Stream]:
        """Routed probes that meet its neighbours on the aim's side, and come to them by other switches. The
        suspect's own are most of what those neighbours get, so nothing else shows that they do not all lose alike.
        A few twins get them only once that has held up random losses: whole runs are placed there by how evenly
        routing spreads them."""
        graph, node, lead = self._site.graph, trial.node, trial.lead
        peer = int(graph.peer[ports_of(graph, node, aim.side)].min())
        twins = graph.peer[ports_of(graph, peer, 1 - aim.side)].tolist() if peer < len(self._site.fabric) else []
        twins = [twin for twin in twins if node != twin < len(self._site.fabric)]
        is_random = lead is not None and lead["pattern"] == RANDOM and lead["rate"] < GROSS_LOSS
        if twins and is_random and self._awaits_twins(trial):  # a twin with no traced flows gets few of a rack's
            twins, each = self._random.choices(twins, k=2 * CONTROL_TORS), 2.0 * WATCH_RATE
        elif len(twins) > CONTROL_TORS:
            twins, each = self._random.sample(twins, CONTROL_TORS), min(rate / CONTROL_TORS, 2 * WATCH_RATE)
        else:
            twins, each = twins * _is_held_up(trial), min(2 * rate, FULL_RATE / CONTROL_TORS)
        return [self.aimed(twin, Aim(aim.way, aim.cell & ~PINNED), each, run) for twin in twins]

    def _may_die_as_they_turn(self, trial: Trial, peer: int) -> bool:
        """Whether the trial's heavy loss is of loopbacks that turn at a link's lower end. Only others that turn there
        can clear it."""
        is_loud = trial.lead is not None and trial.lead["rate"] > LOUD and trial.lead["events"] > ENOUGH
        is_below = self._site.graph.level[peer] > self._site.graph.level[trial.node]
        return bool(is_loud and is_below and trial.aim.way == ACROSS and trial.rival == peer)

    def _hashed_control(self, lead: np.void | None, port: int, cell: int, rate: float, run: int) -> list[Stream]:
        """A hashed stream over another link of a bundle's far end. A member's fault may spare pinned loopbacks, and
        then it shows nothing that they are spared elsewhere too."""
        if lead is None or port == NONE or not lead["sort"] & UNPINNED:
            return []
        return [self._hashed_over(port, Aim(way_over_link(self._site.graph, lead), cell), 2 * rate, run)]

    def _is_only_looped_leaf(self, node: int) -> bool:
        graph = self._site.graph
        if graph.level[node] < 0 or self._site.fabric.rank[node] != self._site.fabric.levels - 2:
            return False
        port = ports_of(graph, node, LOWER)[0]
        return bool(only_looped_uplink(self._evidence.known, int(graph.peer[port])) == graph.far_port[port])

    def _round(self, node: int, lower: int, cell: int, rate: float, run: int) -> list[Stream]:
        """Control streams that go round the suspect. A zigzag passes the suspect too, and takes the few copies that it
        may make. These go to another switch below one of its upper neighbours, or to its `lower` one by another way."""
        graph, switches = self._site.graph, len(self._site.fabric)
        if lower >= switches or graph.level[lower] == 0:
            return []
        ports = [*ports_of(graph, lower, UPPER)]
        if lower == node:
            ports = graph.far_port[ports_of(graph, graph.peer[self._random.choice(ports)], LOWER)].tolist()
        ports = [port for port in ports if node not in (graph.owner[port], graph.peer[port])]
        ports = [port for port in ports if self._can_loop(graph.owner[port]) and self._can_loop(graph.peer[port])]
        ports = self._random.sample(ports, min(len(ports), 2))
        return [Stream(BOUNCED, int(graph.owner[port]), rate / len(ports), cell, run, port) for port in ports]

    def _tor_below(self, node: int) -> int:
        while node < self._site.fabric.first_tor:
            node = int(self._random.choice(self._site.graph.peer[ports_of(self._site.graph, node, LOWER)]))
        return node

    def _reached_tor_below(self, node: int) -> int:
        """A ToR below the node that probes still reach, if one is found. Probes for a rack that is cut off neither show
        quiet loss above it, nor rule it out."""
        reached_at = self._evidence.links.reached_at
        for _ in range(TOR_DRAWS):
            if reached_at[tor := self._tor_below(node)] >= reached_at.max() - SILENT_S:
                break
        return tor

    def of_watch(self, node: int, way: int, traffic: int) -> list[Stream]:
        """Single large probes, each of which counts in full towards `healthy`. A ToR whose hosts seldom answer cannot
        earn that, and gets runs: in those its numbering of its copies shows a drop without any reply."""
        is_routed = self._is_tor(node) and way != BOUNCE
        is_mute = is_routed and self._evidence.baselines.is_mute(node)
        aim = Aim(way, SORTS * traffic + LARGE + PINNED * (not is_routed))
        is_answered, rack = is_routed and not is_mute, node - self._site.fabric.first_tor
        rate = WATCH_RATE / (max(float(self._evidence.baselines.passing[rack]), SMALL_SHARE) if is_answered else 1)
        if not (is_routed or self._can_loop(node)):
            return []
        stream = self.aimed(node, aim, rate, RUN if is_mute else 1)
        if is_routed or not self._site.is_bundled_upwards[node]:
            return [stream]
        return [Stream(HOMEWARD, node, rate, aim.cell & ~PINNED, 1)] + [stream] * (not self._is_tor(node))

    def _detours(self, port: int, cell: int) -> list[Stream]:
        """Loopbacks over that link, and as a control over another of its switch, both from the other's far end."""
        graph, states = self._site.graph, self._evidence.links.table["state"]
        ports = np.array(ports_of(graph, graph.owner[port], LOWER))
        is_usable = (graph.peer[ports] != graph.peer[port]) & self._evidence.can_loop[graph.peer[ports]]
        others = ports[is_usable & (np.maximum(states[ports], states[graph.far_port[ports]]) < State.shut)].tolist()
        if not others:
            return []
        other = self._random.choice(others)
        return [Stream(DETOUR, int(graph.peer[other]), TEST_RATE, cell, SHORT_RUN, via) for via in (port, other)]

    def of_side_links(self, now: float) -> list[Stream]:
        """Streams over each side link that has just lost unmarked loopbacks, and is not known to be faulty."""
        evidence, side, states = self._evidence, self._evidence.side_links, self._evidence.links.table["state"]
        is_sought = evidence.can_loop[side.ends].all(axis=0) & ~side.have_faults(evidence.known)
        is_sought &= np.maximum(states[side.ports], states[self._site.graph.far_port[side.ports]]) < State.blocked
        losing = np.argwhere((side.lost_at > now - SILENT_S / 2) & is_sought[:, None]).tolist()
        rate, streams = FULL_RATE / SEARCH_STEP / max(2, len(losing)), []
        for link, traffic in losing:  # from both ends, since each may have other probers
            for port in (int(side.ports[link]), int(self._site.graph.far_port[side.ports[link]])):
                node = int(self._site.graph.owner[port])
                streams.append(Stream(CROSSING, node, rate, SORTS * traffic + LARGE + PINNED, RUN, port))
        return streams

    def of_links(self) -> list[Stream]:
        """The probes that test the troubled links. Each test goes down a link and back up it. Routed probes tell
        whether one that is blocked is dead."""
        graph, links, streams = self._site.graph, self._evidence.links, list[Stream]()
        lower_ends = np.where(
            graph.level[graph.peer[links.troubled]] > graph.level[graph.owner[links.troubled]],
            graph.far_port[links.troubled],
            links.troubled,
        )
        is_unsettled = links.table["state"][links.troubled] <= State.blocked
        unsettled, traffic = {*lower_ends[is_unsettled].tolist()}, self._random.randrange(self._site.classes)
        for port in np.unique(lower_ends).tolist():
            rate = (
                TEST_RATE * min(1, ENOUGH / len(unsettled)) if port in unsettled else TEST_RATE / ENOUGH * SEARCH_STEP
            )
            streams.append(Stream(BOUNCED, int(graph.owner[port]), rate, SORTS * traffic, SHORT_RUN, port))
        streams += [Stream(BOUNCED, tor, TEST_RATE, 0, 1) for tor in self._evidence.starved.untested]
        streams += [stream for port in links.out_of_reach() for stream in self._detours(port, SORTS * traffic)]
        nodes = {
            *graph.owner[lower_ends[is_unsettled & (links.table["deaths"][links.troubled] >= BLOCKING_DEATHS)]].tolist()
        }
        rate = WATCH_RATE / max(2, len(nodes) / SEARCH_STEP)
        return streams + [Stream(ROUTED, self._tor_below(node), rate, SORTS * traffic, 1) for node in sorted(nodes)]
