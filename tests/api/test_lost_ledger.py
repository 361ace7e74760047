"""A request may find the ledger gone up to half a second before the node's own poll does."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.records import Coverage
from hopsight.ledger.client import LedgerUnavailable
from hopsight.status.coverage import Reading
from hopsight.status.tracker import Tracker


@pytest.mark.parametrize("polled_meanwhile", [False, True])
def test_once_a_request_has_found_the_ledger_gone_the_next_is_stale_too_and_does_not_wait(site, polled_meanwhile):
    def poll() -> None:
        tracker._reading, tracker._read_at = Reading(coverage=view, made_after=time.monotonic()), time.monotonic()

    def maintenance() -> list:
        asked.append(time.monotonic())
        if polled_meanwhile:
            poll()
        raise LedgerUnavailable("no quorum")

    asked: list[float] = []
    view = Coverage(np.zeros(len(site.fabric), np.uint8), np.ones(len(site.fabric), np.float32))
    tracker = Tracker(SimpleNamespace(probers=[]), site.fabric, SimpleNamespace(maintenance=maintenance), None)
    poll()
    assert not tracker.picture().stale and tracker.confirmed_picture()[0].stale
    assert tracker.picture().stale != polled_meanwhile
    assert tracker.confirmed_picture()[0].stale and len(asked) == 1 + polled_meanwhile
    poll()
    assert not tracker.picture().stale
