from hopsight.console.tracker import Board
from hopsight.records import AlertEvent


def test_an_alert_that_fired_again_is_one_open_alert_and_resolves_as_a_whole():
    steps = [("firing", "loss"), ("acknowledged", "loss"), ("firing", "down"), ("resolved", "down")]
    events = [
        AlertEvent(switch="tor-0-0", seq=seq, state=state, kind=kind, at=0)
        for seq, (state, kind) in enumerate(steps, 1)
    ]
    board = Board().followed_by(events[:3])
    assert board.worst_first() == [events[2]]
    board = board.followed_by(events[3:])
    assert not board.open
    assert [[event.seq for event in story] for story in board.stories("tor-0-0")] == [[3, 4], [1, 2, 4]]
