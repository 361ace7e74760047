"""The ledger comes back, and the api nodes still hold what was decided without it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from hopsight.api.client import Client, Refused
from hopsight.api.repair.client import RepairClient
from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, batch_id
from hopsight.cluster.stand_in import LedgerOrStandIn
from hopsight.ledger import keys
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import GIVE_UP_S, get
from hopsight.ledger.rollback import note_recovery
from hopsight.notify.lost_pages import IN_DOUBT
from hopsight.notify.owed import SHOWN_S
from hopsight.repair.drain_schema import WorksRequest

pytestmark = pytest.mark.cluster

PATIENCE_S = 60
APIS = "api-0", "api-1"


class Outage:
    """Stops etcd, and then writes to the api nodes as localizers and probers do."""

    def __init__(self, desk) -> None:
        self._desk, self._seqs = desk, {switch: last.seq for switch, last in desk.ledger.latest_alerts().items()}
        self._nodes = LedgerOrStandIn(desk.ledger, load_config(desk.config_file))
        desk.etcd.send(signal.SIGSTOP)
        desk.until(self._all_stand_in, PATIENCE_S)

    def _all_stand_in(self) -> bool:
        with suppress(LedgerUnavailable):
            return bool(self._nodes._ask_all())
        return False

    def decide(self, switch: str, state: str, severity: str = "critical") -> None:
        self._seqs[switch] = seq = self._seqs.get(switch, 0) + 1
        said = {"state": state, "kind": "down", "severity": severity, "page": 1}
        event = AlertEvent(switch=switch, seq=seq, at=time.time(), **said)
        assert all(answer.is_kept for answer in self._nodes._ask_all(event=event))

    def append(self, event: AlertEvent) -> bool:
        """Whether the api nodes admit it."""
        self._nodes._latest_at_api_nodes()
        return self._nodes.append_alert(event)

    def lends(self) -> bool:
        with suppress(LedgerUnavailable):
            return bool(self._nodes._ask_all(stamp=""))
        return False

    def await_hand_over(self) -> None:
        for address in self._desk.addresses:
            with Client([address]) as own:
                self._desk.until(lambda own=own: not own.unconfirmed_alerts(), PATIENCE_S)

    def decide_much(self) -> None:
        """The ledger takes about a second to get these, and gets later events only then."""
        for state in ("firing", "resolved") * 100:
            self.decide("border-0", state, "warning")

    def lend_for(self, seconds: int) -> None:
        """So many batches that handing them over takes that long."""
        for epoch in range(1, 4 * seconds):
            self._nodes._ask_all(last_batch=(batch_id(epoch, 0), 9, ""))

    def end(self) -> None:
        """With a new generation, as the stores begin one."""
        self._desk.supervisor.pause(*APIS)
        self._desk.etcd.send(signal.SIGCONT)
        self._desk.until(self._desk._has_ledger, PATIENCE_S)
        note_recovery(self._desk.ledger.etcd, str(time.time()))
        self._desk.supervisor.resume(*APIS)


@pytest.fixture
def pager(desk, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: peer.alerts("HopsightHeartbeat"), PATIENCE_S)
    return pager


@pytest.mark.parametrize(("route", "switch"), [("PUT", "leaf-0-0"), ("POST", "leaf-1-0")])
def test_maintenance_that_is_asked_for_in_an_outage_comes_after_the_alert_that_paged(desk, client, route, switch):
    def start() -> object:
        if route == "PUT":
            return client.start_maintenance(switch, "ada")
        return RepairClient(client).start_works(WorksRequest(parts=[switch], by="ada", force=True))

    (outage := Outage(desk)).decide_much()
    outage.decide(switch, "firing")
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(desk.until, start, PATIENCE_S)
        outage.end()
    asking.result()
    written = get(keys.named(keys.LATEST_ALERT, switch)), get(keys.named(keys.MAINTENANCE, switch))
    (fired,), (work,) = desk.ledger.etcd.read(*written)
    assert fired.mod_revision < work.create_revision
    outage.await_hand_over()
    desk.ledger.end_maintenance(switch)


def test_maintenance_that_was_confirmed_just_before_an_outage_bars_an_alert(desk):
    with Client(desk.addresses[1:]) as second:
        second.start_maintenance("tor-0-1", "ada")
    firing = AlertEvent(switch="tor-0-1", seq=99, at=time.time(), state="firing", kind="down")
    is_taken = (outage := Outage(desk)).append(firing)
    outage.end()
    desk.ledger.end_maintenance("tor-0-1")
    assert not is_taken


def test_an_api_node_that_restarts_in_an_outage_lends_again(desk):
    outage = Outage(desk)
    lent_before = outage.lends()
    desk.supervisor.kill("api-1")
    desk.supervisor.start("api-1")
    with Client(desk.addresses[1:]) as restarted:
        desk.until(restarted.status, PATIENCE_S)
    give_up_at = time.monotonic() + 2 * GIVE_UP_S
    while not (lends := outage.lends()) and time.monotonic() < give_up_at:
        time.sleep(0.1)
    outage.end()
    assert lent_before
    assert lends, "it lends nothing"


def test_an_acknowledgement_takes_the_place_of_no_unconfirmed_event(desk, client):
    fired = desk.append("tor-0-0", page=1)
    for address in desk.addresses:
        with Client([address]) as own:
            own.alerts()  # so that both nodes know of it
    (outage := Outage(desk)).decide_much()
    for state in ("resolved", "firing"):
        outage.decide("tor-0-0", state)
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(desk.until, lambda: client.ack("tor-0-0", "ada", seq=fired.seq), PATIENCE_S)
        outage.end()
    desk.until(lambda: not client.unconfirmed_alerts(), PATIENCE_S)
    states = [event.state for event in desk.ledger.alerts_after(0) if event.switch == "tor-0-0"]
    assert states == ["firing", "resolved", "firing"] and isinstance(asking.exception(), Refused)


def test_an_unconfirmed_page_is_never_called_lost_and_closes_without_a_late_pages_wait(desk, pager):
    (outage := Outage(desk)).decide_much()
    outage.decide("tor-1-0", "firing")
    desk.until(lambda: pager.pages("tor-1-0"), PATIENCE_S)
    outage.decide("tor-1-0", "resolved")
    outage.end()
    desk.until(lambda: desk.ledger.latest_alerts().get("tor-1-0"), PATIENCE_S)
    desk.until(lambda: pager.pages("tor-1-0") == ["firing", "resolved"], SHOWN_S / 2)
    assert not any(IN_DOUBT.encode() in request.body for request in pager.requests)


def test_no_page_waits_while_a_long_outages_batches_are_handed_over(desk, pager):
    (outage := Outage(desk)).lend_for(PATIENCE_S)
    outage.decide("tor-1-1", "firing")
    outage.end()
    desk.until(lambda: "tor-1-1" in desk.ledger.latest_alerts(), PATIENCE_S)
    outage.decide("tor-1-2", "firing")
    desk.until(lambda: pager.pages("tor-1-2"))
