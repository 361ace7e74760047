from collections.abc import Callable

import pytest

from hopsight_lab.checks import coverage, detection, evidence, hosts, ordering, precision
from hopsight_lab.checks.catalogue import problems_in
from hopsight_lab.record.record import Record

collect_ignore = ["days"]  # they run only when asked for by name
OF_PAGES = (
    evidence.no_false_alerts,
    evidence.no_needless_pages,
    evidence.alert_evidence,
    hosts.no_host_alerts,
    precision.alerts_precise,
    precision.every_alert_precise,
    detection.alerts_in_time,
    detection.no_false_all_clear,
    coverage.overdue_never_healthy,
    ordering.alerts_fire_once,
)


@pytest.fixture
def causes_paged() -> Callable[[Record], list[set[tuple[str, ...]]]]:
    """Asserts that a run's alerts are true and in time. Gives the causes that each page lists, by kind and switches."""

    def of(record: Record) -> list[set[tuple[str, ...]]]:
        problems = [*map(str, problems_in(record, OF_PAGES))]
        assert not problems, "\n".join(problems)
        assert all(alert.either for alert in record.claims), [*map(str, record.claims)]
        return [{(cause.kind, *cause.switches) for cause in alert.either.causes} for alert in record.firing]

    return of
