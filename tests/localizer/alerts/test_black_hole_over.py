"""Once an alert's `blackhole` has been taken back, the flows that died before count no more, on a standby too."""

from collections import Counter
from types import SimpleNamespace

import pytest

from hopsight.base.records import AlertEvent, Loss
from hopsight.localizer.alerts.alerting import Alerting
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.alerts.writer import AlertWriter

TOR = "tor-3-3"


@pytest.mark.parametrize(
    ("kinds", "times"), [(["blackhole", "loss", "loss"], 1), (["loss", "loss", "blackhole", "blackhole"], 0)]
)
def test_a_standby_forgets_a_black_hole_when_the_alert_does(bench, monkeypatch, kinds: list[str], times: int):
    writer, forgotten = AlertWriter(SimpleNamespace(), Counter()), []
    monkeypatch.setattr(bench.evidence.flows, "forget_black_hole", lambda node, _: forgotten.append(node))
    alerting = Alerting(bench.evidence, bench.watch.trials, Events(bench.evidence), writer)
    for seq, kind in enumerate(kinds, 1):
        told = {"state": "updated", "kind": kind, "severity": "critical", "loss": Loss.measured(50, 10_000)}
        writer._learn(AlertEvent(switch=TOR, seq=seq, at=0, **told))
        alerting.adopt(bench.now)
        alerting.write(bench.now, is_owner=False)
    assert forgotten == [bench.number[TOR]] * times
