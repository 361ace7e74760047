"""A store that is given up need not be dead: it may be cut off, paused or hung, and come back as it was."""

import os
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
import yaml

from hopsight.base.config import load_config
from hopsight.ledger.etcd.calls import LedgerUnavailable, Member, put, rpc
from hopsight.ledger.store import backup
from hopsight.ledger.store.disks import Copy, new_generation
from hopsight.ledger.store.founding import allow_first_start
from hopsight.ledger.store.gone import give_up
from hopsight.ledger.store.guard import CALM_POLL_S, Guard
from hopsight.ledger.store.node import Node, are_same_stores
from hopsight.ledger.store.reports import ask
from hopsight.ledger.store.rules import Report
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network import namespaces

pytestmark = pytest.mark.cluster
OBSTACLE = namespaces.missing([])
HOST = "192.0.2.1"


def lose_disks(stores, *names: str) -> None:
    stores.supervisor.kill(*names)
    for name in names:
        stores.replace_disk(name, None)
    stores.supervisor.start(*names)
    stores.eventually(lambda: all(stores.state(name) == "waiting" for name in names))


def test_a_store_that_has_long_had_no_leader_is_not_up(stores):
    guard = stores.config.stores["store-0"].guard.reach
    stores.supervisor.pause("store-1")
    stores.supervisor.pause("store-2")
    stores.eventually(lambda: (report := ask(guard)) and report.state == "serving" and not report.is_up)
    stores.supervisor.resume("store-1")
    stores.eventually(lambda: (report := ask(guard)) and report.is_up)


def test_a_status_from_before_a_pause_does_not_pass_for_service_since(stores, monkeypatch):
    """A restore would be thrown away as overtaken."""
    status = stores.status("store-0")
    stores.supervisor.kill()
    stopped_at, guard, answers = new_generation(), Guard(stores.config, "store-0"), iter([True, False])
    guard._report = Report(state="serving")
    monkeypatch.setattr(Node, "is_running", property(lambda _: next(answers)))
    monkeypatch.setattr(Node, "status", lambda _: status)
    time.sleep(CALM_POLL_S)
    guard._watch()
    assert 0 < Copy(stores.config.state_dir / "store-0/etcd").served_at <= stopped_at


def test_a_log_of_several_files_gets_a_new_cluster_id_at_each_start_without_a_quorum(start_stores):
    stores, ids = start_stores(how_many=1), set()
    for _ in range(70):
        stores.eventually(lambda: not stores.ledger.etcd.write(put(b"large", bytes([1]) * 2**20)))
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    assert len(list(stores.config.state_dir.glob("*/etcd/member/wal/*.wal"))) > 1
    for _ in range(3):
        ids.add(stores.eventually(partial(stores.status, "store-0")).header.cluster_id)
        stores.supervisor.restart(*stores.names)
        stores.await_serving()
    assert len(ids) == 3
    assert stores.eventually(partial(stores.ledger.alerts_after, 0)) == [alert]


def in_own_network(case: str, folder: Path) -> None:
    """Real stores are not at loopback addresses."""
    if OBSTACLE:
        pytest.skip(OBSTACLE)
    command = ["unshare", "--net", "--mount", sys.executable, __file__, case, folder]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0, run.stderr


def test_a_restore_comes_up_beside_a_paused_store_which_joins_it_when_it_wakes(tmp_path):
    in_own_network("restore_beside_a_paused_store", tmp_path)


def test_a_restore_comes_up_beside_a_paused_store_at_loopback_addresses(stores, tmp_path):
    restore_beside_a_paused_store(stores, tmp_path)


def test_a_restore_comes_up_beside_a_paused_store_that_is_the_last(stores, tmp_path):
    """The backup first runs on a majority of the members, which that one is not among."""
    restore_beside_a_paused_store(stores, tmp_path, ("store-2", "store-0", "store-1"))


def restore_beside_a_paused_store(stores, folder: Path, names=("store-0", "store-1", "store-2")) -> None:
    paused, restored, other = names
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    backup.back_up(stores.config, folder / "backup")
    stores.supervisor.pause(paused)
    lose_disks(stores, restored, other)
    give_up(stores.config, paused)
    backup.restore(stores.config, restored, folder / "backup")
    assert stores.eventually(partial(stores.connect(restored).alerts_after, 0)) == [alert]
    stores.supervisor.resume(paused)
    assert stores.eventually(partial(stores.connect(paused).alerts_after, 0)) == [alert]


def test_a_proxy_in_the_environment_is_not_used(tmp_path):
    in_own_network("restore_with_a_proxy", tmp_path)


def restore_with_a_proxy(stores, folder: Path) -> None:
    os.environ |= dict.fromkeys(("http_proxy", "HTTP_PROXY"), "http://127.0.0.1:1") | {"no_proxy": "", "NO_PROXY": ""}
    restore_beside_a_paused_store(stores, folder)


def test_the_last_store_goes_on_though_the_name_of_one_that_was_lost_no_longer_resolves(tmp_path):
    in_own_network("lose_a_name", tmp_path)


