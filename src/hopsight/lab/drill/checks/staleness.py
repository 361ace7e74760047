"""An outage may make an alert late, but what is written after it must be true by then. So no downtime excuses these.

One thing does. A write that the stores had taken when they lost their quorum is committed when the quorum is back,
and nothing can recall it.
"""

from collections.abc import Iterator
from itertools import pairwise

from hopsight.lab.drill.checks.downtime import Downtime, Spans
from hopsight.lab.drill.checks.limits import AFTERMATH_S
from hopsight.lab.drill.checks.matching import names
from hopsight.lab.drill.record import Record

COMMIT_S = 5.0  # from the end of a store's failure, through its start and an election


def no_stale_alerts(record: Record) -> Iterator[str]:
    for alert in record.firing:
        ends = [fault.end for fault in record.faults if fault.start <= alert.seen_at and names(alert, fault)]
        if ends and alert.seen_at > max(ends) + AFTERMATH_S and not _held_up(record, alert.seen_at):
            yield f"{alert} fires {alert.seen_at - max(ends):.0f} s after its fault ended"


def no_blind_all_clear(record: Record) -> Iterator[str]:
    """Even a fault whose alert was not due, since the system was down, may not be called over."""
    for fault in record.faults:
        history = record.history[fault.spec.switch]
        for before, after in pairwise(history):
            overdue = fault.start + fault.spec.within < after.seen_at < fault.end
            if after.state == "resolved" and overdue and names(before, fault) and not _held_up(record, after.seen_at):
                yield f"{after} resolves {after.seen_at - fault.start:.0f} s into {fault}"


def _held_up(record: Record, committed_at: float) -> bool:
    returns = Spans(tuple((end, end) for _, end in Downtime(record).no_quorum.pairs))
    return bool(returns.near(committed_at, after_s=COMMIT_S))
