"""Measures a mirror's policer: loopbacks are sent through its switch at rising rates, until their copies fall short.

They are large, as most of a trial's are, since some policers count bits. They leave in runs, as a trial's do.
"""

import math
from collections import Counter
from typing import NamedTuple

from hopsight.base.inputs import BadInput
from hopsight.plan.rounds import RUN
from hopsight.preflight.probes import Probe, Test
from hopsight.preflight.report import Report
from hopsight.preflight.survey import BURST, LEAST_OF_BURST, SETTLE_S, Survey, Wire
from hopsight.topology.schema import LEAST_LIMIT

FIRST_RATE, RATE_STEP = 400, 4  # chosen: the first is under any limit that can be stated, with egress copies too
FIRST_S = 2.0  # derived: at that rate, so that a mirror's ordinary loss is known to a few percent
STEP_S = 0.5  # derived: with a fifth too many, a policer that saves a tenth of a second runs dry in this time
LONG_S = 4.0  # chosen: the same for one that saves seconds, before anything is said of a limit
LATEST_S = 8.0  # chosen: the longest wait for copies that keep coming
SAME_SHARE = 0.85  # chosen: of another rate. A smaller difference may be chance


class Flood(NamedTuple):
    """What one flood measured, all in packets a second."""

    probes: float
    copies: float  # from the switch
    others: float  # the most from any other switch

    @property
    def each(self) -> float:
        return self.copies / self.probes


class Unmeasured(Exception):
    """Why a limit was not measured."""


def rates_up_to(most: int) -> list[int]:
    """The rates to try after the first."""
    steps = math.ceil(math.log(most / FIRST_RATE, RATE_STEP))
    return [min(FIRST_RATE * RATE_STEP**step, most) for step in range(1, steps + 1)]


def seconds_for_each(most: int) -> float:
    return FIRST_S + len(rates_up_to(most)) * (2 * STEP_S + SETTLE_S) + LONG_S + STEP_S + 2 * SETTLE_S


def measure_limits(survey: Survey, wire: Wire, most: int, report: Report, may_lose_copies: bool = False) -> None:
    """Measures the limits after the survey, one switch at a time. None is flooded that may hand IP-in-IP to its
    processor. If the capture `may_lose_copies` unnoticed, another switch's copies must show that it was keeping up."""
    names, back = survey.fabric.names, Counter(p.route[0] for p in survey.probes if p.test == Test.burst and p.answer)
    for switch in (switch for switch in survey.switches if names[switch] in survey.erspan):
        try:
            if back[switch] < LEAST_OF_BURST * BURST:
                raise Unmeasured("too few loopbacks come back from it")
            _measure(survey, wire, switch, most, report, may_lose_copies)
        except Unmeasured as why:
            report.add("limit_untested", [names[switch]], f"its mirror's limit was not measured, since {why}")


def _measure(survey: Survey, wire: Wire, switch: int, most: int, report: Report, may_lose_copies: bool) -> None:
    first, stated = _flood(survey, wire, switch, FIRST_RATE, 0, FIRST_S), int(survey.fabric.stated_limits[switch])
    if (delivered := min(first.each / max(math.ceil(SAME_SHARE * first.each), 1), 1)) < 1 / 2:
        raise Unmeasured("most of its copies are missing even at a low rate")

    def passed(flood: Flood) -> int:
        return int(float(f"{flood.copies / delivered:.2g}"))

    def is_policed(flood: Flood) -> bool:
        return flood.each < SAME_SHARE * first.each

    for rate in rates_up_to(most):
        if is_policed(last := _flood(survey, wire, switch, rate, STEP_S, STEP_S)):
            break
    if is_policed(last) or 0 < stated < SAME_SHARE * passed(last):
        last = _flood(survey, wire, switch, rate, LONG_S, STEP_S)
    if may_lose_copies and is_policed(last) and SAME_SHARE * last.others < last.copies:
        raise Unmeasured("it may be the capture that loses its copies")
    _judge(survey.fabric.names[switch], stated, passed(last), is_policed(last), report)


def _judge(name: str, stated: int, passed: int, is_policed: bool, report: Report) -> None:
    if 0 < stated < SAME_SHARE * passed:
        text = f"its mirror passes more than its `mirror.limit` of {stated:,}, so `hopsight plan` gives too low a peak"
        report.add("limit_exceeded", [name], text, "Load the policer that `hopsight mirror-config` prints")
    elif not is_policed:
        report.add("limit_not_met", [name], "no limit of its mirror showed. A higher --limits may find one")
    elif passed < LEAST_LIMIT:
        text = f"its mirror passes under {LEAST_LIMIT:,} copies a second, which is too few for most alerts"
        report.add("mirror_limited", [name], text, "Raise the mirror's rate limit")
    elif stated and passed > SAME_SHARE * stated:
        report.add("limit_as_stated", [name], f"its mirror passes its `mirror.limit` of {stated:,} copies a second")
    else:
        report.limits[name], text = passed, f"its mirror passes about {passed:,} copies a second"
        change = "Raise its policer, or use the topology that --out writes" if stated else ""
        report.add("limit_measured", [name], text + f", and the topology says {stated:,}" * bool(stated), change)


def _flood(survey: Survey, wire: Wire, switch: int, rate: int, lead_s: float, counted_s: float) -> Flood:
    """Floods a switch at that rate. A lead uses up what the policer has saved, and only the rest is counted. Each of
    the two is one probe, sent over and over. Only its outer layer is marked, so most switches copy nothing on its way
    home."""
    traffic, lot = next(iter(survey.probing.classes.values())), min(RUN, math.ceil(rate / 100))
    probes = [Probe(Test.flood, (switch,), (traffic.mark, traffic.dscp), is_large=True) for _ in range(2)]
    (lead, counted), lots = survey.packets_of(probes), round(counted_s * rate / lot)
    answers, copies = 0, Counter[str]()

    def exchange(packets: list[bytes], seconds: float) -> None:
        nonlocal answers
        try:
            answered, by_switch = survey.count_for(counted, *wire.exchange(packets, seconds))
        except BadInput as error:
            raise Unmeasured(f"at {rate:,} probes a second, {error}") from error
        answers += answered
        copies.update(by_switch)

    for _ in range(round(lead_s * rate / lot)):
        exchange([lead] * lot, lot / rate)
    began_at = wire.now
    for _ in range(lots):
        exchange([counted] * lot, lot / rate)
    ended_at, before = wire.now, -1
    exchange([], SETTLE_S - STEP_S)
    while before < copies.total() and wire.now < ended_at + LATEST_S:
        before = copies.total()
        exchange([], STEP_S)
    if answers < LEAST_OF_BURST * lot * lots:
        raise Unmeasured("too few loopbacks come back from it")
    own, others, seconds = copies.pop(survey.fabric.names[switch], 0), max([0, *copies.values()]), ended_at - began_at
    return Flood(lot * lots / seconds, own / seconds, others / seconds)
