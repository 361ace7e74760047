"""Whoever holds something from before the ledger went back."""

import threading
from contextlib import suppress

import pytest

from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import get
from hopsight.ledger.history import NotOpen
from hopsight.ledger.store import backup

pytestmark = pytest.mark.cluster


def restore(stores, file) -> None:
    stores.supervisor.kill()
    backup.restore(stores.config, "store-0", file)
    stores.supervisor.start(*stores.names)
    stores.await_serving()


def test_an_acknowledgement_is_not_confirmed_from_an_api_nodes_memory(stores, tmp_path):
    """The request came before the node's next look at the ledger."""
    history = stores.history()
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    backup.back_up(stores.config, tmp_path / "backup")
    history.acknowledge("tor", "ada")
    known = history.alert_state()
    restore(stores, tmp_path / "backup")
    assert history.acknowledge("tor", "bob", known=known) in stores.ledger.alerts_after(0)


def test_the_acknowledging_of_an_alert_that_the_ledger_has_lost_comes_to_an_end(stores, tmp_path):
    history = stores.history()
    backup.back_up(stores.config, tmp_path / "backup")
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    known = history.alert_state()
    restore(stores, tmp_path / "backup")

    def acknowledge() -> None:
        with suppress(NotOpen):
            history.acknowledge("tor", "ada", known=known)

    request = threading.Thread(target=acknowledge, daemon=True)
    request.start()
    request.join(5)
    assert not request.is_alive()


def test_a_writer_that_alone_knows_of_a_lost_write_says_so(stores):
    """No api node had looked, and no guard had heard of it."""
    stores.supervisor.kill()
    old_disks = {name: stores.copy_disk(name) for name in stores.names}
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    stores.supervisor.kill()
    for name, old_disk in old_disks.items():
        stores.replace_disk(name, old_disk)
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    for _ in range(2):
        stores.ledger.members()
    (noted,) = stores.ledger.etcd.read(get(keys.LOST))
    assert noted and b"the stores have lost" in noted[0].value and noted[0].version == 1
