"""Promise 4, first half: loss on a covered switch is alerted in time, and the alert lasts as long as the fault."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.limits import NOTICE_S, QUIET_RATE, RESOLVE_S
from hopsight_lab.checks.matching import causes_of, names, steps, tells
from hopsight_lab.checks.reach import needs_missing_loopback, visited_by_loopbacks
from hopsight_lab.record.record import Alert, Episode, Fault, Record

FLAPPING_S = 28  # the 30 s of clean probes that an all-clear takes, less the time to hear of a new spell
TOO_SOON_S = 10  # an all-clear takes 30 s of clean probes; of so few after a fault's end, none can be true


def alerts_in_time(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    for episode, seconds in times_to_alert(record):
        if episode.start + seconds > downtime.at(episode.ends).deadline(episode.start, episode.spec.within):
            first = next((a for a in record.claims if a.seen_at >= episode.start and a.switch in episode.ends), None)
            instead = f"; first came {first}" if first and not tells(first, episode) else ""
            when = "never alerted" if math.isinf(seconds) else f"alerted after {seconds:.1f} s"
            yield f"{episode} was {when}{instead}"


def every_fault_alerted(record: Record) -> Iterator[str]:
    """An alert that never comes, or never pages though that is due, is a wrong answer and not a slow one."""
    for episode, seconds in times_to_alert(record):
        if math.isinf(seconds):
            yield f"{episode} never got the alert that is due"


def times_to_alert(record: Record) -> list[tuple[Episode[Any], float]]:
    """The wait for each event that must be alerted, unless a true alert for an earlier one already says as much."""
    times = []
    for episode in filter(record.must_alert, record.alertable):
        earlier = record.open_alert(episode.spec.switch, episode.start)
        if not (earlier and tells(earlier, episode) and causes_of(record, earlier)):
            times.append((episode, time_to_alert(record, episode)))
    return times


def time_to_alert(record: Record, episode: Episode[Any]) -> float:
    """The seconds until an alert has the severity that is due; infinite if none ever has."""
    waits = (alert.seen_at - episode.start for alert in record.claims if tells(alert, episode))
    return min((wait for wait in waits if wait >= 0), default=math.inf)


def no_false_all_clear(record: Record) -> Iterator[str]:
    """Once a fault is overdue its alert may not resolve, whatever has failed. One that is taken back earlier, or by
    an update, must be there again when it is due. The two ends of a link may stand in for each other.
    In a strict record no alert may resolve during its fault, even one that is not due."""
    downtime = Downtime(record)
    for fault in record.faults if record.is_strict else ():
        for before, after in steps(record, fault):
            if (
                after.state == "resolved"
                and names(before, fault)
                and fault.start < before.seen_at < after.seen_at < fault.end
            ):
                yield f"{after} comes {fault.end - after.seen_at:.1f} s before the end of {fault}"
    for fault in filter(record.must_alert, record.faults):
        due = downtime.at(fault.ends).deadline(fault.start, fault.spec.within)
        for before, after in steps(record, fault):
            if after.state == "resolved" and after.seen_at >= fault.start + fault.spec.within:
                moment, ends = after.seen_at, fault.ends - {after.switch}
            else:
                moment, ends = max(after.seen_at, due), fault.ends
            during = fault.start <= after.seen_at and moment <= fault.end
            if during and names(before, fault) and not any(tells(record.open_alert(e, moment), fault) for e in ends):
                yield f"{after} is a false all-clear for {fault}"


def no_all_clear_between_spells(record: Record) -> Iterator[str]:
    """Events that differ only in their times, with short pauses between them, are spells of one flapping fault. Once it
    has an alert, that may not resolve before the last spell, even if no spell is due an alert by itself."""
    spells = defaultdict[str, list[Fault]](list)
    for fault in sorted(record.faults, key=lambda fault: fault.start):
        spells[fault.spec.model_dump_json(exclude={"at", "lasts", "expect", "within"})].append(fault)
    for spell, following in (pair for alike in spells.values() for pair in pairwise(alike)):
        for before, after in pairwise(record.history_of(spell.spec.switch)):
            is_between = spell.end < after.seen_at < following.start < spell.end + FLAPPING_S
            if is_between and after.state == "resolved" and names(before, spell):
                yield f"{after} is a false all-clear, {after.seen_at - spell.end:.0f} s after {spell}, which comes back"


def alerts_resolve(record: Record) -> Iterator[str]:
    """Later trouble at the switch excuses it. Congestion does so only if the alert says congestion. The clock stops
    while probes cannot cross the part. In a strict record only a later fault or congestion excuses it."""
    downtime = Downtime(record)
    causes = record.faults + [episode for episode in record.of_kind("congestion") if episode.spec.rate > QUIET_RATE]
    hindrances = record.mirror_trouble + record.of_kind("host_down", "switch_off", "maintenance")
    trouble = causes if record.is_strict else causes + hindrances
    for cause in causes:
        due = downtime.at(cause.ends).deadline(cause.end, RESOLVE_S)
        for gap in () if record.is_strict else sorted(_unprobed(record, cause), key=lambda gap: gap.start):
            if gap.start < due and cause.end < gap.end:
                left_s = min(due - max(gap.start, cause.end) + NOTICE_S, RESOLVE_S)  # its return must first be noticed
                due = max(due, downtime.deadline(gap.end, left_s))
        if not record.coverage or due > record.coverage[-1].seen_at:
            continue
        for switch in sorted({alert.switch for alert in record.claims if names(alert, cause)}):
            if alert := record.open_alert(switch, due):
                later = (
                    other for other in trouble if switch in other.ends and other.start < due and cause.end < other.end
                )
                if not any(other.spec.kind != "congestion" or alert.kind == "congestion" for other in later):
                    yield f"{alert} was still open {due - cause.end:.0f} s after the end of {cause}"


def no_unprobed_all_clear(record: Record) -> Iterator[str]:
    """A part that is taken out of reach while it is faulty, or just afterwards, is not shown sound until it is back."""
    for fault in record.faults:
        switched_off = [off for off in record.of_kind("switch_off") if off.switches == fault.switches]
        for gap in switched_off + _unprobed(record, fault):
            still_meets_resets = gap.spec.kind == "decap_limit" and fault.spec.per_bytes
            if fault.start < gap.start <= fault.end + TOO_SOON_S and not still_meets_resets:
                for before, after in steps(record, fault):
                    is_meanwhile = after.state == "resolved" and gap.start < after.seen_at < gap.end
                    if is_meanwhile and names(before, fault) and _is_only_cause(record, fault, before):
                        yield f"{after} is an all-clear for {fault}, which no probe could meet during {gap}"


def _is_only_cause(record: Record, fault: Fault, alert: Alert) -> bool:
    """Whether the fault is the alert's only cause, and the alert names its link if it is on one."""
    is_placed = fault.peer is None or {alert.switch, alert.peer} == fault.ends
    return is_placed and causes_of(record, alert) == [fault]


def _unprobed(record: Record, cause: Episode[Any]) -> list[Episode[Any]]:
    """The events during which no probe could meet a fault any more, though its switch was on."""
    if cause not in record.faults:
        return []
    gaps = [shut for shut in record.of_kind("link_down") if shut.ends == cause.ends]
    gaps += [off for off in record.of_kind("switch_off") if cause.peer in off.switches]
    gaps += [rule for rule in record.of_kind("rack_excluded") if rule.switches & cause.ends]
    for limit in (limit for limit in record.of_kind("decap_limit") if limit.spec.per_second == 0):
        if needs_missing_loopback(record.layout, cause.spec, visited_by_loopbacks(record.layout, limit.switches)):
            gaps.append(limit)
    return [gap for gap in gaps if gap.start > cause.start]
