"""A machine that lacks something is told what, and at once."""

import socket

import pytest

from hopsight.base.inputs import BadInput, blaming
from hopsight.wire.uplinks import Uplink, UplinkSender
from hopsight_lab.cli import sandbox


def test_the_demo_asks_for_etcd_before_it_compiles_and_in_words_that_need_no_checkout(monkeypatch) -> None:
    monkeypatch.setenv("HOPSIGHT_ETCD", "/nowhere/etcd")
    monkeypatch.setattr("shutil.which", lambda *_, **__: None)
    monkeypatch.setattr(sandbox, "compile_all", lambda: pytest.fail("it compiled first"))
    with pytest.raises(BadInput, match="apt-get install etcd-server"), sandbox.running(sandbox.SMALL_FABRIC):
        pass


def test_an_uplink_that_the_machine_lacks_is_named(monkeypatch) -> None:
    unprivileged = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    monkeypatch.setattr(socket, "socket", lambda *_: unprivileged)
    with (
        unprivileged,
        pytest.raises(BadInput, match=r"uplinks: this machine has no interface absent7$"),
        blaming("uplinks"),
    ):
        UplinkSender([Uplink("lo", 1, 1), Uplink("absent7", 2, 2)])
