"""On a starved machine every step of a start is slow. That is no sign of damage."""

from types import SimpleNamespace

import pytest

from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.store import guard
from hopsight.ledger.store.rules import Report, Round

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(("digest_at_s", "passes"), [(30, True), (1000, False)])
def test_an_etcd_that_keeps_getting_on_is_waited_for(start_stores, monkeypatch, digest_at_s, passes):
    stores, now = start_stores(how_many=1), SimpleNamespace(s=0)
    stores.supervisor.kill()
    own, decided = guard.Guard(stores.config, "store-0"), Round(stops={"store-0": "a"}, generation=1)

    def a_second_passes(_: float) -> float:
        now.s += 1
        return 1.0

    def make_digest(*_: object) -> str:
        if now.s < digest_at_s:
            raise CallFailed("no answer")
        return "digest"

    monkeypatch.setattr(guard, "_awake_since", a_second_passes)
    own._report, own._make_digest = Report(state="starting", stop="a"), make_digest
    own._node = SimpleNamespace(
        is_running=True,
        lists_the_members=lambda: now.s >= 10,
        status=lambda: now.s >= 20,
        has_cluster_version=lambda: True,
        listed_members=list,
    )
    assert own._passes_checks(decided, 0) == passes
    assert now.s < 40
