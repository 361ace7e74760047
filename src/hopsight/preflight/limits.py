"""Measures a mirror's policer: loopbacks are sent through its switch at rising rates, until their copies fall short."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from hopsight.preflight.probes import Probe, Test
from hopsight.preflight.report import Report
from hopsight.preflight.survey import BURST, LEAST_OF_BURST, SETTLE_S, Survey, Wire
from hopsight.topology.schema import LEAST_LIMIT

FIRST_RATE, RATE_STEP = 400, 4  # chosen: the first is under any limit that can be stated, with egress copies too
FLOOD_S, LOT_S = 0.5, 0.01  # derived: with a third too many, a policer that saves a tenth of a second runs dry in time
SHORT_SHARE = 0.75  # chosen: of the copies that came at the first rate. With fewer, they are being policed
SAME_SHARE = 0.85  # chosen: a measured limit that is so near the stated one is that one


class Flood(NamedTuple):
    """All but `answered` are a second."""

    probes: float
    answered: float  # their share
    copies: float  # from the switch
    others: float  # the most from any other switch


def rates_up_to(most: int) -> list[int]:
    steps = math.ceil(math.log(most / FIRST_RATE, RATE_STEP))
    return [min(FIRST_RATE * RATE_STEP**step, most) for step in range(steps + 1)]


def seconds_for_each(most: int) -> float:
    return len(rates_up_to(most)) * (2 * FLOOD_S + SETTLE_S)


def measure_limits(survey: Survey, wire: Wire, most: int, report: Report, may_lose_copies: bool = False) -> None:
    """After the survey, and one switch at a time. None is flooded that may hand IP-in-IP to its processor.
    If the capture `may_lose_copies` unnoticed, another switch's copies must show that it was keeping up."""
    names, back = survey.fabric.names, Counter(p.route[0] for p in survey.probes if p.test == Test.burst and p.answer)
    for switch in (switch for switch in survey.switches if names[switch] in survey.erspan):
        floods = list(_floods(survey, wire, switch, most)) if back[switch] >= LEAST_OF_BURST * BURST else []
        if not floods or floods[-1].answered < LEAST_OF_BURST or not floods[0].copies:
            text = "its mirror's limit was not measured, since too few loopbacks or copies come back from it"
            report.add("limit_untested", [names[switch]], text)
        elif may_lose_copies and _is_short(floods[0], last := floods[-1]) and SAME_SHARE * last.others < last.copies:
            text = "its mirror's limit was not measured, since it may be the capture that loses its copies"
            report.add("limit_untested", [names[switch]], text)
        else:
            _judge(names[switch], int(survey.fabric.stated_limits[switch]), floods, report)


def _judge(name: str, stated: int, floods: list[Flood], report: Report) -> None:
    passed = int(float(f"{floods[-1].copies:.2g}"))
    is_policed, is_above = _is_short(floods[0], floods[-1]), 0 < stated < SAME_SHARE * passed
    if is_above:
        text = f"its mirror passes more than its `mirror.limit` of {stated:,}, so `hopsight plan` gives too low a peak"
        report.add("limit_exceeded", [name], text, "Load the policer that `hopsight mirror-config` prints")
    elif not is_policed:
        report.add("limit_not_met", [name], "its mirror passed all that was sent. A higher --limits may find a limit")
    elif passed < LEAST_LIMIT:
        text = f"its mirror passes under {LEAST_LIMIT:,} copies a second, which is too few for most alerts"
        report.add("mirror_limited", [name], text, "Raise the mirror's rate limit")
    elif stated and passed > SAME_SHARE * stated:
        report.add("limit_as_stated", [name], f"its mirror passes its `mirror.limit` of {stated:,} copies a second")
    else:
        report.limits[name], text = passed, f"its mirror passes about {passed:,} copies a second"
        change = "Raise its policer, or use the topology that --out writes" if stated else ""
        report.add("limit_measured", [name], text + f", and the topology says {stated:,}" * bool(stated), change)


def _is_short(first: Flood, flood: Flood) -> bool:
    return flood.copies / flood.probes < SHORT_SHARE * first.copies / first.probes


def _floods(survey: Survey, wire: Wire, switch: int, most: int) -> Iterator[Flood]:
    """They end with the first that loses copies or loopbacks."""
    first = None
    for rate in rates_up_to(most):
        yield (flood := _flood(survey, wire, switch, rate))
        first = first or flood
        if flood.answered < LEAST_OF_BURST or not first.copies or _is_short(first, flood):
            return


def _flood(survey: Survey, wire: Wire, switch: int, rate: int) -> Flood:
    """Its first half uses up what the policer has saved, and only the second is counted. Each half is one probe, sent
    over and over. Only its outer layer is marked, so most switches copy nothing on its way home."""
    traffic, lot, lots = next(iter(survey.probing.classes.values())), math.ceil(rate * LOT_S), round(FLOOD_S / LOT_S)
    answers, copies = list[bytes](), list[bytes]()
    for _ in range(2):
        probe, began_at = Probe(Test.flood, (switch,), (traffic.mark, traffic.dscp)), wire.now
        packets = survey.packets_of([probe]) * lot
        for _ in range(lots):
            for kept, more in zip((answers, copies), wire.exchange(packets, LOT_S), strict=True):
                kept += more
    seconds = wire.now - began_at
    for kept, more in zip((answers, copies), wire.exchange([], SETTLE_S), strict=True):
        kept += more
    answered, by_switch = survey.count_for(probe, answers, copies)
    own, others = by_switch.pop(survey.fabric.names[switch], 0), max(by_switch.values(), default=0)
    return Flood(lot * lots / seconds, answered / (lot * lots), own / seconds, others / seconds)
