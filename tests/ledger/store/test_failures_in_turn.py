"""Stores that fail during one another's recovery. `make store-failures` runs over a thousand more such plans."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from hopsight.ledger.etcd.channels import CallFailed
from hopsight_lab.stores import trial
from hopsight_lab.stores.clients import Clients

pytestmark = [pytest.mark.cluster, pytest.mark.cores(4)]

PLANS = {
    "no store goes on alone beside a paused one": (
        "kept:L kept:F pause:S@hidden+200/18 pause:X@checked/4 pause:Y/4 empty:S@serving+1500"
    ),
    "a restart while another store rejoins": "kept:F kept:G@caught_up",
    "a disk is emptied while another store rejoins": "kept:F empty:G@set_aside",
    "the leader's disk is emptied while another store copies from it": "long kept:F empty:L@copying",
    "an empty starter waits while the other replays a large log": "big200 empty:F empty:G",
    "all are killed as a first start begins": "first kept:L@hidden+20 kept:F kept:G",
    "all are killed as a first start ends": "first kept:L@checked kept:F kept:G",
}


@pytest.fixture(scope="module")
def results():
    """The trials' results. The trials mostly wait, so they run side by side."""
    with ThreadPoolExecutor(4) as pool:
        yield {name: pool.submit(trial.run, plan) for name, plan in PLANS.items()}


@pytest.mark.parametrize("name", PLANS)
def test_nothing_is_lost_and_the_stores_recover(results, name):
    result = results[name].result()
    assert (result.verdict, result.moments_missed) == ("ok", 0), "\n".join([result.detail, *result.log])
    assert result.needed_operator == (PLANS[name].count("empty") > 1)


def test_a_last_read_that_meets_an_election_does_not_cost_the_verdict(monkeypatch):
    lost_from, failures = Clients.lost_from, [CallFailed("no leader")]

    def fail_once(clients: Clients, name: str) -> set[bytes]:
        if failures:
            raise failures.pop()
        return lost_from(clients, name)

    monkeypatch.setattr(Clients, "lost_from", fail_once)
    assert trial.run("empty:F").verdict == "ok"
