"""A machine that comes back has less to tell than those that stood in for it, and must not blank their view."""

from collections.abc import Iterator

from hopsight_lab.checks.limits import RECOVERY_S
from hopsight_lab.record.record import Record


def watched_after_return(record: Record) -> Iterator[str]:
    """Judged when one analyzer alone was failed, most switches read healthy by the end of it, and no fault began."""
    switches = len(record.layout.switches)
    for failure in (failure for failure in record.failures if failure.spec.process.startswith("analyzer")):
        until = min(failure.end + RECOVERY_S, record.scenario.duration)
        others = (other for other in record.failures if other is not failure)
        is_alone = not any(other.start < until and failure.start < other.end + RECOVERY_S for other in others)
        is_steady = not any(failure.end - 1 <= fault.start < until for fault in record.faults)
        before = [reading for reading in record.coverage if reading.seen_at < failure.end][-1:]
        if is_alone and is_steady and before and 2 * len(before[0].not_healthy) < switches:
            after = (reading for reading in record.coverage if failure.end <= reading.seen_at <= until)
            if blank := [reading.seen_at for reading in after if len(reading.not_healthy) == switches]:
                yield f"no switch read healthy from {blank[0]:.0f} s to {blank[-1]:.0f} s, after {failure}"
