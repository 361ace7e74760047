"""Two clusters are given the same archive by mistake."""

import shutil
import time
from contextlib import ExitStack

import pytest

from hopsight.base.inputs import BadInput
from hopsight.base.records import LostWrites
from hopsight.ledger.alerts.forgotten import unlisted_events
from hopsight.ledger.archive import owners
from hopsight.ledger.archive.files import SECONDS_PER_DAY, Archive, ArchiveUnavailable, Segment
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.rollback import note_loss, note_recovery
from hopsight.ledger.scan import Scan
from tests.ledger.conftest import Stores, wrong_clock
from tests.ledger.test_whole_backups import move_to_archive, write_old_alerts

pytestmark = pytest.mark.cluster


@pytest.fixture
def clusters(start_stores, tmp_path):
    first, folder = start_stores(how_many=1), tmp_path / "second"
    folder.mkdir()
    with ExitStack() as stack:
        yield first, Stores(folder, stack, how_many=1, path=str(first.config.archive.path), retention_days=1)


def archive(stores, batches: int) -> list[int]:
    sealed = stores.seal_batches(batches)
    Archiver(stores.config, stores.ledger).archive_next()
    return sealed


def test_a_new_ledger_takes_no_archive_that_another_is_writing_to(clusters):
    first, second = clusters
    sealed = archive(first, 3)
    with pytest.raises(ArchiveUnavailable, match="another ledger"):
        archive(second, 3)
    assert first.feed()[0] == sealed and second.ledger.room().unarchived_seals == 3
    with wrong_clock(100):  # as when it was founded in place of the first
        archive(second, 0)
    assert not second.ledger.room().unarchived_seals


def test_clusters_that_began_together_do_not_drop_each_others_files(clusters):
    (first, second), now = clusters, time.time()
    for stores in clusters:
        archive(stores, 0)
    Archiver(second.config, second.ledger).expire(now)
    sealed = archive(first, 3)
    with wrong_clock(1.1 * SECONDS_PER_DAY):
        archive(second, 2)
    with wrong_clock(2 * SECONDS_PER_DAY):
        sealed += archive(first, 3)
        Archiver(second.config, second.ledger).expire(time.time())
    assert first.feed()[0] == sealed


def test_a_query_does_not_count_the_other_clusters_outcomes(clusters):
    for batches in (0, 1):
        for number, stores in enumerate(clusters, 1):
            archive(stores, number * batches)
    with ExitStack() as stack:
        assert Scan(clusters[0].config, stack).table.to_table().num_rows == 1, "it has the other cluster's"


def rows_in(stores) -> int:
    with ExitStack() as stack:
        return Scan(stores.config, stack).table.to_table().num_rows


def test_files_of_the_same_second_and_positions_are_kept_apart(clusters, monkeypatch):
    for stores in clusters:
        archive(stores, 0)
    of, at = Segment.of, time.time()
    monkeypatch.setattr(Segment, "of", lambda *given: of(*given).model_copy(update={"archived_at": at}))
    clusters[1].ledger.new_epoch("prober-0")  # so that their probes differ
    sealed = [archive(stores, 2) for stores in clusters]
    assert [stores.feed()[0] for stores in clusters] == sealed


def test_a_cluster_that_is_stopped_for_the_others_whole_retention_keeps_its_files(clusters):
    (first, second), now = clusters, time.time()
    for stores in clusters:
        archive(stores, 0)
    Archiver(second.config, second.ledger).expire(now)
    sealed = archive(first, 3)
    with wrong_clock(2 * SECONDS_PER_DAY):
        archive(second, 2)
        Archiver(second.config, second.ledger).expire(time.time())
    assert first.feed()[0] == sealed


def test_a_query_after_a_loss_counts_none_of_the_others_old_alerts(clusters):
    first, second = clusters
    archive(second, 0)
    write_old_alerts(first, range(1, 1502))
    assert move_to_archive(first) == 500
    note_loss(second.ledger.etcd, LostWrites(text="restored"))
    assert [*unlisted_events(second.config, [])] == []


