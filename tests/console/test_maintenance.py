"""Maintenance through the API."""

import time

import pytest

from hopsight.console.client import Refused

pytestmark = pytest.mark.cluster


def test_a_node_that_wakes_does_not_start_maintenance_that_has_ended(desk, client, monkeypatch):
    request = client._http.request

    def pause_before_the_change(method, *args, **options):
        if method == "PUT":
            desk.supervisor.pause("api-0")
        return request(method, *args, **options)

    monkeypatch.setattr(client._http, "request", pause_before_the_change)
    client.start_maintenance("tor-0-1", "ada")
    client.end_maintenance("tor-0-1")
    desk.supervisor.resume("api-0")
    time.sleep(0.5)
    assert client.maintenance() == []


def test_maintenance_expires_and_cannot_be_for_good(desk, client):
    work = client.start_maintenance("tor-0-2", "ada", for_s=1)
    assert client.maintenance() == [work]
    desk.until(lambda: client.maintenance() == [])
    assert time.time() >= work.until
    with pytest.raises(Refused):
        client.start_maintenance("tor-0-2", "ada", for_s=1e9)
