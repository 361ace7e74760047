"""A file of keys or tokens cannot be read for a moment, as while it is being copied."""

import errno
import threading
from pathlib import Path

import pytest

from hopsight.api.metrics import Scrape
from hopsight.base.config import Config
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.store import comparison
from hopsight.ledger.store.node import Node
from hopsight.security import keys, tokens
from hopsight.status import tracker


@pytest.fixture
def config(tmp_path: Path) -> Config:
    """A configuration with TLS, and with nothing at its ports."""
    settings = {
        "topology": "unused",
        "secret_file": "unused",
        "state_dir": tmp_path,
        "probers": {"p": {"mailbox": 1, "replies": 2, "gateway": 3}},
        "analyzers": {"a": {"mailbox": 4, "localizer": 5, "capture": 6, "health": 7}},
        "stores": {"store-0": {"client": 8, "peer": 10, "guard": 12}},
        "apis": {"api": {"http": 14}},
    }
    (folder,) = keys.make_keys(Config.model_validate(settings), tmp_path / "keys")
    files = {"authority": folder / keys.AUTHORITY, "certificate": folder / keys.CERTIFICATE, "key": folder / keys.KEY}
    return Config.model_validate(settings | {"security": {"tls": files}})


def begin_to_renew(config: Config) -> None:
    assert config.security.tls
    config.security.tls.key.write_bytes(b"")


def test_a_running_guard_can_still_ask_its_etcd(config):
    node = Node(config, "store-0")
    begin_to_renew(config)
    assert (node.listed_members(), node.has_cluster_version()) == ([], False)


def test_a_running_guard_can_still_ask_the_others(config):
    checksums_of = comparison.from_guards(config)
    begin_to_renew(config)
    with pytest.raises(CallFailed, match="no answer"):
        checksums_of("store-0")


def test_an_api_node_goes_on_asking_the_guards_for_advice(config, monkeypatch):
    monkeypatch.setattr(tracker, "ADVICE_POLL_S", 0.01)
    node = tracker.Tracker(config, None, None, None)
    node._has_quorum = False
    begin_to_renew(config)
    threading.Timer(0.2, node.stop).start()
    node._ask_guards()
    assert node._stopped.is_set()


def test_an_api_nodes_metrics_leave_out_only_the_stores_while_its_key_is_being_renewed(config):
    begin_to_renew(config)
    assert list(Scrape(config, *[None] * 6)._stores()) == []


def test_tokens_count_again_once_their_file_can_be_read(tmp_path, monkeypatch):
    path, olga = tmp_path / "tokens.yaml", tokens.Holder("olga", tokens.Role.operator)
    old, roster = tokens.grant(path, olga), tokens.Roster(path)
    new = tokens.grant(path, olga)

    def no_descriptor(_: Path, **__: object) -> str:
        raise OSError(errno.EMFILE, "Too many open files")

    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_text", no_descriptor)
        assert (roster.holder_of(old), roster.holder_of(new)) == (None, None)
    assert (roster.holder_of(old), roster.holder_of(new)) == (None, olga)
