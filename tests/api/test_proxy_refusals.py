"""A proxy before one api node refuses every request, as one does whose route is gone or whose limit is reached."""

import httpx
import pytest

from hopsight.api.client import Client, Missing

EMPTY, JSON = httpx.ByteStream(b"[]"), {"content-type": "application/json"}


def client_with_first(answer: httpx.Response) -> Client:
    client = Client(["first:1", "second:1"])
    transport = httpx.MockTransport(
        lambda it: answer if it.url.host == "first" else httpx.Response(200, stream=EMPTY, headers=JSON)
    )
    client._http = httpx.Client(transport=transport)
    return client


@pytest.mark.parametrize("status", [404, 408, 429])
def test_the_next_node_is_asked(status):
    assert client_with_first(httpx.Response(status, html="<h1>No</h1>")).maintenance() == []


def test_a_nodes_own_refusal_stands():
    with pytest.raises(Missing):
        client_with_first(httpx.Response(404, json={"detail": "there is no such switch"})).switch("a")
