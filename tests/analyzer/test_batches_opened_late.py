"""After an outage, the api nodes open the batches that they had lent some time after the analyzers reach the ledger."""

from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.analyzer.sealer import Sealer
from hopsight.base.records import MAX_BATCH, Intent, OpenBatch, Outcome, Seal
from hopsight.ledger.client import LedgerUnavailable

BACK_AT, OPENED_AT = 20, 25
LENT, EARLIER = (Seal(Intent(n * MAX_BATCH, 9, b""), Outcome.answered, *np.zeros((2, 0), np.uint8)) for n in (2, 1))


@pytest.mark.parametrize("is_owner", [True, False], ids=["its owner", "its standby alone"])
def test_a_batch_that_is_opened_late_gets_its_true_outcomes(is_owner):
    sealed, calls = list[Seal](), list[tuple]()

    def answer(method: str, args: tuple, now: float) -> object:
        is_open = now >= OPENED_AT and not sealed
        if now < BACK_AT:
            return LedgerUnavailable()
        if method == "seal":
            sealed.extend(args[: is_open and args[0].intent.batch == LENT.intent.batch])
            return bool(sealed)
        return LENT.intent if method == "read_intent" else [OpenBatch(LENT.intent.batch, False)] * is_open

    ledger = SimpleNamespace(ask=lambda method, *args, then: calls.append((method, args, then)))
    sealer = Sealer(SimpleNamespace(name="a", live=lambda _: ["a"]), ledger, Counter())
    sealer.seal(EARLIER)
    sealer.seal(LENT) if is_owner else sealer.stand_by(LENT, 0)
    for now in np.arange(0, 35, 0.1).tolist():
        sealer.tick(now)
        while calls:
            method, args, then = calls.pop(0)
            then(answer(method, args, now))
    assert len(sealed) == 1 and sealed[0] is LENT
