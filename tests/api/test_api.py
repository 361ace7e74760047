import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import httpx
import numpy as np
import pyarrow as pa
import pytest

from hopsight.api.client import ApiUnavailable, Client, Refused
from hopsight.base.records import Evidence, Intent, Notice, Outcome, Reason, Seal, batch_id
from hopsight.ledger.lineage import position_in

pytestmark = pytest.mark.cluster


def get(desk, path: str) -> httpx.Response:
    return httpx.get(f"http://{desk.addresses[0]}{path}", trust_env=False)


def test_a_waiting_poll_returns_at_the_commit(desk, client):
    with ThreadPoolExecutor() as pool:
        poll = pool.submit(client.alert_page, client.alerts().cursor, 10)
        time.sleep(0.1)
        fired = desk.append("tor-0-1")
        assert poll.result(timeout=0.5).events == [fired]


def test_the_feed_has_no_gap_or_repeat_when_its_node_is_paused_and_the_next_killed(desk, client):
    feed = client.follow_alerts(client.alerts().cursor)
    assert desk.append("tor-0-1") == next(feed)
    desk.supervisor.pause("api-0")
    try:
        paused_at = time.monotonic()
        assert desk.append("tor-0-2") == next(feed)
        assert time.monotonic() - paused_at < 2
    finally:
        desk.supervisor.resume("api-0")
    desk.supervisor.kill("api-1")
    assert desk.append("tor-0-1", "resolved") == next(feed)


def test_an_alert_is_acknowledged_once_and_only_while_it_is_open(desk, client):
    fired = desk.append("leaf-0-0")
    acknowledged = client.ack("leaf-0-0", "ada", "on it", fired.seq)
    assert (acknowledged.state, acknowledged.seq, acknowledged.by) == ("acknowledged", fired.seq + 1, "ada")
    assert client.ack("leaf-0-0", "grace") == acknowledged
    assert client.alerts().events == [fired, acknowledged]
    desk.append("leaf-0-0", "resolved")
    with pytest.raises(Refused, match="no open alert"):
        client.ack("leaf-0-0", "ada")
    again = desk.append("leaf-0-0")
    with pytest.raises(Refused, match="not the open one"):
        client.ack("leaf-0-0", "ada", seq=fired.seq)
    assert client.alerts().events == [again]


def test_an_acknowledgement_outlasts_updates_until_the_severity_rises(desk, client):
    fired = desk.append("leaf-0-1", severity="warning")
    desk.append("leaf-0-1", "updated", severity="warning", peer="tor-0-0")
    first = client.ack("leaf-0-1", "ada", seq=fired.seq)
    desk.append("leaf-0-1", "updated", severity="warning", loss=0.0005)
    assert client.ack("leaf-0-1", "grace") == first
    graver = desk.append("leaf-0-1", "updated", loss=0.3)
    with pytest.raises(Refused, match="has become critical"):
        client.ack("leaf-0-1", "ada", seq=fired.seq)
    desk.until(lambda: 'open_alerts{severity="critical",state="firing"} 1.0' in get(desk, "/metrics").text)
    second = client.ack("leaf-0-1", "grace", seq=graver.seq)
    assert (second.seq, second.by, second.severity) == (graver.seq + 1, "grace", "critical")


def test_a_probe_that_an_alert_lists_has_hops_even_if_no_seal_kept_them(desk, client):
    batch = batch_id(desk.ledger.new_epoch("prober-0"), 0)
    path = ["border-0", "spine-0-0", "leaf-0-0", "tor-0-6", "tor-0-6", None]
    probe = Evidence(probe_id=str(batch), leg="reply", last_seen="tor-0-6", next=None, path=path, last_point=8)
    desk.append("tor-0-6", evidence=[probe])
    report = client.probe(batch)
    assert [(hop.switch, hop.leg) for hop in report.hops] == list(zip(path, ["probe"] * 4 + ["reply"] * 2, strict=True))
    assert [hop.ingress for hop in report.hops].index(True) == 4
    assert (report.outcome, report.hops_from_alert) == (None, "tor-0-6")


def test_open_alerts_come_worst_first(desk, client):
    for switch, loss in {"tor-1-0": 0.001, "tor-1-1": 0.2, "tor-1-2": 0.01}.items():
        desk.append(switch, loss=loss)
    assert [event.switch for event in client.alerts().events] == ["tor-1-1", "tor-1-2", "tor-1-0"]


