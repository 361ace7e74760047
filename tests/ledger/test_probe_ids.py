"""No probe ID is used twice, whatever the stores forgot."""

import shutil
import time
from contextlib import closing

import pytest

from hopsight.base.records import LONG_EPOCHS, MAX_BATCH, Intent, LostWrites, batch_id, epoch_of
from hopsight.ledger import epochs, keys
from hopsight.ledger.client import Ledger
from hopsight.ledger.etcd.calls import delete, delete_under, put
from hopsight.ledger.rollback import note_loss
from hopsight.ledger.store.founding import allow_first_start

pytestmark = pytest.mark.cluster


def start_prober(stores, name: str) -> int:
    """A new process, which remembers nothing."""
    with closing(Ledger(stores.config, epochs.by_calendar)) as ledger:
        return stores.eventually(lambda: ledger.new_epoch(name))


def test_an_epoch_that_is_lost_unnoticed_is_not_given_again(stores):
    taken = [stores.ledger.new_epoch("prober-0")]
    stores.supervisor.kill()
    saved = shutil.copytree(stores.config.state_dir, stores.config.state_dir.with_name("saved"))
    for _ in range(3):
        time.sleep(2)  # the calendar has one epoch for each second
        stores.supervisor.start(*stores.names)
        taken.append(stores.eventually(lambda: stores.connect().new_epoch("prober-0")))
        stores.supervisor.kill()
        shutil.rmtree(stores.config.state_dir)
        shutil.copytree(saved, stores.config.state_dir)
    shutil.rmtree(saved)
    assert taken == sorted(set(taken))


def test_a_new_ledger_gives_no_epoch_of_the_old_one(stores):
    old = start_prober(stores, "prober-0")
    stores.supervisor.kill()
    shutil.rmtree(stores.config.state_dir)
    stores.config.state_dir.mkdir()
    allow_first_start(stores.config, stores.names[:1])
    stores.supervisor.start(*stores.names)
    stores.eventually(lambda: epochs.by_calendar() > old)
    assert start_prober(stores, "prober-1") > old


def test_a_prober_goes_past_its_own_epoch_in_an_etcd_that_was_restored_behind_its_back(stores):
    first = stores.ledger.new_epoch("prober-0")
    stores.ledger.etcd.write(delete(keys.LAST_EPOCH))
    assert stores.ledger.new_epoch("prober-0") > first


def test_an_operator_can_say_that_an_etcd_was_restored(stores):
    assert stores.command("note-restore", "--after-probe", 0).returncode == 0
    assert stores.ledger.rollbacks.check().current.lost


def test_without_the_archive_the_operator_must_say_how_far_the_ids_had_got(start_stores, tmp_path):
    stores, used = start_stores(how_many=1), epochs.by_calendar() + 100_000  # by a clock that was ahead
    assert stores.command("backup-ledger", tmp_path / "backup").returncode == 0
    assert "--after-probe" in stores.command("note-restore").stderr and not stores.ledger.rollbacks.check().last_loss
    assert stores.command("note-restore", "--after-probe", batch_id(used, 0)).returncode == 0
    assert start_prober(stores, "prober-0") > used
    stores.supervisor.kill()
    refused = stores.command("restore-ledger", "store-0", tmp_path / "backup")
    assert refused.returncode == 2 and "--after-probe" in refused.stderr


@pytest.mark.parametrize("last", [7000, 100_000])
def test_a_ledger_from_when_all_epochs_were_long_uses_none_of_its_ids_again(stores, last):
    stores.ledger.etcd.write(put(keys.EPOCH_COUNTER), put(keys.EPOCHS_SKIPPED, keys.digits(last - 1)))
    assert batch_id(stores.ledger.new_epoch("prober-0"), 0) == (last + 1) << 46


def test_an_epoch_that_is_used_up_stands_until_the_next(stores):
    ledger = stores.ledger
    first = ledger.new_epoch("prober-0")
    assert ledger.commit_intent(Intent(batch_id(first, 0), 1, b""))
    second = ledger.new_epoch("prober-0", first)
    assert not ledger.open_batches()[0].abandoned
    ledger.new_epoch("prober-0")  # after a restart
    assert ledger.is_fenced(first) and ledger.is_fenced(second)


def test_ids_run_on_without_a_gap_or_an_overlap_and_the_calendar_has_room_for_fifty_years():
    for epoch in (1, LONG_EPOCHS - 1, LONG_EPOCHS, LONG_EPOCHS + 1, epochs.LAST_BY_CALENDAR):
        assert (epoch_of(batch_id(epoch, 0)), epoch_of(batch_id(epoch, 0) - 1)) == (epoch, epoch - 1)
    assert epochs.LAST_BY_CALENDAR > 50 * 366 * 86_400
    assert batch_id(epochs.LAST_BY_CALENDAR + 100_000_000, 0) + MAX_BATCH < 2**63


@pytest.mark.parametrize("ahead_s", [epochs.CLOCKS_DIFFER_S - 5, 100, 5000])
def test_probers_that_restart_after_a_restore_go_past_the_epochs_of_a_clock_that_was_ahead(start_stores, ahead_s):
    def take(name: str, ahead_s: int = 0) -> int:
        with closing(Ledger(stores.config, lambda: epochs.by_calendar() + ahead_s, name)) as ledger:
            return ledger.new_epoch(name)

    stores = start_stores(how_many=1)
    lost = [take("prober-0", ahead_s), *(take(f"another-{number}") for number in range(20))]
    stores.ledger.etcd.write(delete_under(keys.ROOT))
    note_loss(stores.ledger.etcd, LostWrites(text="restored"))
    assert take("prober-0") > max(lost)