def test_without_its_ledger_a_query_goes_by_an_api_nodes_folder_or_is_refused(clusters):
    for batches in (0, 1):
        for number, stores in enumerate(clusters, 1):
            archive(stores, number * batches)
    (first := clusters[0]).supervisor.kill()
    assert rows_in(first) == 1
    shutil.rmtree(first.config.state_dir / "api-0")
    with pytest.raises(BadInput, match="several ledgers"):
        rows_in(first)


@pytest.mark.parametrize("has_folder", [True, False], ids=["by the api node's folder", "by the operator's word"])
def test_a_ledger_that_is_founded_anew_owns_the_files_of_the_one_before(clusters, has_folder):
    old, new = clusters
    archive(old, 3)
    if has_folder:
        shutil.copytree(old.config.state_dir / "api-0", new.config.state_dir / "api-0")
    with wrong_clock(100):
        archive(new, 0)
    assert rows_in(new) == 3 * has_folder
    assert new.command("adopt-archive").returncode == 0 and rows_in(new) == 3


def test_a_query_says_that_it_leaves_out_files_which_may_be_a_former_ledgers(clusters):
    old, new = clusters
    archive(old, 3)
    with wrong_clock(100):
        archive(new, 0)
    assert "`hopsight adopt-archive`" in new.command("query", "select count(*) from outcomes").stderr
    assert new.command("adopt-archive").returncode == 0
    assert not new.command("query", "select count(*) from outcomes").stderr


def test_old_alerts_from_before_files_had_owners_are_read_once_they_are_adopted(clusters):
    old, new = clusters
    write_old_alerts(old, range(1, 1502))
    assert move_to_archive(old) == 500
    for file in (old.config.archive.path / "alerts").iterdir():
        file.rename(file.with_name(file.name.replace(owners.signature(owners.own_id(old.ledger.etcd)), "")))
    assert new.command("adopt-archive").returncode == 0
    assert len([*unlisted_events(new.config, [])]) == 500


@pytest.fixture
def twins(clusters, tmp_path):
    """The second cluster is restored from the first's backup, and the first goes on."""
    first, second = clusters
    sealed = archive(first, 3)
    assert first.command("backup-ledger", tmp_path / "backup").returncode == 0
    second.supervisor.kill()
    assert second.restore("store-0", tmp_path / "backup").returncode == 0
    second.supervisor.start("store-0")
    second.ledger = second.connect()
    second.eventually(lambda: second.ledger.rollbacks.check().last_loss)
    with wrong_clock(2):
        return first, second, sealed + archive(first, 3)


def test_a_cluster_that_is_restored_from_anothers_backup_drops_none_of_its_files_while_it_runs(twins):
    first, second, sealed = twins
    (archiver := Archiver(second.config, second.ledger)).expire(time.time() + 2 * SECONDS_PER_DAY)
    assert first.feed()[0] == sealed
    assert "give each its own" in archiver.trouble
    with wrong_clock(100):  # as when it was restored in place of the first
        archiver.expire(time.time() + 2 * SECONDS_PER_DAY)
    assert len(Archive(second.config.archive).segments()) < 2 and not archiver.trouble


def test_a_query_does_not_count_the_outcomes_of_a_cluster_that_was_restored_from_its_backup(twins):
    first, second, sealed = twins
    archive(second, 2)
    assert rows_in(first) == len(sealed), "it has the other cluster's"


def test_a_restored_cluster_counts_the_others_outcomes_only_up_to_its_first_look_at_the_archive(twins):
    first, second, sealed = twins
    ArchiveIndex(second.config, second.ledger.etcd).note_unlisted("api-0", time.time())
    with wrong_clock(4):
        archive(first, 2)
    assert rows_in(second) == len(sealed), "those before are named later than the restore too, as by a wrong clock"
    assert "a copy of this ledger" in second.command("query", "select count(*) from outcomes").stderr


def test_a_query_still_leaves_out_a_copys_outcomes_after_the_stores_have_recovered(twins):
    first, second, sealed = twins
    archive(second, 2)
    note_recovery(first.ledger.etcd, "a restart of all stores")
    assert rows_in(first) == len(sealed), "it has the other cluster's"
