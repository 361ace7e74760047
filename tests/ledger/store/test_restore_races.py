"""A restore that meets another restore, or stores that have come back meanwhile."""

import itertools
import shutil
import socket
import threading
import time
from contextlib import closing, suppress
from functools import partial

import pytest
import yaml

from hopsight.base.config import load_config, split_address
from hopsight.base.inputs import BadInput
from hopsight.cluster.supervisor import Supervisor
from hopsight.ledger import keys
from hopsight.ledger.store import backup, database
from hopsight.ledger.store.advice import ask_for_advice
from hopsight.ledger.store.gone import give_up
from hopsight.ledger.store.guard import CALM_POLL_S
from hopsight.ledger.store.reports import ask
from hopsight.ledger.store.rules import Report, served_since
from hopsight_lab.cluster.ports import Ports

pytestmark = pytest.mark.cluster


def test_a_restore_that_a_returning_store_overtakes_does_not_undo_later_writes(stores, tmp_path, monkeypatch):
    backup.back_up(stores.config, tmp_path / "backup")
    stores.supervisor.kill()
    stores.supervisor.start("store-0", "store-1")
    stores.eventually(lambda: stores.state("store-0") == stores.state("store-1") == "waiting")
    amend = backup._amend

    def amend_while_the_third_returns(*arguments):
        last = amend(*arguments)
        stores.supervisor.start("store-2")
        stores.await_serving()
        return last

    monkeypatch.setattr(backup, "_amend", amend_while_the_third_returns)
    try:
        backup.restore(stores.config, "store-0", tmp_path / "backup")
        was_refused = False
    except BadInput:
        was_refused = True
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    acknowledgement = stores.history().acknowledge("tor", "ada")

    stores.supervisor.restart()
    stores.await_serving()
    assert acknowledgement in stores.connect().alerts_after(0)
    assert was_refused


def test_a_restored_copy_that_lands_beside_a_serving_store_does_not_undo_later_writes(stores, tmp_path):
    """That happens if the guard did not answer the command, or began to start in the instant after its last look."""
    backup.back_up(stores.config, tmp_path / "backup")
    stores.supervisor.kill()
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    restored = stores.config.state_dir / "store-0/restored"
    restored.rename(tmp_path / "late")
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    shutil.move(tmp_path / "late", restored)
    confirmed = stores.seal_batches(5)
    stores.eventually(lambda: not restored.exists())

    stores.supervisor.restart()
    stores.await_serving()
    assert stores.feed()[0] == confirmed


@pytest.mark.parametrize("others", ["went on without it", "were out of its reach"])
def test_a_restore_that_was_overtaken_while_its_store_was_down_does_not_undo_later_writes(
    stores, tmp_path, monkeypatch, others
):
    backup.back_up(stores.config, tmp_path / "backup")
    if others == "went on without it":
        stores.supervisor.kill()
        backup.restore(stores.config, "store-0", tmp_path / "backup")
        stores.supervisor.start("store-1", "store-2")
        stores.eventually(lambda: stores.state("store-1") == stores.state("store-2") == "waiting")
        give_up(stores.config, "store-0")
    else:
        stores.supervisor.kill("store-0")
        monkeypatch.setattr(backup, "ask", lambda *_: None)
        backup.restore(stores.config, "store-0", tmp_path / "backup")
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    time.sleep(2 * CALM_POLL_S)

    stores.supervisor.restart(*stores.names)
    stores.await_serving()
    assert stores.eventually(lambda: [stores.ledger.alerts_after(0)]) == [[alert]]


@pytest.mark.parametrize("change", ["addresses", "number", "fewer"])
def test_stores_that_are_started_on_a_changed_configuration_ask_for_the_restore_and_take_it(
    start_stores, tmp_path, change
):
    stores = start_stores(how_many=3)
    confirmed = stores.seal_batches(5)
    backup.back_up(stores.config, tmp_path / "backup")
    stores.supervisor.kill()
    settings = yaml.safe_load(stores.config_file.read_text())
    with closing(Ports()) as ports:
        for name in stores.names if change == "addresses" else ():
            settings["stores"][name]["peer"] = ports.take()
        for name in ("store-3", "store-4") if change == "number" else ():
            settings["stores"][name] = {use: ports.take() for use in ("client", "peer", "guard")}
        for name in stores.names[1:] if change == "fewer" else ():
            del settings["stores"][name]
        stores.config_file.write_text(yaml.safe_dump(settings))
        stores.config, stores.names = load_config(stores.config_file), tuple(settings["stores"])
        with Supervisor(stores.config_file, tmp_path / "logs") as nodes:
            nodes.start(*stores.names)
            for _ in range(2):  # each of two rounds may last until etcd is overdue
                with suppress(TimeoutError):
                    stores.eventually(lambda: "restore-ledger" in (ask_for_advice(stores.config) or ""))
            assert "restore-ledger" in ask_for_advice(stores.config)
            backup.restore(stores.config, "store-0", tmp_path / "backup")
            stores.await_serving()
            assert stores.eventually(stores.feed)[0] == confirmed


