"""Promise 4, first half: loss on a covered switch is alerted in time, and the alert ends with the fault."""

import math
from collections.abc import Iterator

from hopsight.lab.drill.checks.downtime import Downtime
from hopsight.lab.drill.checks.limits import RESOLVE_S
from hopsight.lab.drill.record import Fault, Record, blames


def check(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    for fault, seconds in times_to_alert(record):
        if fault.start + seconds > downtime.deadline(fault.start, fault.spec.within):
            yield f"{fault} was " + ("never alerted" if math.isinf(seconds) else f"alerted after {seconds:.1f} s")
    for fault in record.faults:
        yield from _resolves(record, fault, downtime.deadline(fault.end, RESOLVE_S))


def times_to_alert(record: Record) -> list[tuple[Fault, float]]:
    """For each fault that must be alerted, unless its switch's alert was still open. Infinite if it was missed."""
    times = []
    for fault in record.faults:
        if record.must_alert(fault) and not record.is_open(fault.spec.switch, fault.start):
            waits = [alert.seen_at - fault.start for alert in record.firing if blames(alert, fault)]
            times.append((fault, min((wait for wait in waits if wait >= 0), default=math.inf)))
    return times


def _resolves(record: Record, fault: Fault, due: float) -> Iterator[str]:
    if not record.coverage or due > record.coverage[-1].seen_at:
        return
    obscuring = record.of_kind("host_down") + record.faults + record.mirror_trouble
    excused = {switch for other in obscuring if fault.end < other.end and other.start < due for switch in other.ends}
    for switch in sorted({alert.switch for alert in record.firing if blames(alert, fault)} - excused):
        if record.is_open(switch, due):
            yield f"the alert on {switch} was still open {due - fault.end:.0f} s after {fault} ended"
