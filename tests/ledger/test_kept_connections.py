"""A connection to a store outlasts calls that fail, but not the way that it went."""

import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import grpc
import pytest

from hopsight.ledger.etcd import calls as etcd
from hopsight.ledger.etcd.calls import Member, rpc
from hopsight.ledger.etcd.channels import UNACKNOWLEDGED_MS, CallFailed, CallTimedOut
from hopsight_lab.network import namespaces

OBSTACLE = namespaces.missing(["tc"])
PATIENCE_S = 20


@contextmanager
def store() -> Iterator[tuple[Member, list[str]]]:
    """A stand-in for a store, which does as a request's key says. The list has the address that each request came
    from."""
    callers = []

    def answer(request: bytes, context: grpc.ServicerContext) -> bytes:
        if caller := context.peer():  # a call that has been given up already has none
            callers.append(caller)
        key = rpc.RangeRequest.FromString(request).key
        if key == b"refuse":
            context.abort(grpc.StatusCode.UNAVAILABLE, "etcdserver: no leader")
        time.sleep(1 if key == b"linger" else 0)
        return b""

    methods = grpc.method_handlers_generic_handler(
        "etcdserverpb.KV", {"Range": grpc.unary_unary_rpc_method_handler(answer)}
    )
    server = grpc.server(ThreadPoolExecutor(8), [methods])
    with closing(Member(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")) as member:
        server.start()
        try:
            yield member, callers
        finally:
            server.stop(0).wait()


def ask(member: Member, key: bytes = b"", timeout_s: float = PATIENCE_S):
    return member.call("KV/Range", rpc.RangeRequest(key=key), timeout_s)


def test_a_store_without_a_leader_or_without_time_is_called_over_the_same_connection():
    with store() as (member, callers):
        for _ in range(3):
            with pytest.raises(CallFailed, match="no leader"):
                ask(member, b"refuse")
            with pytest.raises(CallTimedOut):
                ask(member, b"linger", 0.05)
        ask(member)
    assert len(set(callers)) == 1


def test_one_that_stays_silent_is_replaced_and_a_long_call_on_it_goes_on(monkeypatch):
    """A proxy that has lost the far side may never say so."""
    monkeypatch.setattr(etcd, "SILENT_S", 0)
    with store() as (member, callers), ThreadPoolExecutor(1) as thread:
        long_call = thread.submit(ask, member, b"linger")
        while not callers:
            time.sleep(0.01)
        with pytest.raises(CallTimedOut):
            ask(member, b"linger", 0)
        ask(member)
        long_call.result()
    assert len(set(callers)) == 2


def test_callers_at_a_store_that_hangs_wait_on_one_connection():
    with socket.create_server(("127.0.0.1", 0), backlog=100) as hung, ThreadPoolExecutor(8) as threads:
        with closing(Member(f"127.0.0.1:{hung.getsockname()[1]}")) as member:
            assert all(call.exception() for call in [threads.submit(ask, member, b"", 0.2) for _ in range(24)])
        hung.setblocking(False)
        hung.accept()[0].close()
        with pytest.raises(BlockingIOError):
            hung.accept()


@pytest.mark.skipif(bool(OBSTACLE), reason=str(OBSTACLE))
def test_after_a_cut_the_store_is_called_anew_and_tcp_is_not_waited_for():
    """TCP doubles its wait at each try, so the old connection would be silent for about as long again as the cut."""
    run = subprocess.run(["unshare", "--net", sys.executable, __file__], capture_output=True, text=True)
    assert run.returncode == 0, run.stderr


def cut_and_heal() -> None:
    """Runs in a network of its own, which must have gRPC's threads too."""
    namespaces.shell(None, ["ip link set lo up"])
    with store() as (member, callers):
        ask(member)
        namespaces.shell(None, ["tc qdisc add dev lo root pfifo limit 0"])
        for _ in range(4):
            with pytest.raises(CallFailed):
                ask(member, timeout_s=UNACKNOWLEDGED_MS / 1000)
        namespaces.shell(None, ["tc qdisc del dev lo root"])
        for _ in range(2):
            with suppress(CallFailed):
                ask(member)
    assert callers[-1] != callers[0]


if __name__ == "__main__":
    cut_and_heal()
