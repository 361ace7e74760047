"""An S3 server or a mount that takes a read and never answers."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hopsight.base.config import Archive, Config
from hopsight.ledger.archive.files import ArchiveUnavailable, Segment
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.history import History


def test_a_hung_archive_holds_one_reader_for_a_few_seconds_and_no_other(monkeypatch):
    is_back, began = threading.Event(), []
    monkeypatch.setattr(ArchiveIndex, "read", lambda _, segment: began.append(segment) or (is_back.wait(60) and b"x"))
    monkeypatch.setattr("hopsight.ledger.history.KeyWatch", Mock())
    history = History(Config.model_construct(archive=Archive(), apis={}), SimpleNamespace(etcd=None))
    first, second = (Segment(first=n, last=n, archived_at=0) for n in (1, 2))
    with closing(history), ThreadPoolExecutor() as pool:
        try:
            for segment in (first, second):
                assert isinstance(pool.submit(history._file, segment).exception(8), ArchiveUnavailable)
        finally:
            is_back.set()
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            with suppress(ArchiveUnavailable):
                assert history._file(first) == b"x"
                break
        assert began == [first], "what came late is kept, so a slow archive can still be read"


def test_a_file_that_is_in_memory_is_still_given_meanwhile(monkeypatch):
    is_back, (kept, stuck) = threading.Event(), (Segment(first=n, last=n, archived_at=0) for n in (1, 2))
    monkeypatch.setattr(ArchiveIndex, "read", lambda _, segment: (segment == kept or is_back.wait(60)) and b"x")
    monkeypatch.setattr("hopsight.ledger.history.KeyWatch", Mock())
    history = History(Config.model_construct(archive=Archive(), apis={}), SimpleNamespace(etcd=None))
    try:
        assert history._file(kept) == b"x"
        with pytest.raises(ArchiveUnavailable):
            history._file(stuck)
        assert history._file(kept) == b"x"
    finally:
        is_back.set()
