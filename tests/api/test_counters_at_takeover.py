"""Prometheus takes a counter that falls for a restart, and so counts all of it again."""

from types import SimpleNamespace

import numpy as np

from hopsight.base.records import Coverage
from hopsight.localizer.publisher import Publisher
from hopsight.status.coverage import Reading
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger


def test_a_counter_does_not_fall_when_one_localizer_between_two_took_its_node_for_dead():
    ledger, reading, shown = MemoryLedger(Agenda(0), lambda at, seal: None), Reading(), []
    ledger_client = SimpleNamespace(ask=lambda _, view, then: then(ledger.publish_coverage(view)))
    # In turn each is in charge: what it last heard from the prober, and whether it takes that for live.
    for started_at, boosts, is_live in ((1, 100, True), (1, 95, False), (1, 90, True), (1, 110, True), (2, 3, True)):
        publisher = Publisher(
            SimpleNamespace(name="a", live=lambda _, is_live=is_live: ["prober"] * is_live), ledger_client
        )
        publisher.hear("prober", {"started_at": started_at, "wakeups": boosts, "boosts": boosts})
        for _ in range(2):  # its first view is refused
            publisher.publish(Coverage(np.zeros(1, np.uint8), np.ones(1, np.float32), nodes=publisher.nodes({})), 0)
            publisher.refused_for(0)
        reading = reading.followed_by(ledger.read_coverage()[0], 0)
        shown.append(reading.coverage.nodes.get("prober", {}).get("boosts"))
    assert shown == [100, None, 100, 110, 3]
