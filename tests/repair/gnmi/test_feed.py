"""A real collector, and the lab's gNMI server."""

import signal
import time
from contextlib import ExitStack, closing

import grpc
import pytest
from pygnmi.client import gNMIclient

from hopsight.base.config import LOOPBACK, Config
from hopsight.base.gnmi_settings import Gnmi
from hopsight.base.inputs import BadInput, validate
from hopsight.repair.gnmi import feed as feeds
from hopsight.repair.gnmi.feed import Feed
from hopsight.security import keys
from hopsight_lab.gnmi.agents import Agents
from hopsight_lab.gnmi.server import GnmiServer
from tests.api.conftest import Desk

pytestmark = pytest.mark.cluster

LEAF, TOR = "leaf-0-0", "tor-0-1"
PORT, LONG_S = (TOR, "port 0"), 40
CUT = {"kind": "cable_cut", "switch": LEAF, "peer": TOR}


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def feed_of(stack: ExitStack, server: GnmiServer, **settings: object) -> Feed:
    direct = {name: address for name, address in server.addresses.items() if name != "*"}
    where = {"targets": direct} if direct else {"gnmic": [server.addresses["*"]]}
    feed = stack.enter_context(closing(Feed(Gnmi.model_validate({"insecure": True} | where | settings))))
    feed.follow(dict.fromkeys(server.names, "127.0.0.1"))
    return feed


def until_link_is(feed: Feed, link: str | None) -> None:
    Desk.until(lambda: feed.read([PORT]).of(PORT).link == link, LONG_S)


@pytest.mark.parametrize(("direct", "encoding"), [(False, "json_ietf"), (True, "proto")], ids=["gnmic", "direct"])
def test_the_feed_follows_changes_and_counters_and_knows_nothing_while_the_server_is_away(
    scene_of, stack, direct, encoding
):
    events = [{"kind": "loss", "switch": TOR, "peer": LEAF, "rate": 0.01}]
    server = GnmiServer(scene_of().fabric, lambda: events, direct=direct)
    with server:
        until_link_is(feed := feed_of(stack, server, encoding=encoding), "up")
        Desk.until(lambda: 900 < (feed.read([PORT], counted=True).of(PORT).rate("fcs_errors") or 0) < 1100, LONG_S)
        assert feed.health() == (len(server.names), len(server.names), None)
    until_link_is(feed, None)
    Desk.until(lambda: "127.0.0.1" in (feed.health().trouble or ""))
    events.append(CUT)
    with server:
        until_link_is(feed, "down")
        events.clear()
        until_link_is(feed, "up")


def test_a_feed_that_brings_no_ports_state_is_in_trouble_before_anybody_asks(scene_of, stack, monkeypatch):
    monkeypatch.setattr(Agents, "_status", lambda *_: ())
    feed = feed_of(stack, stack.enter_context(GnmiServer(scene_of().fabric, list)))
    Desk.until(lambda: "no port's `oper-status`" in (feed.health().trouble or ""), LONG_S)
    assert feed.health().followed < feed.health().switches


@pytest.mark.parametrize(("port", "said"), [(PORT, "`gnmi.counters.fcs_errors`"), ((TOR, "e1-1"), "no interface e1-1")])
def test_a_feed_says_which_counter_or_interface_it_lacks(scene_of, stack, port, said):
    counters = {"fcs_errors": "/interfaces/interface[name=*]/ethernet/state/counters/in-crc-errors"}
    feed = feed_of(stack, stack.enter_context(GnmiServer(scene_of().fabric, list)), counters=counters)
    Desk.until(lambda: feed.read([port], counted=True) and said in (feed.health().trouble or ""), LONG_S)


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_collector_that_fails_says_nothing_and_is_replaced(scene_of, stack, monkeypatch, blow):
    monkeypatch.setattr(feeds, "HUNG_S", 4)
    server = stack.enter_context(GnmiServer(scene_of().fabric, list))
    until_link_is(feed := feed_of(stack, server), "up")
    (first := feed.process).send_signal(blow)
    asked_at = time.monotonic()
    assert feed.read([PORT]).of(PORT).link is None and time.monotonic() < asked_at + 2
    until_link_is(feed, "up")
    assert first.poll() is not None


def test_tls_and_a_password_are_used_and_a_wrong_one_is_told(scene_of, stack, tmp_path):
    keys.make_keys(Config.model_validate(NODES), tmp_path / "keys")
    authority, key, certificate = (
        tmp_path / "keys" / LOOPBACK / it for it in (keys.AUTHORITY, keys.KEY, keys.CERTIFICATE)
    )
    tls = grpc.ssl_server_credentials([(key.read_bytes(), certificate.read_bytes())], authority.read_bytes(), True)
    server = stack.enter_context(
        GnmiServer(scene_of().fabric, list, tls=tls, login={"username": "me", "password": "pw"})
    )
    given = {"insecure": False, "ca_file": authority, "key": key, "certificate": certificate, "username": "me"}

    def with_password(password: str, **changed: object) -> Feed:
        (tmp_path / "password").write_text(password)
        return feed_of(stack, server, **given | changed, password_file=tmp_path / "password")

    right, wrong, distrustful = with_password("pw\n"), with_password("other"), with_password("pw", ca_file=None)
    until_link_is(right, "up")
    Desk.until(lambda: "UNAUTHENTICATED" in (wrong.health().trouble or ""))
    Desk.until(lambda: "UNAVAILABLE" in (distrustful.health().trouble or ""))
    for password, changed in (("", {}), ("pw", {"ca_file": key}), ("pw", {"key": tmp_path / "none"})):
        with pytest.raises(BadInput, match="gnmi"):
            with_password(password, **changed)


def test_another_client_reads_the_labs_server(scene_of, stack):
    server = stack.enter_context(GnmiServer(scene_of().fabric, lambda: [CUT], direct=True))
    time.sleep(0.2)
    asked = {"subscription": [{"path": "interfaces/interface[name=*]/state/oper-status"}], "mode": "once"}
    with gNMIclient(server.addresses[TOR].split(":"), insecure=True) as client:
        answers = client.subscribe_once(asked | {"encoding": "json"})
        assert [next(answers)["update"]["update"][0]["val"] for _ in range(2)] == ["DOWN", "UP"]


NODES = {
    "topology": "topology.json",
    "secret_file": "secret",
    "probers": {"p": {"mailbox": 1, "replies": 2, "gateway": 3}},
    "analyzers": {"a": {"mailbox": 4, "localizer": 5, "capture": 6, "health": 7}},
    "etcd": [8],
    "apis": {"api": {"http": 9}},
}


@pytest.mark.parametrize(
    ("gnmi", "words"),
    [
        ({}, "must be HOST:PORT"),
        ({"gnmic": ["gnmic"]}, "expected HOST:PORT"),
        ({"gnmic": ["gnmic:1"], "target": "{nam}"}, "needs either {name} or {address}"),
        ({"targets": {"tor": "tor"}}, "targets.tor"),
        ({"target": "{name}:6030", "username": "me"}, "give both"),
        ({"target": "{name}:6030", "insecure": True}, "needs security.trusted_network"),
        ({"gnmic": ["localhost:1"], "counters": {"pauses": "/a/b"}}, "first key must be the interface"),
        ({"gnmic": ["localhost:1"], "sign_of_life": "system"}, "expected a path"),
    ],
)
def test_a_mistake_in_the_settings_gets_one_line(gnmi, words):
    with pytest.raises(BadInput) as refused:
        validate(NODES | {"gnmi": gnmi}, Config, "hopsight.yaml")
    assert words in str(refused.value) and "\n" not in str(refused.value)
