"""Runs one experiment for each part of an alert, from its page until its table has answered every comparison."""

import math
from dataclasses import dataclass, replace
from random import Random
from typing import Any

import numpy as np

from hopsight.base.records import Loss, Part
from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import SHOWN
from hopsight.localizer.inference.experiment.findings import DETAILS, Findings
from hopsight.localizer.inference.experiment.rate import Rate
from hopsight.localizer.inference.experiment.repeats import change_in_loss
from hopsight.localizer.inference.experiment.table import chip_mates_across
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import QUEUE, RANDOM
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.tuning import (
    BACKGROUND,
    CLEAR_ODDS,
    FULL_RATE,
    LEAST_EVENTS,
    RECENT_S,
    SILENT_S,
    WATCH_RATE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, NONE, UP, UPPER, ports_of, side_of

LONGEST_S = 9.0  # derived: a page has 10 s to become precise
READING_S = RECENT_S / 2  # chosen: between two readings of a table; about as often as orders change
MOST_AT_ONCE = 6  # measured: among many faults; the others wait their turn
TELLING_S = 3.0  # chosen: a detail waits so long for the others, so that one update says them all
ARM_LOSSES, ARM_RATES = 20.0, (240, WATCH_RATE)  # chosen: an arm's losses a second, and its least and most probes
ENOUGH_SAMPLES = 16  # derived: a rate from so many losses is out by a factor of 2 once in 100
ROUGH_SHARE = 0.6959  # derived: the low end of a rate from 35 losses, which chance alone leaves open by a factor of 2
FEW_SHARE = 0.46  # derived: the same from 9 losses
RATE_CHANGE = 2.5  # chosen: an alert is updated when its loss has grown by this factor, or a rough one has shrunk by it


@dataclass
class Experiment:
    subject: tuple  # the page and the place that it is for
    began_at: float
    read_at: float = -math.inf
    told_at: float = -math.inf  # when it last gave a detail
    rated_at: float = -math.inf  # and a rate from other probes than the one before
    fell_at: float = -math.inf  # it has told a lower rate, of the probes from then on
    is_over: bool = False


class Experiments(dict[int, Experiment]):
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._graph, self._random = evidence, evidence.site.graph, Random(0)

    def news(
        self, trial: Trial, fault: np.void, said: Part, page: int, now: float, are_many: bool = False
    ) -> dict[str, Any]:
        """The fields of that part which its table now shows to be otherwise, if it is time to say so. It also gives
        the trial the arms that are still needed. Once the experiment is over, only a new proof has the table read.
        Where faults `are_many`, it may have to wait for other experiments to end."""
        run = self.get(trial.node)
        if not run or run.subject != (page, said.place):
            if are_many and self._running(now) >= MOST_AT_ONCE:
                return {}
            run = self[trial.node] = Experiment((page, said.place), now, told_at=now, rated_at=now)
        reading_s = READING_S * self._evidence.site.batching
        is_new = now < run.began_at + LONGEST_S + 2 * reading_s and not (are_many and run.is_over)
        is_proved_anew = trial.proof is not None and trial.proof.at > run.read_at
        if now < run.read_at + reading_s * (4 if run.is_over else 1) or not (is_new or is_proved_anew):
            return {}
        findings, run.read_at = Findings(self._evidence, fault, now), now
        fields = findings.fields(said)
        wanted = [] if run.is_over or now > run.began_at + LONGEST_S else self._arms(trial, fault, findings, said)
        was_over, run.is_over = run.is_over, not wanted
        trial.arms, trial.arms_until = wanted, now + 2 * reading_s
        if findings.belies(said):
            return {}  # it takes a proof to widen an alert
        is_due = not was_over and (run.is_over or now > run.told_at + TELLING_S)
        is_news = is_due and any(fields[name] != getattr(said, name) for name, _ in DETAILS.values())
        if said.may_be_whole_switch and findings.of["link"].shown and findings.of["link"].arms:
            is_news, fields["either"] = True, None
        # Without loopbacks, what is lost with its copy is placed only while a count of replies can tell.
        peers = self._graph.peer[ports_of(self._graph, trial.node)]
        can_loop = self._evidence.can_loop[[trial.node, *peers[peers < len(self._evidence.site.fabric)]]].all()
        is_placed = (fault["pattern"], fault["mode"]) == (RANDOM, SHOWN) or can_loop
        repeat = findings.rate_since(run.rated_at) if is_placed and now > run.rated_at + SILENT_S / 2 else None
        if repeat and _has_fallen(
            said, repeat, least_change(repeat.loss) if is_new and is_rough(said) else WIDE_MARGIN
        ):
            rate: Rate | None = repeat
            run.fell_at, run.rated_at = run.rated_at, now
        elif is_news and findings.rate:
            is_alike = 1 / RATE_CHANGE < findings.rate.loss.estimate / said.share_lost < RATE_CHANGE
            rate = findings.rate if is_alike else None  # a rise takes a proof too, since it may be a neighbour's
        else:
            return {}
        run.told_at = now
        return _with_rate(fields, rate, said)

    def _running(self, now: float) -> int:
        return sum(not run.is_over and now < run.began_at + LONGEST_S for run in self.values())

    def fields(self, node: int, findings: Findings, said: Part, page: int) -> dict[str, Any]:
        """That part's fields by a new proof's table. The probes behind a rate that was taken back give no other."""
        run, fields = self.get(node), findings.fields(said)
        if not run or run.subject != (page, said.place) or run.fell_at == -math.inf:
            return fields
        return _with_rate(fields, findings.rate_since(run.fell_at), said)

    def _arms(self, trial: Trial, fault: np.void, findings: Findings, said: Part) -> list[tuple[Aim, float]]:
        """Probes like the lost ones, and for each open comparison some that differ in that respect alone. None goes by
        a link that stops loopbacks, and none to a full queue: such loss would be the experiment's own doing."""
        own, is_tor = trial.fault_aim or trial.aim, trial.node >= self._evidence.site.fabric.first_tor
        own = Aim(own.way, own.cell, own.port if fault["port"] == NONE else int(fault["port"]))
        if fault["pattern"] == QUEUE or said.kind == "down" or (own.port != NONE and not self._passes(own.port)):
            return []
        if self._evidence.site.rates.marked < FULL_RATE:
            return []  # the operator's budget is less than one new suspect needs
        others, is_open = list[Aim](), {name for name, finding in findings.of.items() if finding.is_open}
        if "class" in is_open and not said.traffic_class:
            cells = range(own.cell % SORTS, self._evidence.site.classes * SORTS, SORTS)
            others += [replace(own, cell=cell) for cell in cells if cell != own.cell]
        if "size" in is_open and not said.large_packets and (own.way != UP or own.cell & PINNED):  # a reply is small
            others.append(replace(own, cell=own.cell ^ LARGE))
        if "direction" in is_open and said.direction == "any" and not (said.large_packets or findings.of["size"].shown):
            is_uplink = own.port != NONE and side_of(self._graph, own.port) == UPPER
            way = ACROSS if not is_tor else BOUNCE if is_uplink else DOWN
            others.append(Aim(way, own.cell // SORTS * SORTS + PINNED * (way != DOWN), own.port))
        if is_open & {"link", "chip"} and own.port != NONE and (ports := self._beside(own.port, "link" in is_open)):
            others.append(replace(own, port=self._random.choice(ports)))
        if (
            "link" in is_open
            and not is_tor
            and (ports := [*filter(self._passes, chip_mates_across(self._graph, own.port))])
        ):
            others.append(Aim(ACROSS, own.cell | PINNED, self._random.choice(ports)))
        if not others and findings.rate and findings.rate.samples >= ENOUGH_SAMPLES:
            return []
        rate = float(np.clip(ARM_LOSSES / max(said.share_lost, 1e-9), *ARM_RATES))
        return [(aim, rate) for aim in (own, *others)]

    def _beside(self, port: int, is_link: bool) -> list[int]:
        """The ports of its side with which that link, or else its chip, is compared."""
        graph = self._graph
        side = [
            at for at in ports_of(graph, graph.owner[port], side_of(graph, port)) if at != port and self._passes(at)
        ]
        mates = [at for at in side if graph.chip[at] == graph.chip[port]]
        return mates or side if is_link else [at for at in side if at not in mates]

    def _passes(self, port: int) -> bool:
        """Where no loopback gets, the arms are routed, and routing goes round a shut link."""
        graph, states = self._graph, self._evidence.links.table["state"]
        if (far_port := int(graph.far_port[port])) == NONE or not self._evidence.can_loop[graph.owner[port]]:
            return True
        return bool(states[port] == states[far_port] == State.passing)


def _with_rate(fields: dict[str, Any], rate: Rate | None, said: Part) -> dict[str, Any]:
    """The fields with that rate and its arms, or else with those that were `said`."""
    rated = rate.arms if rate else [arm for arm in said.arms if arm.compares == "rate"]
    arms = rated + [arm for arm in fields["arms"] if arm.compares != "rate"]
    return fields | {"loss": rate.loss if rate else said.loss, "arms": arms}


def _has_fallen(said: Part, repeat: Rate, factor: float) -> bool:
    """Whether the rate has fallen, by probes sent after it was said. A fault's last few losses don't count."""
    later = said.model_copy(update={"loss": repeat.loss, "arms": repeat.arms})
    if repeat.loss.high == 1 and said.loss and said.loss.high < 1:
        return False  # some of its losses no longer show
    goes_on = repeat.samples > LEAST_EVENTS - 1 / 2 and np.ptp(repeat.lost_at) > SILENT_S / 2
    goes_on = goes_on and odds_against(repeat.loss.estimate, BACKGROUND, repeat.samples) > 2 * CLEAR_ODDS
    return bool(goes_on and factor * max(change_in_loss(said, later), later.share_lost / said.share_lost) < 1)


def least_change(later: Loss) -> float:
    """The factor by which a later rate must differ to be told. One from a few outages is often out by RATE_CHANGE."""
    return RATE_CHANGE if later.low > FEW_SHARE * later.estimate else WIDE_MARGIN


def is_rough(said: Part) -> bool:
    """Whether a part's rate is from only a few losses, which by chance may make it several times too high."""
    return bool(said.loss and said.loss.low < min(ROUGH_SHARE * said.loss.estimate, 1 / 2))
