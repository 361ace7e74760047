"""A request that an api node would hang up on is refused before it is sent."""

import pytest

from hopsight.api.client import Client
from hopsight.api.repair.client import RepairClient
from hopsight.base.inputs import BadInput

PARTS = [f"tor-0-0:host-9-9-{number}" for number in range(10_000)]


@pytest.mark.parametrize(
    "ask",
    [
        lambda client: RepairClient(client).drain_check(PARTS),
        lambda client: RepairClient(client).timeline(text="x" * 100_000),
        lambda client: client.switch("x" * 100_000),
        lambda client: client.ask("POST", "/maintenance", json={"parts": PARTS}),
        lambda client: client.ask("DELETE", "/maintenance", params={"parts": PARTS}),
    ],
    ids=["drain-check", "timeline", "switch", "maintenance start", "maintenance end"],
)
def test_it_gets_one_clear_line(ask):
    with Client(["127.0.0.1:1"]) as client, pytest.raises(BadInput, match="ask for less at a time"):
        ask(client)
