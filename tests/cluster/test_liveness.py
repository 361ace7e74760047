"""Which messages a node believes, with the clock in the test's hands."""

from hopsight.cluster.liveness import LIVE_S, STALE_S, Liveness

A, B = "prober/a", "analyzer/b"


def pair() -> tuple[Liveness, Liveness]:
    a, b = Liveness(A), Liveness(B)
    a.meet(B)
    b.meet(A)
    exchange(a, b, 100)
    return a, b


def exchange(a: Liveness, b: Liveness, now: float, b_is_heard: bool = True) -> None:
    for moment in (now, now + 0.001):
        b.believes(a.header_for(B, moment), moment)
        if b_is_heard:
            a.believes(b.header_for(A, moment), moment)
    for node in (a, b):
        node.beat(now + 0.001, lambda label: None)


def test_a_message_is_believed_once_and_not_after_a_later_one():
    a, b = pair()
    first, second, third = (a.header_for(B, 100.5) for _ in range(3))
    assert [b.believes(header, 100.6) for header in (first, first, third, second)] == [True, False, True, False]


def test_a_message_that_sat_in_a_buffer_is_not_believed():
    a, b = pair()
    assert not b.believes(a.header_for(B, 100.5), 100.1 + STALE_S)


def test_after_a_cut_one_way_neither_end_counts_the_other():
    a, b = pair()
    assert (a.live("analyzer"), b.live("prober")) == (["b"], ["a"])
    exchange(a, b, 100.1 + LIVE_S, b_is_heard=False)
    assert (a.live("analyzer"), b.live("prober")) == ([], [])


def test_a_restarted_peer_is_believed_though_it_numbers_from_one_again():
    a, b = pair()
    exchange(a, b, 100.25)
    a = Liveness(A)
    a.meet(B)
    exchange(a, b, 100.5)
    assert b.believes(a.header_for(B, 100.6), 100.6)


def test_a_message_that_waited_says_for_how_long_whatever_the_senders_clock():
    a, b = pair()
    for ahead_s, now in ((0, 101), (5000, 102), (-50, 104), (-50, 106)):  # its machine restarts twice
        for moment in (now, now + 0.001):
            a.believes(b.header_for(A, moment), moment + ahead_s)
            b.believes(a.header_for(B, moment + ahead_s), moment)
        header = a.header_for(B, now + 0.1 + ahead_s)
        assert b.believes(header, now + 0.9)
        assert abs(b.delay_s(header, now + 0.9) - 0.8) < 0.005
