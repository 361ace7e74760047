"""The search of the guard's rules, as far as is quick. `make store-search` goes on to three failures."""

import pytest

from hopsight_lab.stores.model.bugs import BUGS
from hopsight_lab.stores.model.search import FORGOTTEN, LOST, STANDSTILL, search
from hopsight_lab.stores.model.state import beginnings
from hopsight_lab.stores.model.steps import Model


@pytest.mark.parametrize(("beginning", "failures"), [("a serving ledger", 2), ("a first start", 1), ("a restore", 1)])
def test_no_write_is_lost_and_the_stores_never_stand_still(beginning, failures):
    found = search(Model(), beginnings(failures)[beginning])
    assert not found.problem, "\n".join(found.way_there)


@pytest.mark.parametrize(
    ("bug", "failures", "problem"),
    [("lone-store", 3, LOST), ("learner", 2, STANDSTILL), ("no-new-term", 1, FORGOTTEN), ("everyone-starts", 2, LOST)],
)
def test_each_known_bug_is_found(bug, failures, problem):
    assert search(BUGS[bug](), beginnings(failures)["a serving ledger"]).problem == problem