def test_coverage_is_the_localizers_view_under_the_ledgers_alerts(desk, client):
    view = replace(desk.healthy_view(), notices=[Notice(kind="hosts_silent", switch="tor-1-2", text="silent")])
    view.reasons[desk.fabric.number["tor-1-2"]] = Reason.hosts_not_answering
    view.reasons[desk.fabric.number["leaf-1-0"]] = Reason.mirror_silent
    desk.view = view
    fired = desk.append("tor-0-3")
    desk.until(lambda: client.coverage().partial)
    report = client.coverage()
    assert (report.faulty, report.partial, report.unobserved) == (["tor-0-3"], ["tor-1-2"], ["leaf-1-0"])
    assert report.healthy == len(desk.fabric) - 3
    assert client.switch("tor-0-3").alerts == [fired]
    assert client.switch("tor-1-2").notices == view.notices
    by_name = {row.switch: row for row in client.switches()}
    assert (by_name["leaf-1-0"].reason, by_name["tor-0-0"].floor) == ("mirror_silent", 0.0005)


def test_nothing_is_healthy_once_the_localizers_fall_silent(desk, client):
    desk.view = None
    time.sleep(3.1)
    report = client.coverage()
    assert report.blind
    assert len(report.unobserved) == len(desk.fabric)
    assert not client.status().ready


def test_without_a_ledger_an_api_node_is_blind_and_confirms_nothing(desk, client):
    desk.append("tor-0-4")
    desk.until(lambda: client.coverage().faulty == ["tor-0-4"])
    desk.etcd.send(signal.SIGSTOP)
    try:
        time.sleep(3.1)
        report = client.coverage()
        assert (report.blind, report.healthy, report.faulty) == (True, 0, ["tor-0-4"])
        assert "no quorum" in client.status().troubles[0]
        assert httpx.get(f"http://{desk.addresses[0]}/feeds/alerts", trust_env=False).status_code == 503
        with pytest.raises(ApiUnavailable):
            client.ack("tor-0-4", "ada")
    finally:
        desk.etcd.send(signal.SIGCONT)


def test_a_node_without_a_ledger_marks_every_view_stale_and_judges_no_cursor(desk, client):
    fired = desk.append("tor-0-5")
    views = ["/status", "/coverage", "/switches/tor-0-5", "/console/overview", "/console/switch?name=tor-0-5"]
    views += [f"/console/alert?switch=tor-0-5&seq={fired.seq}", "/console/host?name=host-0-5-0"]

    def marks() -> set[bool | None]:
        return {view.get("stale") for view in (*get(desk, "/switches").json(), *(get(desk, v).json() for v in views))}

    desk.until(lambda: marks() == {False})
    end = client.alerts().cursor
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(get, desk, f"/feeds/alerts?cursor={end}&wait_s=0.5")
        time.sleep(0.2)
        desk.etcd.send(signal.SIGSTOP)
        try:
            ahead = pool.submit(get, desk, f"/feeds/alerts?cursor={position_in(end) + 1}")
            desk.until(lambda: marks() == {True}, 4)
            assert (waiting.result().status_code, ahead.result().status_code) == (503, 503)
        finally:
            desk.etcd.send(signal.SIGCONT)


def test_a_cursor_from_another_node_is_good_at_one_that_lags(desk):
    desk.supervisor.pause("api-0")
    with Client(desk.addresses[1:]) as other, ThreadPoolExecutor() as pool:
        desk.append("tor-0-7")
        cursor = other.alerts().cursor
        asked = pool.submit(get, desk, f"/feeds/alerts?cursor={cursor}&wait_s=0")
        time.sleep(0.2)
        desk.supervisor.resume("api-0")
        assert asked.result().json() == {"events": [], "cursor": cursor, "caught_up": True}


def test_when_the_localizer_says_that_it_is_blind_nothing_is_ready_or_healthy(desk, client):
    desk.view = replace(desk.healthy_view(), notices=[Notice(kind="blind", switch="", text="no reply is arriving")])
    desk.until(lambda: not client.status().ready)
    status = client.status()
    assert (status.blind, status.stale, status.coverage["healthy"]) == (True, False, 0)
    assert status.waiting_for == ["no reply is arriving"]
    desk.until(lambda: "hopsight_blind 1.0" in get(desk, "/metrics").text)
    assert "hopsight_prober_probes_sent" in get(desk, "/metrics").text


