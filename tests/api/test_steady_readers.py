"""Readers that keep reading are all served, however many there are."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from hopsight.api.client import Client
from hopsight.base.config import split_address
from hopsight.base.records import Intent, Outcome, Seal, batch_id

pytestmark = pytest.mark.cluster

PROBES, READERS, BYTES_PER_S, LIMIT_S = 2_000_000, 12, 5e6, 30


def tries_to_read_a_page(address: str) -> int | None:
    """The tries that it takes to read a page at 40 Mbit/s. None if it never gets the whole page."""
    give_up_at, tries = time.monotonic() + LIMIT_S, 0
    while time.monotonic() < give_up_at:
        got, tries = 0, tries + 1
        with socket.create_connection(split_address(address), timeout=LIMIT_S) as line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
            line.sendall(b"GET /feeds/outcomes HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")
            while piece := line.recv(1 << 18):
                got += len(piece)
                time.sleep(len(piece) / BYTES_PER_S)
        if got > 9 * PROBES:
            return tries
    return None


def seal_batches(desk, how_many: int) -> None:
    epoch = desk.ledger.new_epoch("prober-0")
    for number in range(how_many):
        intent = Intent(batch_id(epoch, number), PROBES, b"")
        assert desk.ledger.commit_intent(intent)
        assert desk.ledger.seal(Seal(intent, Outcome.answered, np.zeros(0, np.uint32), np.zeros(0, np.uint8)))


def test_a_dozen_readers_of_full_pages_do_not_cut_each_other_off(desk):
    seal_batches(desk, 1)
    with ThreadPoolExecutor(READERS) as pool:
        assert list(pool.map(tries_to_read_a_page, [desk.addresses[0]] * READERS)) == [1] * READERS


def test_a_client_that_is_behind_gets_pages_that_fit_in_memory(desk):
    """The client asks for ranges and spells them out, at some 15 bytes a probe. Larkfield sends 27 million a second."""
    with Client(desk.addresses) as client:
        cursor = [*client.read_outcomes(sample=PROBES)][-1].cursor
        seal_batches(desk, 30)
        rows = [page.table.num_rows for page in client.read_outcomes(cursor)]
    assert sum(rows) == 30 * PROBES
    assert max(rows) <= 10 * PROBES
