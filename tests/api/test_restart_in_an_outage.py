"""An api node restarts while the ledger is away, and stands in on what it knew before."""

import json
import time
from dataclasses import replace
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.records import MAX_BATCH
from hopsight.base.repairs import Work
from hopsight.cluster.stand_in import LedgerOrStandIn
from hopsight.ledger.alerts.state import WITHOUT_LEDGER, AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.ledger.repairs.countdown import span_of
from hopsight.ledger.repairs.known_works import KnownWorks, WorksReading
from hopsight.stand_in.handed_on import GOOD_FOR_S, HandedOn
from hopsight.stand_in.stand_in import StandIn
from tests.api import test_standing_in as standing


class Node(standing.Node):
    def __init__(self, folder, name: str = "api-0", has_read: bool = True) -> None:
        super().__init__(folder, name)
        self._place, read = (folder, name), self.tracker.last_before_outage if has_read else None
        self.tracker.last_before_outage = self.tracker.last_read = read
        self.tracker.has_lost_ledger, self.works = True, KnownWorks()
        config, ledger = SimpleNamespace(apis={"api-0": 0}, state_dir=folder), SimpleNamespace(known_works=self.works)
        self.stand_in = StandIn(config, name, ledger, self.tracker, HandedOn(folder / f"{name}.memory"))

    def restarted(self) -> "Node":
        self.stand_in._hand_on()
        return Node(*self._place, has_read=False)


def lend(*nodes: Node) -> None:
    def serve(request: httpx.Request) -> httpx.Response:
        reply = nodes[int(request.url.host[1:])].stand_in.serve(None, request.content)
        return httpx.Response(reply.status_code, content=reply.body)

    urls = [f"http://n{number}" for number in range(len(nodes))]
    prober = LedgerOrStandIn(None, SimpleNamespace(apis={"api-0": 0}, api_urls=urls))
    prober._http, prober._next_batch = httpx.Client(transport=httpx.MockTransport(serve)), MAX_BATCH
    prober.borrow_batches(b"", 9, 1, "stamp", {})


def test_it_lends_by_the_rules_that_it_last_read_once_it_has_failed_to_read_them_again(tmp_path):
    node = Node(tmp_path).restarted().restarted()
    assert [node.ask(stamp="stamp"), node.ask(stamp="other")] == [True, None]
    node.tracker.has_lost_ledger = False
    assert node.ask(stamp="stamp") is None


@pytest.mark.parametrize("has_read", [True, False], ids=["before a restart", "between two"])
def test_a_request_to_pause_outlasts_a_restart(tmp_path, has_read):
    node = Node(tmp_path) if has_read else Node(tmp_path).restarted()
    node.stand_in._hand_on()
    with node.stand_in.restricting():
        assert node.restarted().ask(stamp="stamp") is None
    assert node.restarted().ask(stamp="stamp") is None


def test_what_is_old_or_damaged_is_not_taken(tmp_path, monkeypatch):
    Node(tmp_path).restarted()
    kept = json.loads((file := tmp_path / "api-0.memory").read_text())
    for text in (json.dumps(kept | {"at": time.monotonic() - GOOD_FOR_S}), json.dumps(kept)[:-9]):
        file.write_text(text)
        assert Node(tmp_path, has_read=False).ask(stamp="stamp") is None


def test_it_still_knows_the_maintenance(tmp_path):
    node, work = Node(tmp_path), Work(switch="tor", by="ada", at=time.time(), for_s=60)
    node.works.learn(WorksReading(moment=(1, 1), works=[work], ended=[], left_s={span_of(work): 60}))
    assert node.restarted().ask(event=standing.event(1)) is False


def test_it_pages_only_if_every_node_has_restarted_and_then_under_the_same_labels(tmp_path):
    nodes = [Node(tmp_path, name) for name in "ab"]
    lineage = Lineage((Generation(), Generation(id=7, alerts=3, lost=True)))
    for node in nodes:
        node.tracker.alerts = replace(AlertState(), cursor=5, lineage=lineage)
        assert node.ask(event=standing.event(1).model_copy(update={"note": WITHOUT_LEDGER}))
    (page,) = nodes[1].pages()
    lend(first := nodes[0].restarted(), nodes[1])
    assert first.ask(event=standing.event(1, switch="later")) and not first.pages()
    lend(first, nodes[1].restarted())
    assert [it["labels"] for it in first.pages()] == [page["labels"] | {"switch": "later"}]
    assert page["labels"]["after_lost_writes"] == "7"


def test_it_lends_after_its_machine_has_restarted(tmp_path):
    Node(tmp_path).restarted()
    (tmp_path / "api-0.memory").unlink()
    assert Node(tmp_path, has_read=False).ask(stamp="stamp"), "it lends nothing"
