"""One store comes back without its disk, and another fails before the first has heard from it."""

import time
from contextlib import suppress

import pytest

from hopsight.ledger.client import LedgerUnavailable

pytestmark = pytest.mark.cluster

OUTCOME_S = 10


def test_the_two_that_run_take_writes_in_time(stores):
    stores.supervisor.kill("store-0")
    stores.replace_disk("store-0", None)
    stores.seal_batches(1)
    stores.supervisor.kill("store-1")
    stores.supervisor.start("store-0")
    give_up_at, epoch = time.monotonic() + OUTCOME_S, 0
    while not epoch and time.monotonic() < give_up_at:
        with suppress(LedgerUnavailable):
            epoch = stores.ledger.new_epoch("prober-0")
    assert epoch, "nothing is written until the third is back"
