"""Alerts fire, grow and end while a real Alertmanager and the api nodes fail at random."""

import json
import math
import random
import signal
import time
from functools import partial

import pytest

pytestmark = pytest.mark.cluster

SWITCHES = [f"tor-0-{rack}" for rack in range(8)]
STEPS, STEP_S, PATIENCE_S = 100, 0.5, 60


class Alerts:
    """Stands in for the localizers, whose clocks may be ten minutes apart."""

    def __init__(self, desk, draw: random.Random) -> None:
        self._desk, self._draw = desk, draw
        self.open: dict[str, tuple[int, int, str]] = {}  # the firing's `seq`, the page and the severity
        self.last_pages: dict[tuple[str, str], str] = {}  # of each critical alert
        self.ended_at: dict[tuple[str, str], float] = {}

    def step(self) -> None:
        switch, severity = self._draw.choice(SWITCHES), self._draw.choice(["critical"] * 3 + ["warning"])
        change, at = self._draw.choice(["ends", "ends", "grows", "is reworded"]), self._draw.choice([-600, 0, 0, 600])
        append = partial(self._desk.append, switch, at=time.time() + at)
        if switch not in self.open:
            self.open[switch] = append(page=1, severity=severity).seq, 1, severity
        elif change == "ends":
            return self.end(switch)
        else:
            seq, page, severity = self.open[switch]
            page, severity, grew = (page + 1, "critical", "scope") if change == "grows" else (page, severity, None)
            append("updated", page=page, severity=severity, grew=grew)
            self.open[switch] = seq, page, severity
        if severity == "critical":
            self.last_pages[switch, str(self.open[switch][0])] = str(self.open[switch][1])

    def end(self, switch: str) -> None:
        seq, page, severity = self.open.pop(switch)
        self.ended_at[switch, str(seq)] = time.monotonic()
        self._desk.append(switch, "resolved", page=page, severity=severity)


class Failures:
    """Each process is away for about half of the time, for up to 12 s at a stretch."""

    def __init__(self, desk, peer, draw: random.Random) -> None:
        nodes, self._draw, self._away = desk.supervisor, draw, {}
        pairs = (nodes.kill, nodes.start), (nodes.pause, nodes.resume)
        self._ways = {
            name: [(partial(fail, name), partial(mend, name)) for fail, mend in pairs] for name in ("api-0", "api-1")
        }
        paused = lambda: peer.process.send(signal.SIGSTOP), lambda: peer.process.send(signal.SIGCONT)
        self._ways["peer"] = [(peer.kill, peer.start), (peer.stop, peer.start), paused]

    def step(self, number: int) -> None:
        for name, ways in self._ways.items():
            if name not in self._away and self._draw.random() < 0.07:
                fail, mend = self._draw.choice(ways)
                self._away[name] = number + self._draw.randint(1, 24), mend
                fail()
        self.mend(number)

    def mend(self, number: float = math.inf) -> None:
        for name in [name for name, (until, _) in self._away.items() if until <= number]:
            self._away.pop(name)[1]()


def heard(pager, status: str) -> list[tuple[tuple[str, str], str, float]]:
    """The alert, the page and the time of each such word to the on-call engineer."""
    return [
        (tuple(alert["generatorURL"].split("/")[-2:]), alert["labels"]["page"], request.seen_at)
        for request in list(pager.requests)
        if request.path == "/network"
        for alert in json.loads(request.body)["alerts"]
        if (alert["labels"]["alertname"], alert["status"]) == ("SwitchFault", status)
    ]


@pytest.mark.parametrize("seed", [1, 2])
def test_every_critical_alert_reaches_the_pager_and_none_is_resolved_there_while_open(desk, tools, notify, seed):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}}, console_url="http://127.0.0.1:1")
    desk.until(lambda: peer.alerts("HopsightHeartbeat"), PATIENCE_S)
    alerts, failures = Alerts(desk, draw := random.Random(seed)), Failures(desk, peer, draw)
    try:
        for number in range(STEPS):
            alerts.step()
            time.sleep(draw.random() ** 4 * STEP_S)  # so that many failures come while the event is on its way
            failures.step(number)
            time.sleep(0.8 * STEP_S)
    finally:
        failures.mend()

    def unpaged() -> set[tuple]:
        return alerts.last_pages.items() - {(alert, page) for alert, page, _ in heard(pager, "firing")}

    give_up_at = time.monotonic() + PATIENCE_S
    while unpaged() and time.monotonic() < give_up_at:
        time.sleep(STEP_S)
    assert len(alerts.last_pages) > 15 and not unpaged()
    desk.until(lambda: peer.alerts().keys() == alerts.open.keys(), PATIENCE_S)
    for switch in [*alerts.open]:
        alerts.end(switch)
    desk.until(lambda: not peer.alerts(), PATIENCE_S)
    assert [word for word in heard(pager, "resolved") if word[2] < alerts.ended_at.get(word[0], 0)] == []
