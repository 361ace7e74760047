"""What only the audit asks of alerts: a true interval, and that one comes when maintenance ends."""

from math import comb

import numpy as np

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, Record
from hopsight_lab.checks.matching import causes_of
from hopsight_lab.checks.precision import has_one_rate, settled

OUTSIDE = 0.2  # of some 37 true 95% intervals, more would miss in about 1 run of 2,000
FEWEST_INTERVALS, SELDOM = 25, 1 / 2000  # of fewer, a fifth may well miss by chance


def the_interval_holds_the_true_loss(record: Record) -> Findings:
    """Checks that the alerts' intervals hold the true loss often enough. An alert fires when drops happen to bunch, so
    its first interval is the likelier to miss."""
    drill, loss = record.as_drill, {(event["switch"], event["seq"]): event["loss"] for event in record.claims}
    caused = ((causes_of(drill, alert), alert) for alert in drill.firing if alert.kind != "congestion")
    first = [(max(causes, key=lambda cause: cause.start), alert) for causes, alert in caused if causes]
    later = [(fault, alert) for fault, alerts in settled(drill) for alert in alerts]
    figures = []
    for when, told in (("on firing", first), ("once settled", later)):
        steady = ((fault.spec.rate, loss[alert.key]) for fault, alert in told if has_one_rate(fault.spec))
        inside = [given["low"] <= rate <= given["high"] for rate, given in steady]
        figures.append(f"{sum(inside)} of {len(inside)} intervals {when}")
        total, missed = len(inside), len(inside) - sum(inside)
        chance = sum(comb(total, n) * 0.05**n * 0.95 ** (total - n) for n in range(missed, total + 1))
        if missed > OUTSIDE * total and (total >= FEWEST_INTERVALS or chance < SELDOM):
            yield f"only {figures[-1]}"
    return ", ".join(figures)


def the_alert_comes_when_maintenance_ends(record: Record) -> Findings:
    waits_s = []
    for work in record.chores("maintain"):
        seen_at = min((a["seen_at"] for a in record.firings if a["switch"] == work["switch"]), default=np.inf)
        waits_s.append(seen_at - work["ending_at"])
        if seen_at >= record.clock_starts(work["ended_at"]) + LIMIT_S:
            yield f"maintenance ended at {record.when(work['ended_at'])}, and the alert came at {record.when(seen_at)}"
    return f"{len(waits_s)} alerts came within {max(waits_s):.2f} s of its end" if waits_s else None
