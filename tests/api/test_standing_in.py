"""What one api node takes in place of the ledger, and what it hands to real stores afterwards."""

import os
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.config import Alertmanager, Notify
from hopsight.base.records import MAX_BATCH, AlertEvent, batch_id
from hopsight.cluster.stand_in import Answer, Asked, LedgerOrStandIn
from hopsight.ledger import keys, lent
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.etcd.calls import delete_under
from hopsight.ledger.repairs.known_works import KnownWorks
from hopsight.notify.alertmanager import AlertmanagerNotifier
from hopsight.stand_in.stand_in import StandIn
from hopsight.status.tracker import LastRead
from hopsight_lab.network import namespaces
from tests.ledger.conftest import start_stores, stores

__all__ = ["start_stores", "stores"]


class Node:
    def __init__(self, folder, name: str = "api-0", ledger=None) -> None:
        read = LastRead(time.monotonic(), "stamp", has_room=True)
        self.tracker = SimpleNamespace(last_before_outage=read, has_ledger=False, alerts=AlertState())
        ledger = ledger or SimpleNamespace(known_works=KnownWorks())
        self.works = ledger.known_works
        self.stand_in = StandIn(SimpleNamespace(apis={"api-0": 0}, state_dir=folder), name, ledger, self.tracker)

    def ask(self, **asked: object) -> bool | None:
        """Whether it was kept; None if the node does not stand in."""
        reply = self.stand_in.serve(None, Asked(**{"apis": ["api-0"]} | asked).model_dump_json().encode())
        return Answer.model_validate_json(reply.body).is_kept if reply.status_code == 200 else None

    def pages(self, repairs=None) -> list[dict]:
        """What a peer that holds nothing is sent."""
        self.tracker.read_at, self.tracker.unsteadiness = 0, "no ledger"
        self.tracker.picture = lambda: SimpleNamespace(blindness=[])
        peer, sent = Alertmanager(url="http://127.0.0.1:1"), []
        notifier = AlertmanagerNotifier("a", peer, Notify(), None, self.tracker, repairs, stand_in=self.stand_in)
        notifier._send = sent.extend
        notifier._post_from_memory([], time.time())
        return sent

    def regain_ledger(self) -> None:
        self.tracker.last_before_outage, self.tracker.has_ledger = None, True
        self.stand_in.start()


def event(seq: int, state: str = "firing", switch: str = "tor") -> AlertEvent:
    return AlertEvent(switch=switch, seq=seq, state=state, kind="loss", at=time.time())


def test_an_api_node_lends_only_what_the_ledger_would_have_taken(tmp_path):
    node = Node(tmp_path)
    assert [node.ask(stamp="stamp"), node.ask(stamp="older"), node.ask(stamp="stamp", apis=[])] == [True, None, None]
    read = node.tracker.last_before_outage
    for node.tracker.last_before_outage in (None, read._replace(has_room=False)):
        assert node.ask(stamp="stamp") is None


def test_an_api_node_lends_nothing_from_a_request_to_pause_until_it_has_read_the_ledger_again(tmp_path):
    node = Node(tmp_path)
    with node.stand_in.restricting():
        node.tracker.last_before_outage = node.tracker.last_before_outage._replace(at=time.monotonic())
        assert node.ask(stamp="stamp") is None
    assert node.ask(stamp="stamp") is None
    node.tracker.last_before_outage = node.tracker.last_before_outage._replace(at=time.monotonic())
    assert node.ask(stamp="stamp")


def test_without_its_disk_an_api_node_lends_nothing_and_still_takes_an_alert(tmp_path):
    (tmp_path / "api-0").touch()
    node = Node(tmp_path)
    assert (node.ask(stamp="stamp", last_batch=(MAX_BATCH, 9, "")), node.ask(event=event(1))) == (None, True)