def test_a_node_that_wakes_does_not_trust_what_was_published_while_it_slept(desk):
    desk.supervisor.pause("api-0")
    time.sleep(1.2)
    desk.view = None
    time.sleep(3.1)
    desk.supervisor.resume("api-0")
    with Client(desk.addresses[:1]) as client:
        for _ in range(30):
            assert client.coverage().healthy == 0
            time.sleep(0.05)


def test_ready_needs_every_node_and_every_switch_probed(desk, client):
    assert client.status().nodes["prober-0"]["probes_sent"] == 1234
    view = desk.healthy_view()
    view.reasons[:2] = Reason.not_probed
    del view.nodes["analyzer-0"]
    desk.view = view
    desk.until(lambda: not client.status().ready)
    assert client.status().waiting_for == ["analyzer-0 is not reporting", "2 switches are not being probed"]


def test_the_cluster_is_not_ready_while_an_analyzer_that_has_just_started_takes_over_its_share(desk, client):
    view = desk.healthy_view()
    view.nodes["analyzer-0"]["joining_seconds"] = 0.7
    desk.view = view
    desk.until(lambda: not client.status().ready)
    assert client.status().waiting_for == ["analyzer-0 is taking over its share"]


@pytest.mark.parametrize(("sample", "partitions"), [(1, 1), (1, 3), (7, 2)])
def test_the_outcome_feed_has_each_sealed_probe_once(desk, client, sample, partitions):
    start = [*client.read_outcomes()][-1].cursor
    epoch, random, expected = desk.ledger.new_epoch("prober-0"), np.random.default_rng(sample), {}
    for number in range(6):
        intent = Intent(batch_id(epoch, number), 500, b"")
        exceptions = np.flatnonzero(random.random(500) < 0.2).astype(np.uint32)
        outcomes = np.zeros(500, np.uint8)
        outcomes[exceptions] = random.integers(1, 4, len(exceptions))
        assert desk.ledger.commit_intent(intent)
        assert desk.ledger.seal(Seal(intent, Outcome.answered, exceptions, outcomes[exceptions]))
        expected |= {intent.batch + index: Outcome(code).name for index, code in enumerate(outcomes)}
    pages = [page for part in range(partitions) for page in client.read_outcomes(start, sample, part, partitions)]
    rows = pa.concat_tables(page.table for page in pages).to_pylist()
    assert sorted((row["probe_id"], row["outcome"]) for row in rows) == [
        (probe_id, outcome) for probe_id, outcome in expected.items() if probe_id % sample == 0
    ]
    with Client(desk.addresses[1:]) as other:
        assert other.outcome_page(pages[-1].cursor).table.num_rows == 0


@pytest.mark.parametrize(
    ("path", "code"),
    [
        ("/openapi.json", 200),
        ("/switches/tor-9-9", 404),
        ("/probes/1", 404),
        ("/probes/-1", 422),
        ("/feeds/alerts?cursor=x", 422),
        ("/feeds/alerts?wait_s=nan", 422),
        ("/feeds/alerts?cursor=999999", 410),
        ("/feeds/alerts?cursor=999999&wait_s=1", 410),
        ("/feeds/alerts?cursor=0&wait_s=11", 422),
        ("/feeds/outcomes?cursor=999999", 410),
        ("/feeds/outcomes?cursor=999999&wait_s=5", 410),
        ("/feeds/outcomes?partition=2&partitions=2", 400),
    ],
)
def test_status_codes(desk, path, code):
    assert get(desk, path).status_code == code


def test_a_waiting_poll_does_not_hold_up_a_nodes_exit(desk):
    (pid,) = (pid for pid, node in desk.supervisor.process_groups().items() if node == "api-0")
    with Client(desk.addresses[:1]) as client, ThreadPoolExecutor() as pool:
        pool.submit(client.alert_page, client.alerts().cursor, 10)
        time.sleep(0.2)
        os.kill(pid, signal.SIGTERM)
        desk.until(desk.supervisor.revive, 2)
