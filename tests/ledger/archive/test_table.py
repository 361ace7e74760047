"""A query must end. One in which a thread of Arrow's calls Python hangs about once in 200 times."""

import threading

import pytest

from hopsight.api.sql import Query
from hopsight.ledger.scan import Scan
from tests.ledger.archive.test_retention import archive_files

pytestmark = pytest.mark.cluster


def test_only_pythons_own_threads_read_the_files_and_none_outlives_the_query(start_stores, monkeypatch):
    def noting(scan: Scan, file: str) -> object:
        readers.append(threading.current_thread())
        return read(scan, file)

    archive_files(stores := start_stores(how_many=1), *[1] * 10)
    read, readers = Scan._open, []
    monkeypatch.setattr(Scan, "_open", noting)
    assert [*Query(stores.config, "FROM batches WHERE archived_at < '2000-01-01'", []).rows()] == readers == []
    assert [*Query(stores.config, "SELECT count(*) AS n FROM batches", []).rows()] == [{"n": 10}]
    assert len([*Query(stores.config, "FROM batches LIMIT 1", []).rows()]) == 1
    assert not any(isinstance(reader, threading._DummyThread) or reader.is_alive() for reader in readers)
