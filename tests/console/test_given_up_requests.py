"""A change whose client was told that no api node answered, and has hung up."""

import time

import pytest

from hopsight.console.client import ApiUnavailable, Client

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
