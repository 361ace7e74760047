"""Two clusters are given the same archive by mistake."""

import time
from contextlib import ExitStack

import pytest

from hopsight.ledger.archive.archiver import Archiver
from hopsight.ledger.archive.files import SECONDS_PER_DAY, ArchiveUnavailable
from hopsight.ledger.archive.scan import Scan
from tests.ledger.conftest import Stores, wrong_clock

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


def test_if_both_began_together_neither_drops_the_others_files(clusters):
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


def test_nor_does_a_query_count_the_others_outcomes(clusters):
    for batches in (0, 1):
        for number, stores in enumerate(clusters, 1):
            archive(stores, number * batches)
    with ExitStack() as stack:
        assert Scan(clusters[0].config, stack).table.to_table().num_rows == 1, "it has the other cluster's"
