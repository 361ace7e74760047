"""Which messages a node believes, with the clock in the test's hands."""

from functools import partial

import pytest

from hopsight.cluster.liveness import LIVE_S, RELAXED_LIVE_S, STALE_S, Header, Liveness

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


def beats_between(one: str, other: str, others: int, is_old: bool = False) -> tuple[int, float]:
    """The heartbeats that the first sends the other in 10 s, and for how long that stays live once it has paused."""
    a, b, sent = Liveness(one), Liveness(other), []
    for node, peer in ((a, b), (b, a)):
        for label in (peer.label, *(f"analyzer/{number}" for number in range(others))):
            node.meet(label)

    def send(node: Liveness, peer: Liveness, now: float, label: str) -> None:
        header = node.header_for(label, now)
        if label == peer.label and (now < 11 or node is b):
            sent.append(now) if node is a else None
            peer.believes(Header(*header[:5]) if is_old else header, now)

    for now in (step / 100 for step in range(1400)):
        for node, peer in ((a, b), (b, a)) if now < 11 else ((a, b),):
            node.beat(now, partial(send, node, peer, now))
        role, _, name = other.partition("/")
        if now > 1 and name not in a.live(role):
            return sum(at >= 1 for at in sent), now - 11
    raise AssertionError("it stayed live")


@pytest.mark.parametrize("other", ["localizer/b", "analyzer/b"])
def test_among_many_nodes_a_localizer_sends_half_the_heartbeats_to_all_but_probers(other):
    beats, silence_s = beats_between("localizer/a", other, others=100)
    assert beats <= 17 and 0 < silence_s <= RELAXED_LIVE_S


@pytest.mark.parametrize(
    ("one", "other", "others", "is_old"),
    [
        ("localizer/a", "prober/b", 100, False),
        ("analyzer/a", "analyzer/b", 100, False),
        ("prober/a", "analyzer/b", 100, False),
        ("localizer/a", "localizer/b", 20, False),
        ("localizer/a", "localizer/b", 100, True),
    ],
)
def test_any_other_pair_keeps_its_pace(one, other, others, is_old):
    beats, silence_s = beats_between(one, other, others, is_old)
    assert beats >= 35 and 0 < silence_s <= LIVE_S