def test_of_two_writers_the_first_stands_and_a_torn_line_costs_no_other(tmp_path):
    node, events = Node(tmp_path), [event(4), event(4), event(6, "updated"), event(5, "resolved")]
    assert [node.ask(event=each) for each in events] == [True, False, False, True]
    with (tmp_path / "api-0/without-the-ledger").open("ab") as file:
        file.write(b'\n{"last_batch": nu')
    assert Node(tmp_path).ask(event=(again := event(6)))
    assert Node(tmp_path).stand_in.events == [events[0], events[3], again]


def test_no_unconfirmed_page_goes_out_for_a_switch_in_maintenance(tmp_path):
    node = Node(tmp_path)
    assert node.ask(event=event(1))
    in_maintenance = SimpleNamespace(works=[SimpleNamespace(switch="tor", peer=None)], is_held_back=lambda *_: False)
    for repairs, pages in ((None, 1), (in_maintenance, 0)):
        assert len(node.pages(repairs)) == pages


@pytest.mark.parametrize(
    ("lent_at", "pages"),
    [(range(60), 1), ([], 0), ([*range(5), *range(55, 60)], 0)],
    ids=["the outage goes on", "it alone is cut off", "it slept until the next outage"],
)
def test_an_old_event_is_paged_only_if_no_node_can_have_ended_it(tmp_path, monkeypatch, lent_at, pages):
    node, began_at = Node(tmp_path), time.monotonic()
    assert node.ask(event=event(1))
    for second in range(60):
        monkeypatch.setattr(time, "monotonic", lambda second=second: began_at + second)
        assert second not in lent_at or node.ask(stamp="stamp", last_batch=(MAX_BATCH, 9, ""))
    assert len(node.pages()) == pages


@pytest.mark.parametrize(("held_s", "pages"), [(0, 1), (60, 0)])
def test_an_event_that_waited_at_a_paused_node_is_as_old_as_its_request(tmp_path, monkeypatch, held_s, pages):
    node, began_at = Node(tmp_path), time.monotonic()

    def serve(request: httpx.Request) -> httpx.Response:
        if Asked.model_validate_json(request.content).event:
            monkeypatch.setattr(time, "monotonic", lambda: began_at + held_s)
        return httpx.Response(200, content=node.stand_in.serve(None, request.content).body)

    localizer = LedgerOrStandIn(None, SimpleNamespace(apis={"api-0": 0}, api_urls=["http://api-0"]))
    localizer._http = httpx.Client(transport=httpx.MockTransport(serve))
    localizer._latest_at_api_nodes()
    assert localizer.append_alert(event(1))
    assert len(node.pages()) == pages


@pytest.mark.cluster
def test_two_nodes_hand_over_each_batch_and_event_once_and_so_does_an_old_disk(stores, tmp_path):
    """The ledger has lost the first two events of `lost`, as in a restore, and has a newer alert of `known`."""
    first, how_many = batch_id(lent.reserve_epoch(stores.ledger.etcd, 0), 0), 2 * lent.OPENED_AT_ONCE + 5
    events = [event(1), event(3, switch="lost"), event(2, "resolved"), event(4, "resolved", "lost")]
    events += [event(1, switch="known"), event(2, "resolved", "known")]
    assert stores.ledger.append_alert(event(1, switch="known"))
    nodes = [Node(tmp_path, name, stores.connect()) for name in ("a", "b", "old")]
    for node in nodes:
        assert node.ask(stamp="stamp", last_batch=(first + (how_many - 1) * MAX_BATCH, 9, ""))
        assert all(node.ask(event=each) for each in events)

    def hand_over(*some: Node) -> tuple[list, list]:
        for node in some:
            node.regain_ledger()
        stores.eventually(lambda: not any(node.stand_in.events for node in some))
        for node in some:
            node.stand_in.stop()
        alerts = sorted((each.switch, each.seq, each.state) for each in stores.ledger.alerts_after(0))
        return [batch for batch, _ in stores.ledger.open_batches()], alerts

    batches, alerts = hand_over(*nodes[:2])
    assert not any(batch.abandoned for batch in stores.ledger.open_batches())
    assert batches == [first + number * MAX_BATCH for number in range(how_many)]
    ended = [(switch, *each) for switch in ("lost", "tor") for each in ((1, "firing"), (2, "resolved"))]
    assert alerts == [("known", 1, "firing"), *ended]
    stores.ledger.etcd.write(delete_under(keys.OPEN))  # as their seals would
    assert hand_over(nodes[2]) == ([], alerts)


