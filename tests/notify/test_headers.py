"""A receiver that serves several tenants wants a header with each request."""

import pytest
from pydantic import ValidationError

from hopsight.base.config import PortCounters, Receiver
from hopsight.notify.notifier import Notifier
from hopsight.repair.port_counters import Prometheus
from tests.repair.conftest import Scene

HEADERS = {"X-Scope-OrgID": "network"}


class Sender(Notifier):
    def _step(self) -> None:
        self._call("POST", self.name, {}, b"{}")


def test_a_notifier_and_the_query_for_counters_send_it(tools) -> None:
    url = (receiver := tools.receiver()).url
    Sender(url, Receiver(url=url, headers=HEADERS))._step()
    Prometheus(PortCounters(url=url, headers=HEADERS)).links([("tor-0-0", "e1")], Scene().wiring)
    assert [request.headers["X-Scope-OrgID"] for request in receiver.requests] == ["network"] * 2


@pytest.mark.parametrize("headers", [{"A B": "c"}, {"A": "b\r\nC: d"}, {"A": "b\n"}, {"A": "é"}])
def test_one_that_could_not_be_sent_is_refused_at_the_start(headers: dict[str, str]) -> None:
    with pytest.raises(ValidationError):
        Receiver(url="http://127.0.0.1:1", headers=headers)
