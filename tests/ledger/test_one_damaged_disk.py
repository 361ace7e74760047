"""One damaged disk needs no person, whatever moment the stores were stopped at."""

from hopsight.ledger.store.rules import Report, next_round


def test_stores_go_on_by_themselves_when_the_damaged_one_had_logged_one_entry_more():
    def stopped(stop: str, index: int, damage: str | None = None) -> Report:
        return Report(state="waiting", stop=stop, generation=1, log_end=(4, index), damage=damage)

    reports = {
        "store-0": stopped("a", 409, damage="etcd does not work on its database"),
        "store-1": stopped("b", 408),
        "store-2": stopped("c", 408),
    }
    decided = next_round(reports)
    assert decided and not decided.loss
    # Entry 409 was confirmed if one of the other two is an old disk, so it may not simply be dropped.
    assert "store-0" in decided.starters
