"""Old alerts leave the stores for the archive, and read as they did."""

import json
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import httpx
import pytest

from hopsight.api.client import ApiUnavailable, Lost
from hopsight.base.config import Webhook, load_config
from hopsight.base.records import AlertEvent, Evidence
from hopsight.ledger import codec, keys
from hopsight.ledger.alerts import reader
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.alerts.mover import AlertMover
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.archive.alert_files import AlertFiles
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import delete_under, get, get_under, put
from hopsight.ledger.history import History
from hopsight.ledger.keys import EVENTS_PER_PACK
from hopsight.notify.webhooks import WebhookNotifier

pytestmark = pytest.mark.cluster

EVENTS, MOVED, TICKETS = 2520, 1500, 140
PLACED = {
    1: ("tor-1-0", "firing"),
    2: ("tor-1-1", "firing"),
    3: ("tor-1-0", "acknowledged"),
    900: ("tor-1-1", "resolved"),
}
PLACED |= {10 + 2 * number: (f"ticket-{number}", "firing") for number in range(TICKETS)}  # too many gaps for one write


def events_of_a_long_life() -> list[AlertEvent]:
    draw, events, last = random.Random(1), [], {}
    for position in range(1, EVENTS + 1):
        switch, state = PLACED.get(position, (f"tor-0-{draw.randrange(8)}", None))
        before, seq = last.get(switch, ("resolved", 0))
        state = state or ("firing" if before == "resolved" else draw.choice(["updated", "acknowledged", "resolved"]))
        last[switch] = state, seq + 1
        listed = Evidence(probe_id=str(2**60 + position), leg="probe", last_seen=switch, next=None, path=[switch])
        fields = {"kind": "loss", "at": position, "evidence": [listed], "note": "two\nlines\u2028é"}
        events.append(AlertEvent(switch=switch, seq=seq + 1, state=state, **fields))
    return events


@pytest.fixture(scope="module")
def feed(running_desk) -> list[AlertEvent]:
    """A mover dies amid the first page's deletions. Both api nodes then finish the work, and start again."""
    desk, events, config = running_desk, events_of_a_long_life(), load_config(running_desk.config_file)
    etcd = desk.ledger.etcd
    desk.await_ready()
    desk.until(lambda: etcd.read(get(keys.ARCHIVE))[0])
    desk.supervisor.kill("api-0", "api-1")
    for position, event in enumerate(events, 1):
        etcd.write(put(keys.numbered(keys.ALERT, position), codec.encode_alert(event)), put(keys.ALERT_COUNTER))
    with closing(History(config, desk.ledger)) as history, pytest.MonkeyPatch.context() as patch:
        history.alert_reader.summarize(history.alert_state())

        def dying(when, then, otherwise=(), txn=etcd.txn):
            if then and then[-1].request_put.key == keys.ALERTS_MOVED:
                raise LedgerUnavailable
            return txn(when, then, otherwise)

        patch.setattr(etcd, "txn", dying)
        with pytest.raises(LedgerUnavailable):
            AlertMover(etcd, AlertFiles(ArchiveIndex(config, etcd))).step()
        assert not desk.ledger.alerts_after(3) and history.alerts().events == events[:PAGE]
    desk.await_ready()
    desk.until(lambda: keys.number_held(*etcd.read(get(keys.ALERTS_MOVED))) == MOVED, 30)
    return events


@contextmanager
def without(desk, path: Path, has_copy: bool = False) -> Iterator[None]:
    """The api nodes start afresh, so they have read nothing of it. Unless it `has_copy`, the ledger is as release 0.2.0
    left it, and the archive alone had those events."""
    desk.supervisor.kill("api-0", "api-1")
    if not has_copy:
        desk.ledger.etcd.write(delete_under(keys.ALERTS_PACK))
    aside = path.rename(path.with_name("aside"))
    try:
        desk.await_ready()
        yield
    finally:
        desk.supervisor.kill("api-0", "api-1")
        shutil.rmtree(path, ignore_errors=True)
        aside.rename(path)
        desk.await_ready()


@pytest.fixture
def desk(running_desk, feed):
    return running_desk


def test_the_stores_keep_only_the_newest_pages_and_what_was_open(desk, feed):
    before = AlertState().followed_by(feed[:MOVED])
    still_open = {event.at for switch in before.open for event in before.last[switch].events}
    stored = desk.ledger.etcd.read(get_under(keys.ALERT, keys_only=True))[0]
    assert {keys.number_in(entry.key) for entry in stored} == still_open | set(range(MOVED + 1, EVENTS + 1))


@pytest.mark.parametrize("position", [0, 1, 3, 499, 500, 1499, 1500])
def test_the_feed_reads_the_same_from_any_cursor(desk, client, feed, position):
    assert list(client.read_alerts(desk.cursor("alerts", position))) == feed[position:]


def test_a_switchs_past_a_probe_and_a_webhooks_events_read_the_same_after_the_move(desk, client, feed):
    assert client.switch("tor-1-1").alerts == [feed[1], feed[899]]
    assert client.probe(2**60 + 900).hops_from_alert == "tor-1-1"
    with closing(History(load_config(desk.config_file), desk.ledger)) as history:
        assert history.alerts(700, limit=1).events == [feed[700]]
        assert history.alert_reader.open_at(700).open == AlertState().followed_by(feed[:700]).open