@pytest.mark.cluster
def test_a_localizer_that_starts_before_they_are_handed_over_does_that_itself(stores, tmp_path):
    node, events = Node(tmp_path), [event(1, switch="early"), event(2, "resolved", "early"), event(3, switch="early")]
    assert all(node.ask(event=each) for each in events)
    node.tracker.last_before_outage = None  # it has restarted too

    def serve(request: httpx.Request) -> httpx.Response:
        reply = node.stand_in.serve(None, request.content)
        return httpx.Response(reply.status_code, content=reply.body)

    localizer = LedgerOrStandIn(stores.ledger, SimpleNamespace(apis={"api-0": 0}, api_urls=["http://api-0"]))
    localizer._http = httpx.Client(transport=httpx.MockTransport(serve))
    assert localizer.latest_alerts()["early"] == events[-1]
    assert [each for each in stores.ledger.alerts_after(0) if each.switch == "early"] == events


@pytest.mark.cluster
def test_a_batch_that_is_given_up_has_no_outcomes_for_ids_that_its_prober_left_unused(stores, tmp_path):
    first = batch_id(lent.reserve_epoch(stores.ledger.etcd, 0), 0)
    batches = [first + number * MAX_BATCH for number in range(3)]
    assert Node(tmp_path).ask(stamp="stamp", last_batch=(batches[2], 9000, ""), spent={first: 70, batches[1]: 0})
    (restarted := Node(tmp_path, ledger=stores.connect())).regain_ledger()
    stores.eventually(lambda: stores.ledger.read_intent(first))
    restarted.stand_in.stop()
    assert [stores.ledger.read_intent(batch).count for batch in batches] == [70, 0, 9000]


def test_a_slow_disk_keeps_eight_probers_waiting_no_longer_than_one(tmp_path, monkeypatch):
    node, all_in = Node(tmp_path), threading.Barrier(8, timeout=5)
    monkeypatch.setattr(os, "fdatasync", lambda _: all_in.wait())
    batches = [(batch_id(epoch, 0), 9, "") for epoch in range(1, 9)]
    with ThreadPoolExecutor(8) as probers:
        assert all(probers.map(lambda batch: node.ask(stamp="stamp", last_batch=batch), batches))
    assert len(Node(tmp_path).stand_in._log.last_batches) == 8


def test_an_api_node_lends_though_its_disk_has_filled_since_it_started(tmp_path):
    if obstacle := namespaces.missing([]):
        pytest.skip(obstacle)
    command = ["unshare", "--mount", sys.executable, "-m", "tests.api.test_standing_in", tmp_path]
    run = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2])
    assert run.returncode == 0, run.stderr


def lend_from_a_full_disk(folder: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "none", folder], check=True)
    (node := Node(folder)).stand_in.start()
    give_up_at = time.monotonic() + 10
    while not shutil.disk_usage(folder).used >> 20 and time.monotonic() < give_up_at:
        time.sleep(0.05)
    with suppress(OSError), (folder / "filler").open("wb", 0) as filler:
        while True:
            filler.write(bytes(1 << 20))
    assert all(node.ask(stamp="stamp", last_batch=(number * MAX_BATCH, 9, "")) for number in range(1, 200))
    assert node.ask(event=(fired := event(1))) and Node(folder).stand_in.events == [fired]
    assert [last.batch for last in Node(folder).stand_in._log.last_batches.values()] == [199 * MAX_BATCH]


if __name__ == "__main__":
    lend_from_a_full_disk(Path(sys.argv[1]))
