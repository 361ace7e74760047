"""A request that does not say what its client had seen undoes nothing, however long a proxy held it."""

import time

import httpx
import pytest

from hopsight.status.schema import AS_OF_HEADER
from tests.api.test_late_requests import plain

pytestmark = pytest.mark.cluster

ADA = {"by": "ada"}
LINK = "leaf-0-0:tor-0-0"


def send(desk, method: str, path: str, body: dict | None = None, **query: str) -> httpx.Response:
    url = httpx.URL(f"http://{desk.addresses[0]}{path}").copy_merge_params(query)
    return httpx.request(method, url, json=body, timeout=30)


def test_a_request_without_as_of_that_a_proxy_has_held_undoes_nothing(desk, client):
    with httpx.Client() as proxy:
        held = proxy.build_request("DELETE", f"http://{desk.addresses[1]}/maintenance/tor-0-7")
        plain(desk, "PUT", "/maintenance/tor-0-7")
        time.sleep(2)
        proxy.send(held)
    stands = bool(client.maintenance())
    client.end_maintenance("tor-0-7")
    assert stands, "the late request ended it"


@pytest.mark.parametrize(
    ("change", "undoing", "shown_at"),
    [
        (
            ("POST", "/maintenance", ADA | {"parts": [LINK], "force": True}),
            ("DELETE", f"/maintenance?parts={LINK}"),
            "/maintenance?links=true",
        ),
        (("DELETE", "/maintenance/tor-1-1"), ("PUT", "/maintenance/tor-1-1", ADA), "/maintenance"),
        (("PUT", "/labels/team=a", ADA | {"hosts": ["tor-0-0"]}), ("DELETE", "/labels/team=a"), "/labels"),
        (
            ("POST", "/probing", ADA | {"action": "pause"}),
            ("POST", "/probing", ADA | {"action": "resume"}),
            "/probing",
        ),
    ],
    ids=["a start", "an end", "a label", "a pause"],
)
def test_only_a_request_with_as_of_replaces_a_change(desk, change, undoing, shown_at):
    send(desk, *change).raise_for_status()
    before, refused = send(desk, "GET", shown_at), send(desk, *undoing)
    assert refused.status_code == 428 and "as_of" in refused.json()["detail"]
    assert send(desk, "GET", shown_at).json() == before.json()
    assert send(desk, *change).status_code == 428, "a repeat was confirmed, though an older request could undo it"
    send(desk, *undoing, as_of=before.headers[AS_OF_HEADER]).raise_for_status()
    assert send(desk, "GET", shown_at).json() != before.json()


def test_an_acknowledgement_without_seq_takes_no_alert_that_has_followed_another(desk):
    desk.append("tor-0-5")
    send(desk, "POST", "/alerts/tor-0-5/ack", ADA).raise_for_status()
    desk.append("tor-0-5", "resolved")
    later = desk.append("tor-0-5")
    assert send(desk, "POST", "/alerts/tor-0-5/ack", ADA).status_code == 428
    assert desk.ledger.latest_alerts()["tor-0-5"] == later
    assert send(desk, "POST", "/alerts/tor-0-5/ack", ADA | {"seq": later.seq}).json()["state"] == "acknowledged"


def test_an_acknowledgement_without_seq_takes_no_alert_that_has_grown(desk):
    desk.append("tor-0-6", page=1)
    grown = desk.append("tor-0-6", "updated", page=2, grew="loss")
    assert send(desk, "POST", "/alerts/tor-0-6/ack", ADA).status_code == 428
    assert desk.ledger.latest_alerts()["tor-0-6"] == grown