def lose_a_name(stores, folder: Path) -> None:
    (hosts := folder / "hosts").write_text("".join(f"{HOST} {name}.invalid\n" for name in stores.names))
    namespaces.shell(None, [f"mount --bind {hosts} /etc/hosts"])
    stores.supervisor.kill()
    settings = yaml.safe_load(stores.config_file.read_text())
    for name, store in settings["stores"].items():
        store["peer"] = {"listen": store["peer"], "advertise": store["peer"].replace(HOST, f"{name}.invalid")}
        stores.replace_disk(name, None)
    stores.config_file.write_text(yaml.safe_dump(settings))
    allow_first_start(stores.config, stores.names[:1])
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    stores.eventually(partial(stores.connect().append_alert, alert := stores.alert("tor", 1)))
    assert stores.eventually(partial(stores.connect("store-0").alerts_after, 0)) == [alert]

    stores.supervisor.kill("store-2")
    hosts.write_text(hosts.read_text().replace("store-2", "none"))
    lose_disks(stores, "store-1")
    give_up(stores.config, "store-1")
    give_up(stores.config, "store-2")
    assert stores.eventually(partial(stores.connect("store-1").alerts_after, 0)) == [alert]


def test_a_store_that_was_given_up_gets_a_new_address_by_a_restore_though_the_others_start_first(stores, tmp_path):
    """The others do not wait for that store, and their own copies have its old address."""
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill("store-0")
    give_up(stores.config, "store-0")
    stores.eventually(lambda: not backup.back_up(stores.config, tmp_path / "backup"))
    stores.supervisor.kill()
    give_up(stores.config, "store-0")
    settings = yaml.safe_load(stores.config_file.read_text())
    with closing(Ports()) as ports:
        settings["stores"]["store-0"]["peer"] = ports.take()
        stores.config_file.write_text(yaml.safe_dump(settings))
        backup.restore(load_config(stores.config_file), "store-0", tmp_path / "backup")
        stores.supervisor.start("store-1", "store-2")
        time.sleep(10)
        stores.supervisor.start("store-0")
        stores.await_serving()
        assert stores.eventually(partial(stores.connect("store-0").alerts_after, 0)) == [alert]


def test_a_name_in_the_place_of_its_address_is_no_other_store():
    assert are_same_stores(["http://127.0.0.1:1", "http://127.0.0.1:2"], ["http://localhost:2", "http://127.0.0.1:1"])
    assert not are_same_stores(["http://127.0.0.1:1"], ["http://localhost:2"])


def test_a_lookup_that_fails_does_not_condemn_a_copy_that_has_a_leader(monkeypatch):
    def look_up(host: str) -> str:
        if host.endswith(".invalid"):
            raise socket.gaierror
        return host

    monkeypatch.setattr(socket, "gethostbyname", look_up)
    monkeypatch.setattr("hopsight.ledger.store.guard.peer_url", lambda *_: "http://store.invalid:1")
    guard = Guard.__new__(Guard)
    guard._config, guard._made_for = SimpleNamespace(stores=["store-0"]), []
    guard._node = SimpleNamespace(listed_members=lambda: ["http://127.0.0.1:1"])
    assert not guard._is_for_other_stores(has_leader=True)
    assert guard._is_for_other_stores()


def test_one_of_five_stores_comes_back_while_another_is_paused(start_stores):
    stores = start_stores(how_many=5)
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.pause("store-4")
    stores.supervisor.restart("store-1")
    assert stores.eventually(partial(stores.connect("store-1").alerts_after, 0)) == [alert]


def test_a_restore_of_five_stores_comes_up_beside_a_paused_one(start_stores, tmp_path):
    """Two empty stores start, one after the other, before there can be a leader."""
    stores = start_stores(how_many=5)
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    backup.back_up(stores.config, tmp_path / "backup")
    stores.supervisor.pause("store-4")
    lose_disks(stores, *stores.names[:4])
    give_up(stores.config, "store-4")
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    stores.await_serving(*stores.names[:4])
    assert stores.eventually(partial(stores.connect("store-3").alerts_after, 0)) == [alert]


def test_a_store_that_wakes_with_a_higher_term_neither_overwrites_the_new_ledger_nor_answers_for_it(tmp_path):
    in_own_network("wake_with_a_higher_term", tmp_path)


def wake_with_a_higher_term(stores, _: Path) -> None:
    """Wakes the store so that its etcd is back before its guard has looked."""

    def move_lead() -> bool:
        leader = stores.leader(*(pair := ("store-0", "store-1")))
        move = rpc.MoveLeaderRequest(targetID=stores.status(pair[leader == pair[0]]).header.member_id)
        with closing(Member(stores.config.stores[leader].client.reach)) as member:
            return bool(member.call("Maintenance/MoveLeader", move, 2))

    stores.supervisor.kill("store-2")
    for _ in range(20):
        stores.eventually(move_lead)
    stores.eventually(partial(stores.ledger.append_alert, stores.alert("given up", 1)))
    stores.supervisor.pause("store-0")
    lose_disks(stores, "store-1")
    stores.supervisor.start("store-2")
    give_up(stores.config, "store-0")
    give_up(stores.config, "store-1")
    stores.eventually(partial(stores.connect("store-2").append_alert, alert := stores.alert("tor", 1)))

    stores.guard_process("store-0").children()[0].resume()
    readers, until = [stores.connect(name) for name in stores.names], time.monotonic() + 5
    while time.monotonic() < until:
        for reader in readers:
            with suppress(LedgerUnavailable):
                assert reader.alerts_after(0) == [alert]
    stores.supervisor.resume("store-0")
    for reader in readers:
        assert stores.eventually(partial(reader.alerts_after, 0)) == [alert]


if __name__ == "__main__":
    sys.path.append(str(Path(__file__).parents[1]))
    from conftest import Stores

    namespaces.shell(None, ["ip link set lo up", f"ip address add {HOST}/32 dev lo"])
    with ExitStack() as stack:
        globals()[sys.argv[1]](Stores(Path(sys.argv[2]), stack, host=HOST), Path(sys.argv[2]))
