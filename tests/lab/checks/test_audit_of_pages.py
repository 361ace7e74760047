"""The audit's rule that each critical alert reaches the pager, on records made by hand."""

from types import SimpleNamespace

import pytest

from hopsight_lab.audit.checks.deliveries import (
    a_critical_alert_reaches_the_pager,
    alertmanager_gets_an_alert_at_once_and_keeps_it,
)

FIRED, ENDED, AGAIN = (10, "firing"), (25, "resolved"), (31, "firing")


@pytest.mark.parametrize(
    ("events", "is_lost", "pages", "holds"),
    [
        ([FIRED, AGAIN], True, [FIRED], False),
        ([FIRED, AGAIN], True, [FIRED, (30, "resolved"), AGAIN], True),
        ([FIRED, AGAIN], True, [FIRED, (30, "resolved")], False),
        ([FIRED, AGAIN], True, [FIRED, (32, "resolved"), (38, "firing")], False),
        ([FIRED, AGAIN], True, [], False),
        ([FIRED, ENDED, AGAIN], True, [FIRED], False),
        ([FIRED, ENDED, AGAIN], False, [FIRED], False),
    ],
)
def test_each_new_alert_is_due_a_new_page(events, is_lost, pages, holds):
    said = {"switch": "tor-0-2", "severity": "critical"}
    log = [said | {"seq": at, "at": at - 0.1, "seen_at": at, "state": state} for at, state in events]
    page = said | {"receiver": "network", "alertname": "SwitchFault"}
    record = SimpleNamespace(
        log=log,
        firings=log[-1:],
        alerts=lambda _: log[-1:] if is_lost else log,
        losses=[(5, 30)] * is_lost,
        answers={"pages": [page | {"seen_at": at, "status": status} for at, status in pages]},
        clock_starts=lambda at: at,
        when=str,
    )
    assert (list(a_critical_alert_reaches_the_pager(record)) == []) is holds


@pytest.mark.parametrize(("name", "holds"), [("SwitchFault", True), ("HopsightNotice", False)])
def test_a_notice_at_alertmanager_does_not_stand_in_for_its_switchs_alert(name, holds):
    fired = {"switch": "tor-0-2", "seq": 1, "at": 1, "seen_at": 1, "state": "firing"}
    reading = {"asked_at": 20, "seen_at": 20, "alerts": [{"alertname": name, "switch": "tor-0-2"}]}
    said = {"firings": [fired], "history": {"tor-0-2": [fired]}, "answers": {"alertmanager": [reading]}}
    record = SimpleNamespace(**said, run={"ended_at": 30}, clock_starts=lambda at, _: at, when=str)
    assert (list(alertmanager_gets_an_alert_at_once_and_keeps_it(record)) == []) is holds
