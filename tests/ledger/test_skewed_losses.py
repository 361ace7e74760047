"""The ledger loses writes while one machine's clock is wrong."""

import time
from collections import Counter
from types import SimpleNamespace

import pytest

from hopsight.base.records import AlertEvent, LostWrites
from hopsight.ledger import rollback
from hopsight.localizer.alerts.writer import REFRESH_S, AlertWriter
from hopsight.status.tracker import Tracker


def test_the_loss_is_news_though_whoever_noted_it_is_hours_behind(start_stores, site, monkeypatch):
    stores = start_stores(how_many=1)
    tracker = Tracker(stores.config, site.fabric, stores.ledger, stores.history())
    tracker._look()
    monkeypatch.setattr(rollback, "time", SimpleNamespace(time=lambda: time.time() - 7200, time_ns=time.time_ns))
    rollback.note_loss(stores.ledger.etcd, LostWrites(text="two disks were old"))
    time.sleep(0.5)  # until the next reading is due
    tracker._look()
    assert tracker.loss and tracker.loss.text == "two disks were old"


@pytest.mark.parametrize(("ended_at", "kept_at", "reopened"), [(200, 150, []), (50, 100, ["a"])])
def test_an_alert_is_resolved_again_only_if_it_is_the_one_that_had_ended(ended_at, kept_at, reopened):
    answers: dict[str, object] = {"maintenance": []}
    writer = AlertWriter(SimpleNamespace(ask=lambda name, then: then(answers[name])), Counter())
    for step, (seq, state, at) in enumerate([(1, "firing", 100), (2, "resolved", ended_at), (1, "firing", kept_at)]):
        answers["latest_alerts"] = {"a": AlertEvent(switch="a", seq=seq, state=state, kind="loss", at=at)}
        writer.tick(step * REFRESH_S)
    assert writer.reopened() == reopened