def test_without_the_archive_a_node_starts_and_has_every_open_alert(desk, client, feed):
    whole = AlertState().followed_by(feed)
    with without(desk, desk.config_file.with_name("archive")):
        assert {event.switch for event in client.alerts().events} == whole.open
        report = client.switch("tor-1-1")
        assert "not the ledger's archive" in report.lacking and not report.stale and not client.status().stale
        assert httpx.get(f"http://{desk.addresses[0]}/console/alert?switch=tor-1-1&seq=1").status_code == 503
        with pytest.raises(ApiUnavailable):
            client.alert_page(desk.cursor("alerts", 600))


def test_pages_that_the_last_release_moved_are_copied_back_and_then_outlast_the_archive(desk, client, feed):
    with without(desk, desk.config_file.with_name("archive")):
        command = "backup-ledger", desk.config_file.with_name("backup"), "--config", desk.config_file
        result = subprocess.run([sys.executable, "-m", "hopsight", *command], capture_output=True, text=True)
        assert f"lacks {MOVED:,} old alert events" in result.stderr
    desk.until(lambda: len(*desk.ledger.etcd.read(get_under(keys.ALERTS_PACK))) == MOVED // EVENTS_PER_PACK, 30)
    with without(desk, desk.config_file.with_name("archive"), has_copy=True):
        assert list(client.read_alerts()) == feed


def test_a_lost_file_is_a_hole_that_readers_are_told_of_and_can_pass(desk, client, feed):
    with without(desk, *desk.config_file.parent.glob("archive/alerts/501-*")):
        with pytest.raises(Lost, match="alert events at positions 501 to 1000 are lost") as hole:
            list(client.read_alerts())
        assert list(client.read_alerts(hole.value.cursor)) == feed[1000:]
        holes, rest = list[Lost](), feed[:500] + feed[1000:]
        assert list(client.read_alerts(on_hole=holes.append)) == rest
        with closing(client.follow_alerts(on_hole=holes.append)) as events:
            assert [next(events) for _ in rest] == rest and len(holes) == 2
        query = ["query", "select count(*) as n from alert_events", "--json", "--config", desk.config_file]
        result = subprocess.run([sys.executable, "-m", "hopsight", *query], capture_output=True, text=True)
        assert result.returncode == 3 and str(EVENTS - PAGE) in result.stdout and "501 to 1000" in result.stderr


def sent_to_a_webhook(desk, tmp_path: Path, position: int | None) -> tuple[list[float | str], str | None]:
    """The times of the first events that it is sent, and its trouble. It is new, unless it has a `position`."""
    (secret := tmp_path / "secret").write_text("whsec_" + "a" * 32)
    hook, deliveries = Webhook(url="http://127.0.0.1/", secret_file=secret), Deliveries(desk.ledger.etcd)
    if position is not None:
        deliveries.begin(tmp_path.name, position)
    with closing(History(load_config(desk.config_file), desk.ledger)) as history, suppress(LedgerUnavailable):
        notifier, sent = WebhookNotifier(tmp_path.name, hook, history, deliveries), list[float | str]()
        notifier._post = lambda _url, _headers, body: sent.append(json.loads(body)["data"].get("at", "open alerts"))
        for _ in range(12):
            notifier._step()
    return sent, notifier.trouble


def test_a_new_webhook_gets_the_open_alerts_without_the_archive(desk, feed, tmp_path):
    with without(desk, desk.config_file.with_name("archive")):
        assert sent_to_a_webhook(desk, tmp_path, None)[0][:5] == ["open alerts", 1, 3, 10, 12]


def test_a_webhook_that_is_owed_archived_events_says_what_it_waits_for(desk, feed, tmp_path):
    with without(desk, desk.config_file.with_name("archive")):
        sent, trouble = sent_to_a_webhook(desk, tmp_path, 600)
    assert not sent and "its next event is in the archive" in trouble


def test_a_lost_file_does_not_stop_a_webhook(desk, feed, tmp_path):
    with without(desk, *desk.config_file.parent.glob("archive/alerts/501-*")):
        assert sent_to_a_webhook(desk, tmp_path, 600)[0][:2] == [1001, 1002]


def test_a_webhook_is_told_which_events_it_has_missed_with_a_lost_file(desk, feed, tmp_path):
    (secret := tmp_path / "secret").write_text("whsec_" + "a" * 32)
    hook, deliveries, sent = Webhook(url="http://127.0.0.1/", secret_file=secret), Deliveries(desk.ledger.etcd), []
    deliveries.begin("told", 600)
    lost = desk.config_file.parent.glob("archive/alerts/501-*")
    with without(desk, *lost), closing(History(load_config(desk.config_file), desk.ledger)) as history:
        notifier = WebhookNotifier("told", hook, history, deliveries)
        notifier._send = sent.append
        notifier._step()
        deliveries.release("told", deliveries.read("told"), {"position": desk.ledger.alert_news(0)[1]})  # it catches up
        notifier._step()
    told = [(message.data["first"], message.data["last"]) for message in sent if message.type == "ledger.events_lost"]
    assert told == [(601, 1000)]


def test_a_node_that_runs_for_long_forgets_what_ended_and_can_still_show_it(desk, feed):
    whole = AlertState().followed_by(feed)
    with closing(History(load_config(desk.config_file), desk.ledger)) as history:
        alerts = history.alert_reader.thinned(AlertState(lineage=history.lineage()).followed_by(feed[:2490]), 0)
        later = alerts.followed_by(feed[2490:])
        assert history.alert_reader.thinned(later, 60) is later
        alerts = history.alert_reader.thinned(later, reader.RECENT_S + 1)
        assert "tor-1-1" not in alerts.last and sum(map(len, alerts.earlier.values())) < 15
        assert alerts.open == whole.open and alerts.ends_with(feed[-1])
        for switch in whole.last:
            assert history.alert_reader.with_past(alerts, switch).alerts_of(switch) == whole.alerts_of(switch)
