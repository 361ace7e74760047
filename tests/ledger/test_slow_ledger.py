"""Stores that all answer, but late: their machines, the caller's or the way between are short of CPU."""

import socket
import time
from contextlib import ExitStack, closing
from dataclasses import replace

import pytest

from hopsight.base.controls import Controls
from hopsight.base.records import Intent, batch_id
from hopsight.ledger.etcd.calls import Etcd, LedgerUnavailable, Member, rpc
from hopsight.ledger.etcd.channels import CallFailed, CallTimedOut
from hopsight.ledger.etcd.repeats import ATTEMPT_S

ADDRESSES = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]


def answering_after(monkeypatch, delay_s) -> list[str]:
    """`delay_s` is of each try's number. Returns the list of the tries that were given up, which costs a connection."""
    sent, given_up = [], []

    def call(member: Member, method: str, request, timeout_s: float):
        sent.append(member.address)
        time.sleep(min(needed_s := delay_s(len(sent)), timeout_s))
        if needed_s > timeout_s:
            given_up.append(member.address)
            raise CallTimedOut("no answer")
        return member.address

    monkeypatch.setattr(Member, "call", call)
    return given_up


def status(etcd: Etcd):
    return etcd.call("Maintenance/Status", rpc.StatusRequest())


def test_an_answer_is_taken_though_it_is_slower_than_any_one_try_waits(monkeypatch):
    answering_after(monkeypatch, lambda _: max(0.8, *ATTEMPT_S) + 0.05)
    assert status(Etcd(ADDRESSES, None)) in ADDRESSES


def test_slow_stores_keep_their_connections(monkeypatch):
    given_up, etcd = answering_after(monkeypatch, lambda _: 0.35), Etcd(ADDRESSES, None)
    assert all(status(etcd) for _ in range(3))
    assert len(given_up) == 1, "only the first, before it knew"


def test_a_request_that_is_never_answered_is_still_sent_again_to_every_store(monkeypatch):
    """Such are the requests that a follower passed to a leader which was then paused."""
    answering_after(monkeypatch, lambda number: 60 if number <= len(ADDRESSES) else ATTEMPT_S[0] / 10)
    assert status(Etcd(ADDRESSES, None)) in ADDRESSES


@pytest.mark.parametrize("leader", ADDRESSES)
def test_a_call_outlasts_an_election_that_takes_a_second_whichever_store_fell_silent(monkeypatch, leader):
    """Until the election a follower passes the call to the old leader, and it is never answered."""
    elected_at = time.monotonic() + 1.1

    def call(member: Member, method: str, request, timeout_s: float):
        if member.address == leader or time.monotonic() < elected_at:
            time.sleep(timeout_s)
            raise CallTimedOut("no answer")
        return member.address

    monkeypatch.setattr(Member, "call", call)
    assert status(Etcd(ADDRESSES, None)) in {*ADDRESSES} - {leader}


def test_the_reason_for_a_refusal_is_passed_on(monkeypatch):
    def refuse(*_):
        raise CallFailed("no leader")

    monkeypatch.setattr(Member, "call", refuse)
    with pytest.raises(LedgerUnavailable, match="no leader"):
        status(Etcd(ADDRESSES, None))


def test_calls_that_go_unanswered_open_no_more_connections_than_there_are_stores():
    """A proxy that is behind falls further behind with each that it must accept."""
    with socket.create_server(("127.0.0.1", 0), backlog=100) as proxy, ExitStack() as stack:
        etcd = stack.enter_context(closing(Etcd([f"127.0.0.1:{proxy.getsockname()[1]}"] * len(ADDRESSES), None)))
        for _ in range(2):
            with pytest.raises(LedgerUnavailable):
                status(etcd)
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            for _ in range(len(ADDRESSES) + 1):
                stack.enter_context(proxy.accept()[0])  # gRPC would at once replace one that was closed


@pytest.mark.cluster
def test_a_look_at_the_views_and_the_rules_takes_one_commit(stores, monkeypatch):
    stores.ledger.read_present()
    calls, call = [], Etcd.call
    monkeypatch.setattr(Etcd, "call", lambda *arguments: calls.append(arguments[1]) or call(*arguments))
    assert stores.ledger.read_present()[1:] == (0, Controls(), stores.ledger.rollbacks.lineage)
    assert calls == ["KV/Txn"]


@pytest.mark.cluster
def test_batches_that_share_a_commit_are_all_open_and_none_is_committed_twice(stores):
    epoch = stores.ledger.new_epoch("prober-0")
    first, second, third = (Intent(batch_id(epoch, number), 9, b"") for number in range(3))
    assert stores.ledger.commit_intent(first, "", second, third) is True
    assert [batch for batch, _ in stores.ledger.open_batches()] == [first.batch, second.batch, third.batch]
    assert stores.ledger.commit_intent(replace(third, count=5)) is False
