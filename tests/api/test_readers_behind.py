"""Readers of the outcomes that have fallen behind must not keep an api node too busy to let them catch up."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pyarrow.parquet as pq
import pytest
from fastapi import HTTPException

from hopsight.api import routes
from hopsight.api.readers.feeds import OutcomeFeed
from hopsight.base.records import Intent, Outcome, Seal
from hopsight.ledger import codec, decoded, history
from hopsight.ledger.archiver import Archiver
from tests.ledger.conftest import start_stores  # noqa: F401


@pytest.fixture
def stores(start_stores):  # noqa: F811
    return start_stores(how_many=1)


@pytest.mark.cluster
def test_a_group_of_the_archive_is_decoded_once_for_all_pages_and_readers(stores, monkeypatch):
    sealed, groups, read = stores.seal_batches(70), Counter(), pq.ParquetFile.read_row_group
    Archiver(stores.config, stores.ledger).archive_next()
    monkeypatch.setattr(history, "PAGE_SEALS", 10)
    monkeypatch.setattr(
        pq.ParquetFile, "read_row_group", lambda file, group, **how: groups.update([group]) or read(file, group, **how)
    )
    shared = stores.history()
    assert [stores.feed(0, shared)[0] for _ in range(2)] == [sealed] * 2
    assert groups == {0: 1, 1: 1}


@pytest.mark.cluster
def test_a_seal_in_the_ledger_is_read_once_for_all_readers(stores, monkeypatch):
    sealed, values, decode = stores.seal_batches(20), [], codec.decode_seals
    monkeypatch.setattr(codec, "decode_seals", lambda stored: values.extend(stored) or decode(stored))
    shared = stores.history()
    assert [stores.feed(0, shared)[0] for _ in range(3)] == [sealed] * 3
    assert len(values) == len(sealed)


@pytest.mark.cluster
def test_a_page_is_given_up_when_its_reader_goes(stores, monkeypatch):
    stores.seal_batches(20)
    monkeypatch.setattr(history, "CHECK_READER_S", -1, raising=False)
    shared, is_gone = stores.history(), iter([False, False, True])
    node = SimpleNamespace(history=shared, alert_feed=SimpleNamespace(is_answering=False))
    request = SimpleNamespace(
        app=SimpleNamespace(state=SimpleNamespace(node=node)), is_disconnected=lambda: asyncio.sleep(0, next(is_gone))
    )

    async def read() -> None:
        node.outcome_feed = OutcomeFeed(shared)
        await routes.outcome_feed(node, request)

    with ThreadPoolExecutor() as pool, pytest.raises(HTTPException, match="499"):
        pool.submit(asyncio.run, read()).result()


def test_the_decoded_seals_take_a_bounded_amount_of_memory(monkeypatch):
    monkeypatch.setattr(decoded, "MOST_BYTES", 1 << 20)
    kept, none = decoded.DecodedSeals(), np.zeros(0, np.uint8)
    for batch in range(100):
        kept.keep(batch, [Seal(Intent(batch, 1, b""), Outcome.answered, none, none, bytes(100_000))])
        assert kept.get(0), "one that is in use stays"
    assert sum(bool(kept.get(batch)) for batch in range(100)) == 10
