"""A change whose client was told that no api node answered, and has hung up."""

import json
import socket
import time

import pytest

from hopsight.api.client import ApiUnavailable, Client
from hopsight.base.config import split_address

pytestmark = pytest.mark.cluster


def test_a_node_that_wakes_does_not_start_maintenance_for_a_client_that_has_gone(desk, client, monkeypatch):
    with Client(desk.addresses[:1]) as only_one:
        request = only_one._http.request

        def pause_first(method, *args, **options):
            if method == "PUT":
                desk.supervisor.pause("api-0")
            return request(method, *args, **options)

        monkeypatch.setattr(only_one._http, "request", pause_first)
        with pytest.raises(ApiUnavailable):
            only_one.start_maintenance("tor-0-1", "ada")
    desk.supervisor.resume("api-0")
    time.sleep(1)
    assert client.maintenance() == []


def test_a_request_that_waited_behind_thousands_of_connections_undoes_no_later_change(desk):
    address, body = split_address(desk.addresses[0]), json.dumps({"by": "ada"})
    head = f"PUT /maintenance/tor-0-2 HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n"
    desk.supervisor.pause("api-0")
    try:
        for _ in range(3000):
            with socket.create_connection(address) as poller:
                poller.sendall(b"GET /coverage HTTP/1.1\r\nhost: localhost\r\n\r\n")
        late = socket.create_connection(address, timeout=60)
        late.sendall(f"{head}content-type: application/json\r\n\r\n{body}".encode())
        with Client(desk.addresses[1:]) as other:
            other.start_maintenance("tor-0-2", "ada")
            other.end_maintenance("tor-0-2")
    finally:
        desk.supervisor.resume("api-0")
    with late:
        assert late.recv(12) == b"HTTP/1.1 428"
    assert desk.ledger.maintenance() == []
