"""An operator's word that a store is gone, after that store has been replaced."""

import time

import pytest

from hopsight.ledger.store.gone import give_up

pytestmark = pytest.mark.cluster


def without_store_2(stores) -> None:
    """Gives store-2 up on store-0's machine, and lets the other two go on."""
    stores.supervisor.kill()
    stores.replace_disk("store-2", None)
    give_up(stores.config, "store-2")
    (stores.config.state_dir / "store-1/gone.store-2").unlink()
    stores.supervisor.start("store-0", "store-1")
    stores.await_serving("store-0", "store-1")


def assert_the_newest_log_is_waited_for(stores, confirmed: list[int]) -> None:
    stores.supervisor.start("store-0", "store-1")
    stores.eventually(lambda: stores.state("store-0") and stores.state("store-1"))
    time.sleep(5)  # in which the two would go on alone
    stores.supervisor.start("store-2")
    stores.await_serving()
    assert stores.feed()[0] == confirmed


def test_an_old_disk_does_not_give_up_a_store_that_has_come_back(stores):
    without_store_2(stores)
    old_disk = stores.copy_disk("store-0")
    stores.supervisor.start("store-2")
    stores.await_serving()
    stores.eventually(lambda: not list(stores.config.state_dir.glob("store-*/gone.*")))

    stores.supervisor.kill("store-1")
    confirmed = stores.seal_batches(20)
    stores.supervisor.kill()
    stores.replace_disk("store-0", old_disk)
    assert_the_newest_log_is_waited_for(stores, confirmed)


def test_a_store_that_died_while_another_was_being_replaced_does_not_give_up_the_new_one(stores):
    without_store_2(stores)
    old_disk = stores.copy_disk("store-1")
    stores.supervisor.start("store-2")
    while not (stores.config.state_dir / "store-2/etcd/member/wal").exists():
        time.sleep(0.001)
    stores.supervisor.kill("store-0")
    stores.await_serving("store-1", "store-2")

    confirmed = stores.seal_batches(20)
    stores.supervisor.kill()
    stores.replace_disk("store-1", old_disk)
    assert_the_newest_log_is_waited_for(stores, confirmed)