def test_a_second_restore_takes_the_place_of_the_first_under_a_waiting_guard(stores, tmp_path):
    backup.back_up(stores.config, tmp_path / "wrong")
    confirmed = stores.seal_batches(5)
    backup.back_up(stores.config, tmp_path / "right")
    stores.supervisor.kill()
    stores.supervisor.start("store-0")
    guard = stores.config.stores["store-0"].guard.reach
    stores.eventually(lambda: stores.state("store-0") == "waiting")
    backup.restore(stores.config, "store-0", tmp_path / "wrong")
    stores.eventually(lambda: ask(guard).unserved)
    backup.restore(stores.config, "store-0", tmp_path / "right")
    stores.supervisor.start(*stores.names)
    stores.await_serving()

    stores.supervisor.kill("store-0")
    confirmed += stores.seal_batches(5)
    stores.supervisor.kill()
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert stores.feed()[0] == confirmed


@pytest.mark.parametrize("witness", ["its own disk", "the guards", "the backup"])
def test_a_restore_is_used_although_its_machines_clock_is_behind(stores, tmp_path, monkeypatch, witness):
    backup.back_up(stores.config, tmp_path / "backup")
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    stores.supervisor.kill()
    if witness != "its own disk":
        stores.replace_disk("store-0", None)
    if witness != "the backup":  # as if a restore had come after it
        for copy in stores.config.state_dir.glob("*/etcd"):
            (copy / f"generation.{2 * backup.new_generation()}").touch()
    if witness == "the guards":
        stores.supervisor.start("store-1")
        stores.eventually(lambda: stores.state("store-1") == "waiting")
    monkeypatch.setattr(backup, "new_generation", lambda: 1)
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert stores.eventually(lambda: [stores.ledger.alerts_after(0)]) == [[]]


def test_a_restore_waits_for_a_store_that_is_trying_a_damaged_disk_again(start_stores, tmp_path, monkeypatch):
    stores = start_stores(how_many=1)
    backup.back_up(stores.config, tmp_path / "backup")
    stores.supervisor.kill()
    states = itertools.cycle(["starting", "starting", "waiting"])
    monkeypatch.setattr(backup, "ask", lambda *_: Report(state=next(states)))
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    assert (stores.config.state_dir / "store-0/restored").exists()


def test_a_restore_waits_for_the_peer_address_if_its_guard_has_just_taken_it(start_stores, tmp_path, monkeypatch):
    stores, amend = start_stores(how_many=1), backup._amend
    backup.back_up(stores.config, tmp_path / "backup")
    stores.supervisor.kill()

    def amend_beside_another_etcd(*arguments):
        threading.Timer(
            3, socket.create_server(split_address(stores.config.stores["store-0"].peer.local)).close
        ).start()
        return amend(*arguments)

    monkeypatch.setattr(backup, "_amend", amend_beside_another_etcd)
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    assert (stores.config.state_dir / "store-0/restored").exists()


@pytest.mark.parametrize("trouble", ["MB on this disk", "not a sound backup"])
def test_a_restore_that_fails_says_why_and_leaves_nothing_behind(start_stores, tmp_path, monkeypatch, trouble):
    stores, file = start_stores(how_many=1), tmp_path / "backup"
    backup.back_up(stores.config, file)
    stores.supervisor.kill()
    if trouble == "not a sound backup":
        file.write_bytes(b"?" + file.read_bytes()[1:])
    else:
        usage = shutil.disk_usage(tmp_path)._replace(free=100 << 20)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(BadInput, match=trouble):
        backup.restore(stores.config, "store-0", file)
    assert [path.name for path in (stores.config.state_dir / "store-0").iterdir()] == ["etcd"]


def test_two_backups_to_one_name_do_not_spoil_each_other(start_stores, tmp_path, monkeypatch):
    """That happens when a timer fires before its last run has ended."""
    stores, file, download = start_stores(how_many=1), tmp_path / "backup", backup._download
    assert stores.ledger.append_alert(stores.alert("tor", 1))

    def download_while_another_is_made(*arguments) -> None:
        download(*arguments)
        monkeypatch.undo()
        backup.back_up(stores.config, file)

    monkeypatch.setattr(backup, "_download", download_while_another_is_made)
    backup.back_up(stores.config, file)
    assert any(entry.key.startswith(keys.ALERT) for entry in database.entries(file))
    assert not list(tmp_path.glob("*.part"))


def test_a_restore_is_not_overtaken_by_a_partner_that_serves_that_very_restore():
    """The restore's own store was killed just before it noted that it was serving."""
    reports = {"partner": Report(state="waiting", generation=200, served_at=300), "old": None}
    assert not served_since(reports, restored_at=200, generation=200)
    reports["old"] = Report(state="waiting", generation=100, served_at=300)
    assert served_since(reports, restored_at=200, generation=200) == ["old"]
