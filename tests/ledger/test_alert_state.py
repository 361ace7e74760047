import pytest
import zstandard

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.codec import decode_alert


def events_of(*steps: str, switch: str = "tor-0-0") -> list[AlertEvent]:
    return [
        AlertEvent(switch=switch, seq=seq, state=step.split()[0], severity=step.split()[1], kind="loss", at=0)
        for seq, step in enumerate(steps, 1)
    ]


def test_an_alert_that_fired_again_is_one_open_alert_and_resolves_as_a_whole():
    events = events_of("firing critical", "acknowledged critical", "firing critical", "resolved critical")
    state = AlertState().followed_by(events[:3])
    assert [alert.events for alert in state.worst_first()] == [(events[2],)]
    state = state.followed_by(events[3:])
    assert not state.open
    assert [[event.seq for event in alert.events] for alert in state.alerts_of("tor-0-0")] == [[3, 4], [1, 2, 4]]


@pytest.mark.parametrize(
    ("steps", "state"),
    [
        (["firing warning", "acknowledged warning", "updated warning"], "acknowledged"),
        (["firing critical", "acknowledged critical", "updated critical"], "acknowledged"),
        (["firing critical", "acknowledged critical", "updated warning"], "acknowledged"),
        (["firing warning", "acknowledged warning", "updated critical"], "firing"),
        (["firing warning", "acknowledged warning", "updated critical", "updated warning"], "firing"),
        (["firing warning", "updated critical", "acknowledged critical", "updated critical"], "acknowledged"),
    ],
)
def test_an_acknowledgement_stands_until_the_severity_rises(steps, state):
    assert AlertState().followed_by(events_of(*steps)).last["tor-0-0"].state == state


def test_alerts_rank_by_what_they_claim_now():
    events = events_of("firing critical", "updated warning", switch="a")
    events += events_of("firing warning", "updated critical", switch="b")
    assert [alert.claim.switch for alert in AlertState().followed_by(events).worst_first()] == ["b", "a"]


def test_a_stored_alert_still_loads_with_fields_that_have_since_been_dropped():
    stored = b'{"switch":"a","seq":1,"state":"firing","kind":"loss","at":0,"maybe_wider":true,"eats_copies":null}'
    assert [decode_alert(zstandard.compress(stored))] == events_of("firing critical", switch="a")
