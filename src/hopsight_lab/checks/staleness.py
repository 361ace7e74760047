"""An outage may make an alert late, but what is written after it must be true by then. So no downtime excuses these.

One thing does. A write that the stores had taken when they lost their quorum is committed when the quorum is back,
and nothing can recall it.
"""

from collections.abc import Iterator

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.limits import AFTERMATH_S
from hopsight_lab.checks.matching import names, steps
from hopsight_lab.record.record import Alert, Record

COMMIT_S = 5.0  # from the end of a store's failure, through its start and an election


def no_stale_alerts(record: Record) -> Iterator[str]:
    for alert in record.firing:
        faults = [fault for fault in record.faults if fault.start <= alert.seen_at and names(alert, fault)]
        moments = _may_have_been_taken_at(record, alert)
        if faults and not any(f.start <= at <= f.end + AFTERMATH_S for f in faults for at in moments):
            yield f"{alert} fires {alert.seen_at - max(fault.end for fault in faults):.0f} s after its fault ended"


def no_blind_all_clear(record: Record) -> Iterator[str]:
    """Even a fault whose alert was not due may not be called over, at either end of its link. The sound end may
    hand its alert to the faulty one."""
    for fault in record.faults:
        for before, after in steps(record, fault):
            heir = record.open_alert(fault.spec.switch, after.seen_at) if after.switch != fault.spec.switch else None
            if after.state == "resolved" and names(before, fault) and not (heir and names(heir, fault)):
                moments = _may_have_been_taken_at(record, after)
                if all(fault.start + fault.spec.within < at < fault.end for at in moments):
                    yield f"{after} resolves {after.seen_at - fault.start:.0f} s into {fault}"


def _may_have_been_taken_at(record: Record, alert: Alert) -> list[float]:
    """When it was seen; or when the quorum was lost, if it was seen just as that came back."""
    moments = [alert.seen_at]
    for lost_at, back_at in sorted(Downtime(record).no_quorum.pairs, reverse=True):
        if lost_at <= moments[-1] <= back_at + COMMIT_S:
            moments.append(lost_at)
    return moments
