"""An api node times a verification by itself, whatever the clock of the node that began it."""

from types import SimpleNamespace

import pytest

from hopsight.base.repairs import Verification
from hopsight.repair import verify_results
from hopsight.repair.verify_results import LAST_COUNTS_S, VerifyResults


@pytest.mark.parametrize("ahead_s", [-600, 600])
def test_a_verification_gets_its_whole_time_and_no_more(monkeypatch, ahead_s):
    asked, now, judged = Verification(id="a", part="p", by="ada", at=1005, seconds=14, under=1, legs=()), 0, []
    monkeypatch.setattr(
        verify_results, "time", SimpleNamespace(monotonic=lambda: now, time=lambda: 1000 + now + ahead_s)
    )
    monkeypatch.setattr(verify_results.verifications, "under_way", lambda _: ([asked] * (now >= 5 and not judged), 0))
    monkeypatch.setattr(VerifyResults, "_judge", lambda _, due, began_at: judged.append((now, began_at)), raising=False)
    results = VerifyResults(None, None, None)
    for now in range(30):  # noqa: B007
        results.conclude()
    assert judged == [(pytest.approx(5 + 14 + LAST_COUNTS_S, abs=1), 1005 + ahead_s)]
