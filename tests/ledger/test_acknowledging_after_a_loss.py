"""An api node's alerts in memory may be from before the ledger went back."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from hopsight.base.records import LostWrites
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.history import NotOpen, SeqUsedAgain
from hopsight.ledger.rollback import note_loss

pytestmark = pytest.mark.cluster


def test_an_alert_that_is_only_in_memory_is_refused_and_not_tried_for_ever(stores):
    history, before_the_loss = stores.history(), AlertState().followed_by([stores.alert("tor-0", 1)])
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(history.acknowledge, "tor-0", "ada", None, 1, before_the_loss)
        try:
            assert isinstance(answer.exception(timeout=5), NotOpen)
        finally:
            stores.supervisor.kill(*stores.names)
            assert isinstance(answer.exception(), NotOpen | LedgerUnavailable)


def test_an_acknowledgement_that_is_only_in_memory_is_written_again_before_it_is_confirmed(stores):
    history, firing = stores.history(), stores.alert("tor-0", 1)
    assert stores.ledger.append_alert(firing)
    before_the_loss = AlertState().followed_by([firing, stores.alert("tor-0", 2, "acknowledged")])
    confirmed = history.acknowledge("tor-0", "ada", None, 1, before_the_loss)
    assert stores.ledger.latest_alerts()["tor-0"] == confirmed


def test_positions_that_were_used_again_are_read_again(stores):
    firing = stores.alert("tor-1", 1)
    assert stores.ledger.append_alert(firing)
    before_the_loss = AlertState().followed_by([stores.alert("tor-0", 1)])
    assert stores.history().alert_state(before_the_loss).open == {"tor-1"}


def test_after_a_loss_a_seq_alone_takes_no_alert(stores):
    history, firing = stores.history(), stores.alert("tor-0", 1)
    note_loss(stores.ledger.etcd, LostWrites(text="restored"))
    assert stores.ledger.append_alert(firing)
    with pytest.raises(SeqUsedAgain):
        history.acknowledge("tor-0", "ada", seq=1)
    assert history.acknowledge("tor-0", "ada", seq=1, at=firing.at).state == "acknowledged"
