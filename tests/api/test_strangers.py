"""What somebody without a token, or a web page from elsewhere, can do to an api node."""

import json
import socket
import time
from contextlib import ExitStack, suppress

import httpx
import psutil
import pytest

from hopsight.base.config import split_address
from hopsight.security import tokens

pytestmark = pytest.mark.cluster

FLOOD_MB = 40


@pytest.fixture
def guarded(desk):
    """The address of an api node that asks for tokens."""
    settings = desk.config_file.read_text()
    tokens.grant(desk.config_file.with_name("tokens.yaml"), tokens.Holder("olga", tokens.Role.operator))
    desk.config_file.write_text(json.dumps(json.loads(settings) | {"security": {"tokens_file": "tokens.yaml"}}))
    desk.supervisor.restart("api-0")

    def refuses() -> bool:
        with suppress(httpx.TransportError):
            return httpx.get(f"http://{desk.addresses[0]}/status", trust_env=False).status_code == 401

    desk.until(refuses, 60)
    yield desk.addresses[0]
    desk.config_file.write_text(settings)
    desk.supervisor.kill("api-0")


def growth_mb(desk, head: bytes, megabyte: bytes) -> float:
    """How much api-0 grows while one connection sends it the head, and then FLOOD_MB more."""
    (node,) = (psutil.Process(pid) for pid, name in desk.supervisor.process_groups().items() if name == "api-0")
    before = node.memory_info().rss
    with socket.create_connection(split_address(desk.addresses[0]), timeout=30) as line:
        with suppress(OSError):
            line.sendall(head)
            for _ in range(FLOOD_MB):
                line.sendall(megabyte)
        time.sleep(0.5)
        return (node.memory_info().rss - before) / 1e6


def test_trailers_without_end_take_no_memory(desk, guarded):
    head = b"POST /alerts/x/ack HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\n\r\n0\r\n"
    assert growth_mb(desk, head, b"ab: cd\r\n" * (1 << 17)) < FLOOD_MB / 2


def test_no_connection_is_kept_for_a_stranger(guarded):
    """Each says its first words at once, and the others again and again."""
    callers = {
        "silent": (b"", b""),
        "blank lines": (b"\r\n", b"\r\n"),
        "slow head": (b"GET /status HTTP/1.1\r\nx: ", b"y"),
        "slow body": (b"GET / HTTP/1.1\r\nhost: localhost\r\ncontent-length: 900\r\n\r\n", b" "),
        "refused": (b"", b"GET /status HTTP/1.1\r\nhost: localhost\r\n\r\n"),
        "public": (b"", b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n"),
    }
    assert still_open(guarded, callers) == []


def test_an_unfinished_request_is_given_up_though_it_was_answered_and_a_long_poll_is_not(desk, client):
    poll = f"GET /feeds/alerts?cursor={client.alerts().cursor}&wait_s=10 HTTP/1.1\r\nhost: localhost\r\n\r\n"
    callers = {
        "late body": (b"GET / HTTP/1.1\r\nhost: localhost\r\ncontent-length: 3\r\n\r\n", b"\n"),
        "second request": (b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\nGET /", b"x"),
        "long poll": (poll.encode(), b""),
    }
    assert still_open(desk.addresses[0], callers, staying=1) == ["long poll"]


def still_open(address: str, callers: dict[str, tuple[bytes, bytes]], staying: int = 0) -> list[str]:
    """The callers whose connections are open after 25 s, or once no more are left than should stay."""
    with ExitStack() as stack:
        lines = {name: stack.enter_context(socket.create_connection(split_address(address))) for name in callers}
        for name, line in lines.items():
            line.sendall(callers[name][0])
        give_up_at = time.monotonic() + 25
        while len(lines) > staying and time.monotonic() < give_up_at:
            time.sleep(1)
            lines = {name: line for name, line in lines.items() if is_open(line, callers[name][1])}
        time.sleep(2 * staying)
        return [name for name, line in lines.items() if is_open(line, b"")]


def is_open(line: socket.socket, words: bytes) -> bool:
    try:
        line.sendall(words)
        while line.recv(1 << 16, socket.MSG_DONTWAIT):
            continue
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def test_a_body_without_end_takes_no_memory(desk):
    head = b"POST /alerts/x/ack HTTP/1.1\r\nhost: localhost\r\ncontent-length: 9000000000\r\n\r\n"
    assert growth_mb(desk, head, b" " * (1 << 20)) < FLOOD_MB / 2


def test_the_longest_note_is_still_taken(desk, client):
    desk.append("tor-0-0")
    body = json.dumps({"by": "\N{GOAT}" * 100, "note": "\N{GOAT}" * 2000})  # 12 bytes for each
    url, headers = f"http://{desk.addresses[0]}/alerts/tor-0-0/ack", {"content-type": "application/json"}
    assert httpx.post(url, content=body, headers=headers, trust_env=False).is_success


@pytest.mark.parametrize("body", [b'{"by": "\\ud800"}', b'{"by": "ada", "for_s": NaN}'])
def test_a_value_that_json_cannot_give_back_is_refused_like_any_other(desk, body):
    url, headers = f"http://{desk.addresses[0]}/maintenance/tor-0-0", {"content-type": "application/json"}
    assert httpx.put(url, content=body, headers=headers, trust_env=False).status_code == 422


@pytest.mark.parametrize("path", ["/alerts", "/console/layout"])
def test_without_tokens_the_api_tells_nothing_to_a_page_whose_name_was_pointed_at_loopback(desk, path):
    port = split_address(desk.addresses[0])[1]
    for name, is_ours in {"rebound.example": False, "localhost": True, "127.0.0.1": True, "[::1]": True}.items():
        reply = httpx.get(f"http://{desk.addresses[0]}{path}", headers={"host": f"{name}:{port}"}, trust_env=False)
        assert reply.is_success == is_ours, name


def test_without_tokens_a_page_whose_name_was_pointed_at_loopback_cannot_silence_a_switch(desk, client):
    name = f"rebound.example:{split_address(desk.addresses[0])[1]}"
    url, headers = f"http://{desk.addresses[0]}/maintenance/tor-0-1", {"host": name, "origin": f"http://{name}"}
    httpx.put(url, params=desk.as_of(), json={"by": "mallory"}, headers=headers, trust_env=False)
    silenced = client.maintenance()
    client.end_maintenance("tor-0-1")
    assert silenced == []


def test_a_client_that_offers_http_2_has_its_body_read(desk):
    offer = {"connection": "Upgrade, HTTP2-Settings", "upgrade": "h2c", "http2-settings": ""}
    with httpx.Client(base_url=f"http://{desk.addresses[1]}", headers=offer, trust_env=False) as http:
        assert http.put("/maintenance/tor-0-1", params=desk.as_of(wait=True), json={"by": "ada"}).status_code == 200
        assert http.delete("/maintenance/tor-0-1", params=desk.as_of()).status_code == 204


def test_a_client_that_offers_http_2_and_then_closes_the_connection_has_its_body_read(desk):
    offer = {"connection": "Upgrade, close", "upgrade": "h2c"}
    with httpx.Client(base_url=f"http://{desk.addresses[1]}", headers=offer, trust_env=False) as http:
        assert http.put("/maintenance/tor-0-1", params=desk.as_of(wait=True), json={"by": "ada"}).status_code == 200
        assert http.delete("/maintenance/tor-0-1", params=desk.as_of()).status_code == 204
