"""Localizers taking turns on one ledger, in virtual time."""

from dataclasses import replace
from random import Random
from unittest.mock import Mock

import numpy as np

from hopsight.base.config import Probing, Promise
from hopsight.base.records import AlertEvent, Coverage, Notice
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.publisher import Publisher
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import SimulatedLedgerClient, SimulatedNode


def test_a_localizer_that_returns_from_a_cut_publishes_no_counters_older_than_its_standbys():
    agenda, roster = Agenda(0), {}
    ledger = MemoryLedger(agenda, lambda at, seal: None)
    for role in (PROBER, ANALYZER):
        SimulatedNode(agenda, roster, role, role)
    nodes = [SimulatedNode(agenda, roster, LOCALIZER, name) for name in "ab"]
    for node in nodes:
        node.serve(lambda _: np.inf)
    first, standby = (Publisher(node, SimulatedLedgerClient(agenda, ledger, node, Random(0))) for node in nodes)

    def publish(publisher, wakeups, started_at=1):
        """Whether it was refused, and the count that the ledger then has."""
        publisher.hear(PROBER, {"started_at": started_at, "wakeups": wakeups})
        publisher.publish(Coverage(np.zeros(1), np.zeros(1), nodes=publisher.nodes({})), agenda.now)
        agenda.run_until(agenda.now + 0.5)
        refused = publisher.refused_for(agenda.now) is not None
        return refused, ledger.read_coverage()[0].view.nodes[PROBER]["wakeups"]

    assert publish(first, 10) == (False, 10)
    assert publish(standby, 50) == (True, 10)
    assert publish(standby, 50) == (False, 50)
    assert publish(first, 10) == (True, 50)
    assert publish(first, 20) == (False, 50), "a letter that the cut held up"
    assert publish(first, 3, started_at=2) == (False, 3)
    assert publish(standby, 1, started_at=3) == (True, 3)
    assert standby.nodes({})[PROBER]["started_at"] == 3, "the other's view is of the prober's last life"


def test_only_the_first_cells_views_have_the_other_nodes_counters():
    peers, views = Mock(live=lambda role: [role] * (role == PROBER)), []
    for cell in range(4):
        publisher = Publisher(peers, Mock(), cell)
        publisher.hear(PROBER, {"wakeups": 5})
        views.append(publisher.nodes({})[PROBER])
    assert views == [{"wakeups": 5}, {"wakeups": 5}, {}, {}]


SHAPE = Shape(pods=1, tors_per_pod=2, leaves_per_pod=1, spines_per_plane=1, borders=1, hosts_per_tor=1)
FABRIC = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))


def restart_after(pause: tuple[float, float] = (0, 0), **said: object) -> tuple[Agenda, MemoryLedger]:
    """A localizer that starts at second 100, on a ledger whose last view said that."""
    agenda, roster = Agenda(100), {}
    for role in (PROBER, ANALYZER):
        SimulatedNode(agenda, roster, role, role).serve(lambda _: np.inf)
    ledger = MemoryLedger(agenda, lambda at, seal: None)
    ledger.publish_coverage(Coverage(*np.zeros((2, len(FABRIC))), topology=FABRIC.fingerprint, **said))
    node = SimulatedNode(agenda, roster, LOCALIZER, "a")
    ledger_client = SimulatedLedgerClient(agenda, ledger, node, Random(0))
    localizer = Localizer(Site.of(FABRIC, Promise(), Probing(), b"secret"), node, ledger_client, ledger_client)
    node.serve(lambda received: np.inf if pause[0] < agenda.now < pause[1] else localizer.tick(received, agenda.now))
    return agenda, ledger


def test_a_restarted_localizer_keeps_its_predecessors_doubts_for_a_while():
    agenda, ledger = restart_after(notices=[Notice(kind="last_hop_loss", switch="tor-0-1", text="")])
    for now, noticed in ((103, ["tor-0-1"]), (110, ["tor-0-1"]), (115, [])):
        agenda.run_until(now)
        view = ledger.read_coverage()[0].view
        assert view.after_revision
        assert [notice.switch for notice in view.notices] == noticed


def test_an_alerts_clean_spell_outlives_a_restart_and_a_pause_but_does_not_grow_without_probes():
    agenda, ledger = restart_after(pause=(105, 125), clean_s={"tor-0-1": 20.0})
    ledger.append_alert(AlertEvent(switch="tor-0-1", seq=1, state="firing", kind="loss", at=0))
    for now in (105, 130):
        agenda.run_until(now)
        assert ledger.read_coverage()[0].view.clean_s["tor-0-1"] == 20


def test_one_that_reaches_no_prober_does_not_soon_replace_a_view_that_has_one():
    """That happens with a wrong secret, while the localizer in charge is held up for two seconds."""
    agenda = Agenda(100)
    ledger, node = MemoryLedger(agenda, lambda at, seal: None), SimulatedNode(agenda, {}, LOCALIZER, "a")
    ledger_client = SimulatedLedgerClient(agenda, ledger, node, Random(0))
    localizer = Localizer(Site.of(FABRIC, Promise(), Probing(), b"secret"), node, ledger_client, ledger_client)
    node.serve(lambda received: localizer.tick(received, agenda.now))
    seeing = Coverage(*np.zeros((2, len(FABRIC))), topology=FABRIC.fingerprint, nodes={"prober-0": {}})
    for second in range(100, 120, 2):
        assert ledger.publish_coverage(replace(seeing, after_revision=ledger.read_coverage()[0].revision)).view is None
        agenda.run_until(second + 2)
        assert second == 100 or "prober-0" in ledger.read_coverage()[0].view.nodes
