"""A ledger that is slow, or has stalled, is not sent several times its load. One dead store still costs little time."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from hopsight.ledger.etcd.calls import GIVE_UP_S, Etcd, LedgerUnavailable, Member, rpc
from hopsight.ledger.etcd.channels import CallExpired, CallTimedOut
from hopsight.ledger.etcd.repeats import ATTEMPT_S, Repeats

ADDRESSES = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]
CALLERS = 9  # as in an analyzer


def stores_that_take(monkeypatch, needed_s) -> list[str]:
    """`needed_s` is of a store's address. Returns the list of the stores that each try went to."""
    sent = []

    def call(member: Member, method: str, request, timeout_s: float):
        sent.append(member.address)
        time.sleep(min(wait_s := needed_s(member.address), timeout_s))
        if wait_s > timeout_s:
            raise CallTimedOut("no answer")
        return member.address

    monkeypatch.setattr(Member, "call", call)
    return sent


def commit(etcd: Etcd) -> str | None:
    with suppress(LedgerUnavailable):
        return etcd.call("KV/Txn", rpc.TxnRequest())
    return None


def commit_together(etcd: Etcd) -> list[str | None]:
    with ThreadPoolExecutor(CALLERS) as pool:
        return [*pool.map(commit, [etcd] * CALLERS)]


def test_a_ledger_that_is_known_to_be_slow_is_sent_each_call_once(monkeypatch):
    sent, etcd = stores_that_take(monkeypatch, lambda _: 0.45), Etcd(ADDRESSES, None)
    assert all(commit_together(etcd))
    sent.clear()
    assert all(commit_together(etcd))
    assert len(sent) == CALLERS


def test_a_stalled_ledger_is_sent_the_repeats_of_one_call_however_many_wait(monkeypatch):
    sent, etcd = stores_that_take(monkeypatch, lambda _: 60), Etcd(ADDRESSES, None)
    assert not any(commit_together(etcd))
    assert len(sent) <= CALLERS + 7


def test_all_calls_leave_a_dead_store_as_soon_as_one_has_been_answered_elsewhere(monkeypatch):
    """One at a time, only six would get their turn before they gave up."""
    stores_that_take(monkeypatch, lambda address: 60 if address == ADDRESSES[0] else 0)
    assert all(commit_together(Etcd(ADDRESSES, None)))


@pytest.mark.parametrize("leader", ADDRESSES)
def test_many_calls_outlast_an_election_that_takes_a_second(monkeypatch, leader):
    elected = threading.Event()
    threading.Timer(1.0, elected.set).start()
    stores_that_take(monkeypatch, lambda address: 0 if elected.is_set() and address != leader else 60)
    assert all(commit_together(Etcd(ADDRESSES, None)))


def test_a_write_past_its_deadline_is_not_sent_again(monkeypatch):
    sent = []

    def refuse(member: Member, *_):
        sent.append(member.address)
        raise CallExpired("requested lease not found")

    monkeypatch.setattr(Member, "call", refuse)
    assert not commit(Etcd(ADDRESSES, None)) and len(sent) == 1


def test_the_repeats_thin_out_through_a_long_silence_and_are_quick_again_after_one_prompt_answer():
    repeats, times = Repeats(), [0.0]
    while times[-1] < 30:
        times.append(repeats.due_at(times[-1]))
        repeats.note_repeat(times[-2], times[-1])
    assert sum(at > 10 for at in times) <= 21
    for _ in range(5):
        repeats.note_commit(30, 30 + GIVE_UP_S)
    repeats.note_commit(33, 33.01)
    assert repeats.due_at(34) == 34 + ATTEMPT_S[0]


def test_an_answer_that_lost_to_its_repeat_draws_no_call_to_the_slow_store(monkeypatch):
    release, threads = threading.Event(), []

    def call(member: Member, *_):
        if member.address == ADDRESSES[0]:
            threads.append(threading.current_thread())
            release.wait(5)
        return member.address

    monkeypatch.setattr(Member, "call", call)
    (etcd := Etcd(ADDRESSES, None))._repeats.note_commit(0, 0.3)  # so that the first try is waited for in a thread
    assert commit(etcd) == ADDRESSES[1]
    release.set()
    threads[0].join()
    assert commit(etcd) != ADDRESSES[0]


@pytest.mark.parametrize("next_one_s", [0, 60], ids=["two are quick", "the next is dead"])
def test_a_client_leaves_one_slow_store_though_it_has_had_only_slow_answers(monkeypatch, next_one_s):
    needed_s = dict(zip(ADDRESSES, (0.5, next_one_s, 0), strict=True))
    stores_that_take(monkeypatch, needed_s.get)
    etcd = Etcd(ADDRESSES, None)
    for _ in range(3):
        etcd._repeats.note_commit(0, 0.5)
    assert any(commit(etcd) in ADDRESSES[1:] for _ in range(8))
    assert commit(etcd) in ADDRESSES[1:]


def test_a_slow_ledger_is_sent_one_call_more_every_two_seconds_and_a_quick_one_none():
    repeats = Repeats()
    assert not repeats.comparison(0, 2)
    for _ in range(3):
        repeats.note_commit(0, 0.5)
    assert [further for tenth in range(80) if (further := repeats.comparison(tenth / 10, 2))] == [1, 2, 1, 2]
    assert not repeats.comparison(100, 0)
