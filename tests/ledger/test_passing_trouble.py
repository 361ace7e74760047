"""Trouble that passes must not leave the stores or the archiver stopped for good."""

import errno
import random
import shutil
import socket
import time
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial

import pytest

from hopsight.base.config import split_address
from hopsight.ledger import archiver
from hopsight.ledger.archive.files import SECONDS_PER_DAY, Archive
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.etcd.calls import MAX_TXN_OPS, Member, get_under, put, rpc
from hopsight.ledger.etcd.channels import CallTimedOut
from hopsight.ledger.store import advice, contents
from hopsight.ledger.store.guard import FAILED_STARTS
from hopsight.ledger.store.node import find_program
from hopsight.ledger.store.reports import ask

pytestmark = pytest.mark.cluster


def test_stores_on_which_etcd_could_not_start_try_again(stores):
    """Here etcd's port is taken. A full disk or an unreadable certificate does the same."""
    confirmed = stores.seal_batches(5)
    stores.supervisor.kill()
    with ExitStack() as stack:
        for store in stores.config.stores.values():
            stack.enter_context(socket.create_server(split_address(store.peer.local)))
        stores.supervisor.start(*stores.names)
        guards = [store.guard.reach for store in stores.config.stores.values()]
        stores.eventually(lambda: any((report := ask(guard)) and report.damage for guard in guards))
        time.sleep(3)
    stores.await_serving()
    assert stores.feed()[0] == confirmed


def test_stores_that_are_short_of_room_are_not_to_be_given_up(start_stores, tmp_path, monkeypatch):
    """Every disk here counts as short, and on two of them etcd fails, as it would on full ones."""
    stores, etcd = start_stores(min_free_mb=2**40), tmp_path / "etcd"
    stores.supervisor.kill()
    etcd.write_text(f'#!/bin/sh\ncase "$*" in *--name=store-0*) exec {find_program("etcd")} "$@";; esac\n')
    etcd.chmod(0o755)
    monkeypatch.setenv("HOPSIGHT_ETCD", str(etcd))
    stores.supervisor.start(*stores.names)
    guards = [stores.config.stores[name].guard.reach for name in stores.names[1:]]
    stores.eventually(lambda: all((report := ask(guard)) and report.damage for guard in guards))
    told = stores.eventually(lambda: "waiting for store" not in (text := advice.ask_for_advice(stores.config)) and text)
    assert "of disk is free on" in told and "give-up-store" not in told and "restore" not in told


def test_a_guard_outlives_a_disk_that_takes_no_new_copy_and_joins_once_it_does(stores):
    stores.supervisor.kill("store-2")
    shutil.rmtree(folder := stores.config.state_dir / "store-2/etcd")
    folder.symlink_to("nowhere")  # so it cannot be made
    stores.supervisor.start("store-2")
    log = stores.config_file.parent / "logs/store-2.log"
    stores.eventually(lambda: log.read_text().count("File exists") > FAILED_STARTS + 2)
    folder.unlink()
    stores.await_serving()


def test_a_store_with_no_room_for_two_copies_rejoins(start_stores, tmp_path, monkeypatch):
    """Every disk here counts as short, and this etcd fails beside an old copy, as it would for lack of space."""
    stores, etcd = start_stores(min_free_mb=2**40), tmp_path / "etcd"
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    aside = stores.config.state_dir / "store-2/aside"
    etcd.write_text(f'#!/bin/sh\ntest -e {aside} || exec {find_program("etcd")} "$@"\n')
    etcd.chmod(0o755)
    monkeypatch.setenv("HOPSIGHT_ETCD", str(etcd))
    stores.supervisor.restart("store-2")
    stores.await_serving()
    assert len(stores.eventually(lambda: stores.connect("store-2").alerts_after(0))) == 1


def test_a_full_archive_drops_the_files_that_are_past_their_retention(start_stores, monkeypatch):
    stores, put_file = start_stores(file_seconds=0.06), Archive._put
    stores.seal_batches(5)
    assert Archiver(stores.config, stores.ledger).archive_next()
    (old_file,) = stores.config.archive.path.rglob("*.parquet")

    def put_if_there_is_room(*arguments) -> None:
        if old_file.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        put_file(*arguments)

    monkeypatch.setattr(Archive, "_put", put_if_there_is_room)
    stores.config.archive.retention_days = 2 / SECONDS_PER_DAY
    stores.seal_batches(5)
    mover = archiver.start(stores.config, stores.connect())
    try:
        stores.eventually(lambda: stores.ledger.room().unarchived_seals == 0)
    finally:
        mover.stop()


def test_the_digest_of_a_long_backlog_costs_a_few_readings_of_it(start_stores):
    """Nothing is served after a total outage until it is made. For each page, etcd walks all the keys that follow."""
    stores, how_many = start_stores(how_many=1), 100_000
    with closing(Member(stores.config.stores["store-0"].client.reach)) as member:
        for first in range(0, how_many, MAX_TXN_OPS):
            puts = [put(b"seal/%d" % number) for number in range(first, first + MAX_TXN_OPS)]
            revision = member.call("KV/Txn", rpc.TxnRequest(success=puts), 10).header.revision
        began_at = time.monotonic()
        member.call("KV/Txn", rpc.TxnRequest(success=[get_under(b"seal/")]), 10)
        read_at = time.monotonic()
        contents.digest(member, revision)
        assert time.monotonic() - read_at < 15 * (read_at - began_at)


def test_after_a_total_outage_two_stores_load_their_databases_side_by_side(stores, tmp_path, monkeypatch):
    """With a long backlog each takes seconds. This etcd never finishes."""
    etcd = tmp_path / "etcd"
    etcd.write_text("#!/bin/sh\nexec sleep 600\n")
    etcd.chmod(0o755)
    monkeypatch.setenv("HOPSIGHT_ETCD", str(etcd))
    stores.supervisor.restart(*stores.names)
    guards = [store.guard.reach for store in stores.config.stores.values()]
    stores.eventually(lambda: sum(bool((report := ask(guard)) and report.round) for guard in guards) == 2)


@pytest.mark.parametrize("small", [0, 8])
def test_a_backlog_of_large_seals_is_read_and_archived_over_a_slow_line(start_stores, monkeypatch, small):
    """Seals are large while much is being lost. A reader that had fallen behind asked for too many, for ever."""
    stores = start_stores(how_many=1)
    seals = stores.open_batches(small + 70)
    seals[small:] = [replace(seal, paths=random.randbytes(200_000)) for seal in seals[small:]]
    for seal in seals:
        stores.eventually(partial(stores.ledger.seal, seal))
    call = Member.call

    def call_at_100_mbit(member: Member, method: str, request, timeout_s: float):
        reply = call(member, method, request, 10)
        time.sleep(min(needed_s := reply.ByteSize() * 8 / 100e6, timeout_s))
        if needed_s > timeout_s:
            raise CallTimedOut("no answer")
        return reply

    monkeypatch.setattr(Member, "call", call_at_100_mbit)
    assert stores.eventually(partial(stores.feed, 0, stores.history()))[0] == [seal.intent.batch for seal in seals]
    assert stores.eventually(Archiver(stores.config, stores.ledger).archive_next)
