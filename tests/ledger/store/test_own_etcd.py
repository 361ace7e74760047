"""An etcd that the operator runs, on etcd's own defaults."""

import random
from contextlib import ExitStack, closing
from functools import partial

import pytest
import yaml

from hopsight.base.config import load_config
from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger import archiver, room
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import Etcd, end_of, get, put, rpc
from hopsight.ledger.keys import ROOT
from hopsight.ledger.store.node import find_program
from hopsight.security import keys
from hopsight_lab.cluster.ports import Ports

pytestmark = pytest.mark.cluster


def test_an_own_etcds_old_revisions_do_not_stop_probing_for_good(start_stores, tmp_path):
    stores = start_stores(how_many=1, backlog_mb=3, file_seconds=1)
    stores.supervisor.kill()
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).take
        settings = yaml.safe_load(stores.config_file.read_text()) | {"stores": {}, "etcd": [client := port()]}
        stores.config_file.write_text(yaml.safe_dump(settings))
        flags = [f"--{use}-client-urls=http://127.0.0.1:{client}" for use in ("listen", "advertise")]
        flags += [f"--data-dir={stores.config.state_dir / 'own'}", f"--listen-peer-urls=http://127.0.0.1:{port()}"]
        stack.callback(ProcessGroup([find_program("etcd"), *flags], tmp_path / "etcd.log").kill)
        config = load_config(stores.config_file)
        ledger = stack.enter_context(closing(Ledger(config)))
        for _ in range(50):
            stores.eventually(partial(ledger.etcd.txn, (), [put(b"hopsight/one key", random.randbytes(100_000))]))
        stores.eventually(lambda: ledger.room().refusal)
        stack.callback(archiver.start(config, ledger).stop)
        stores.eventually(lambda: ledger.etcd.write(put(b"hopsight/one key")) or not ledger.room().refusal)


@pytest.mark.parametrize("megabytes", [4, 9], ids=["while there is room", "when it is nearly full"])
def test_the_old_revisions_of_others_who_use_it_are_left_alone(start_stores, monkeypatch, megabytes):
    monkeypatch.setattr(room, "HISTORY_S", 0)
    stores = start_stores(how_many=1, backlog_mb=10)
    etcd, used = stores.ledger.etcd, room.Room(megabytes << 20, megabytes << 20, 0, None)
    monkeypatch.setattr(room, "measure_room", lambda *_: used)
    etcd.write(put(b"/registry/theirs"))
    methods, call = [], etcd.members[0].call
    monkeypatch.setattr(etcd.members[0], "call", lambda method, *more: methods.append(method) or call(method, *more))
    compactor = room.Compactor(etcd, stores.config.archive)
    for _ in range(3):
        compactor.step()
    assert "KV/Compact" not in methods, "it was compacted for all"


def test_a_role_for_our_prefix_alone_stops_no_archiving(start_stores, tmp_path):
    stores = start_stores(how_many=1, file_seconds=1)
    stores.supervisor.kill()
    keys._found_authority(tmp_path / "keys")
    keys.certify(tmp_path / "keys", own := tmp_path / "own", {"127.0.0.1"})
    files = {"certificate": own / keys.CERTIFICATE, "key": own / keys.KEY, "authority": own / keys.AUTHORITY}
    with ExitStack() as stack:
        port = stack.enter_context(closing(Ports())).take
        settings = yaml.safe_load(stores.config_file.read_text()) | {"stores": {}, "etcd": [client := port()]}
        settings["security"] = {"tls": {name: str(path) for name, path in files.items()}}
        stores.config_file.write_text(yaml.safe_dump(settings))
        flags = [f"--{use}-client-urls=https://127.0.0.1:{client}" for use in ("listen", "advertise")]
        flags += [f"--data-dir={stores.config.state_dir / 'own'}", f"--listen-peer-urls=http://127.0.0.1:{port()}"]
        flags += [f"--cert-file={files['certificate']}", f"--key-file={files['key']}"]
        flags += [f"--trusted-ca-file={files['authority']}", "--client-cert-auth", "--bcrypt-cost=4"]
        stack.callback(ProcessGroup([find_program("etcd"), *flags], tmp_path / "etcd.log").kill)
        stores.config = load_config(stores.config_file)
        etcd = (ledger := stack.enter_context(closing(Ledger(stores.config)))).etcd
        stores.eventually(ledger.revision)
        ours = {"permType": "READWRITE", "key": ROOT, "range_end": end_of(ROOT)}
        for user, role in (("root", "root"), ("hopsight machine", "ours")):
            etcd.call("Auth/UserAdd", rpc.AuthUserAddRequest(name=user, password="unused"))
            etcd.call("Auth/RoleAdd", rpc.AuthRoleAddRequest(name=role))
            etcd.call("Auth/UserGrantRole", rpc.AuthUserGrantRoleRequest(user=user, role=role))
        etcd.call("Auth/RoleGrantPermission", rpc.AuthRoleGrantPermissionRequest(name="ours", perm=ours))
        etcd.call("Auth/AuthEnable", rpc.AuthEnableRequest())
        with pytest.raises(LedgerUnavailable, match="permission denied"):
            etcd.read(get(b"theirs"))
        stores.ledger = ledger
        sealed = stores.seal_batches(3)
        stack.callback(archiver.start(stores.config, ledger).stop)
        stores.eventually(lambda: not ledger.room().unarchived_seals)
        assert stores.feed()[0] == sealed
        refused = stores.command("backup-ledger", tmp_path / "backup")
        assert refused.returncode == 1 and "`root` role" in refused.stderr


def test_an_etcd_behind_a_proxy_that_hides_the_others_keys_is_not_compacted(start_stores, tmp_path, monkeypatch):
    monkeypatch.setattr(room, "HISTORY_S", 0)
    monkeypatch.setattr(room, "measure_room", lambda *_: room.Room(9 << 20, 9 << 20, 0, None))
    stores = start_stores(how_many=1, backlog_mb=10)
    theirs = stores.ledger.etcd.txn((), [put(b"/registry/theirs", b"old")]).header.revision
    with ExitStack() as stack:
        address = f"127.0.0.1:{stack.enter_context(closing(Ports())).take()}"
        flags = [f"--endpoints={stores.config.etcd_endpoints[0]}", f"--listen-addr={address}", "--namespace=ours/"]
        proxy = [find_program("etcd"), "grpc-proxy", "start", f"--data-dir={tmp_path / 'proxy'}", *flags]
        stack.callback(ProcessGroup(proxy, tmp_path / "proxy.log").kill)
        etcd = stack.enter_context(closing(Etcd([address], None)))
        stores.eventually(partial(etcd.txn, (), [put(b"hopsight/one key")]))
        compactor = room.Compactor(etcd, stores.config.archive)
        for _ in range(3):
            compactor.step()
    assert stores.ledger.etcd.read(get(b"/registry/theirs", revision=theirs))[0][0].value == b"old"
