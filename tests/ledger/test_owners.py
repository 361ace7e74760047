"""The ledger's fence around each cell. The simulator's ledger must behave as the real one does."""

import numpy as np
import pytest

from hopsight.base.records import AlertEvent, Coverage, Fenced, LostWrites, Owner
from hopsight.ledger.rollback import note_loss
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger

pytestmark = pytest.mark.cluster


def publish(ledger, owner: Owner, reason: int):
    seen = ledger.read_coverage()[0].revision
    return ledger.publish_coverage(Coverage(np.array([reason]), np.ones(1), after_revision=seen, cell_size=5), owner)


def fire(ledger, owner: Owner, switch: str):
    return ledger.append_alert(AlertEvent(switch=switch, seq=1, state="firing", kind="loss", at=0), owner=owner)


def test_once_a_successor_has_written_the_former_owner_writes_nothing_for_that_cell(stores):
    for ledger in (stores.ledger, MemoryLedger(Agenda(0), print)):
        old, new, elsewhere = Owner(1, 3, 9, "b"), Owner(1, 3, 10, "a"), Owner(2, 3, 1, "b")
        accepted = publish(ledger, old, 1)
        assert accepted.view is None and accepted.revision and fire(ledger, old, "tor-0") is True
        assert fire(ledger, new, "tor-1") is True
        assert fire(ledger, old, "tor-2") == Fenced(10)
        refused = publish(ledger, old, 2)
        assert (refused.fenced_by, refused.view.reasons) == (10, [1])
        assert publish(ledger, elsewhere, 3).view is None
        assert publish(ledger, old._replace(term=11), 4).view is None
        assert fire(ledger, new, "tor-2") == Fenced(11)
        views = ledger.read_coverage()[0].others
        assert {cell: (view.reasons[0], view.cell_size) for cell, view in views.items()} == {1: (4, 5), 2: (3, 5)}
        assert sorted(ledger.latest_alerts()) == ["tor-0", "tor-1"]


def test_views_go_with_their_cells_and_with_lost_writes(stores):
    ledger = stores.ledger
    for cell in range(4):
        publish(ledger, Owner(cell, 4, 1, "a"), 0)
    publish(ledger, Owner(0, 2, 1, "a"), 0)
    assert list(ledger.read_coverage()[0].others) == [1]
    note_loss(ledger.etcd, LostWrites(text=""))
    assert not ledger.read_coverage()[0].others
