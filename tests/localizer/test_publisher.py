"""Two localizers' publishers on one ledger, in virtual time."""

from random import Random

import numpy as np

from hopsight.lab.sim.agenda import Agenda
from hopsight.lab.sim.ledger import MemoryLedger
from hopsight.lab.sim.nodes import SimulatedClerk, SimulatedNode
from hopsight.localizer.publisher import Publisher
from hopsight.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.records import Coverage


def test_a_localizer_that_returns_from_a_cut_publishes_no_counters_older_than_its_standbys():
    agenda, roster = Agenda(0), {}
    ledger = MemoryLedger(agenda, lambda at, seal: None)
    for role in (PROBER, ANALYZER):
        SimulatedNode(agenda, roster, role, role)
    nodes = [SimulatedNode(agenda, roster, LOCALIZER, name) for name in "ab"]
    for node in nodes:
        node.serve(lambda _: np.inf)
    first, standby = (Publisher(node, SimulatedClerk(agenda, ledger, node, Random(0))) for node in nodes)

    def publish(publisher, wakeups, started_at=1):
        """Whether it was refused, and the count that the ledger then has."""
        publisher.hear(PROBER, {"started_at": started_at, "wakeups": wakeups})
        publisher.publish(Coverage(np.zeros(1), np.zeros(1), nodes=publisher.nodes({})), agenda.now)
        agenda.run_until(agenda.now + 0.5)
        return publisher.was_refused(agenda.now), ledger.read_coverage()[0].view.nodes[PROBER]["wakeups"]

    assert publish(first, 10) == (False, 10)
    assert publish(standby, 50) == (True, 10)
    assert publish(standby, 50) == (False, 50)
    assert publish(first, 10) == (True, 50)
    assert publish(first, 20) == (False, 50), "a letter that the cut held up"
    assert publish(first, 3, started_at=2) == (False, 3)
