"""Who starts when there is no quorum."""

import itertools

from hopsight.ledger.store.advice import why_waiting
from hopsight.ledger.store.rules import Report, is_outvoted, is_void, must_stop, next_round, round_to_start


def waiting(log_end, stop="1", **fields) -> Report:
    generation = 1 if log_end else 0
    return Report(**{"state": "waiting", "stop": stop, "log_end": log_end, "generation": generation} | fields)


def test_every_quorum_of_starters_includes_the_newest_log():
    for size in (3, 5):
        for ends in itertools.product([None, (2, 90), (3, 7), (3, 8)], repeat=size):
            reports = {str(index): waiting(end) for index, end in enumerate(ends)}
            decided = next_round(reports)
            assert bool(decided) == (len(list(filter(None, ends))) > size // 2)
            if decided:
                assert len(decided.starters) == size // 2 + 1
                assert reports[decided.starters[0]].log_end == max(filter(None, ends))


def test_nothing_starts_or_stops_while_a_store_is_silent():
    reports = {"a": waiting((2, 5)), "b": waiting((2, 5)), "c": None}
    assert next_round(reports) is None
    assert "`hopsight give-up-store c`" in why_waiting(reports)
    assert not must_stop(reports | {"a": Report(state="serving")}, is_overdue=True)
    decided = next_round(reports | {"b": waiting((2, 5), gone=["c"])})
    assert (decided.starters, decided.generation, decided.loss) == (["b", "a"], 2, None)


def test_one_disk_of_three_is_used_only_on_the_operators_word_and_never_alone():
    reports = {"a": waiting((2, 5)), "b": waiting(None), "c": waiting(None)}
    assert next_round(reports) is None
    assert "`hopsight give-up-store b` and `hopsight give-up-store c`" in why_waiting(reports)
    reports["a"] = waiting((2, 5), gone=["b", "c"])
    decided = next_round(reports)
    assert (decided.starters, decided.empty, decided.loss.by_operator) == (["a", "b"], ["b"], True)
    assert next_round(reports | {"b": None, "c": None}) is None
    assert must_stop({"a": Report(state="serving", gone=["b", "c"]), "b": None, "c": None})


def test_a_store_that_was_given_up_and_has_come_to_hold_the_only_copy_is_used():
    reports = {"a": waiting((3, 5), generation=2), "b": waiting(None), "c": waiting((2, 5), gone=["a", "b"])}
    assert next_round(reports) is None
    assert "run `hopsight give-up-store c`" in why_waiting(reports)
    assert next_round(reports | {"a": waiting((3, 5), generation=2, gone=["c"])}).starters == ["a", "b"]


def test_nobody_is_told_to_give_up_a_damaged_store_while_its_last_writes_may_still_be_saved():
    damaged = waiting((2, 9), stop="second", damage="etcd does not work")
    reports = {
        "a": damaged,
        "b": waiting((2, 8), tried_in_vain=["second"]),
        "c": waiting((2, 5), tried_in_vain=["first"]),
    }
    assert "copying the newest writes from a" in why_waiting(reports)
    assert "`hopsight give-up-store a`" in why_waiting(reports | {"c": waiting((2, 5), tried_in_vain=["second"])})


def test_a_round_is_void_once_a_starter_has_stopped_again_or_is_in_another():
    reports = {"a": waiting((2, 6)), "b": waiting((2, 5)), "c": waiting((2, 4))}
    decided = round_to_start(reports, "a")
    assert round_to_start(reports, "b") is None, "only the first starter decides"
    reports["a"] = Report(state="starting", stop="1", round=decided)
    assert (round_to_start(reports, "b"), round_to_start(reports, "c")) == (decided, None)
    assert not is_void(reports, decided)
    another = decided.model_copy(update={"generation": 2})
    assert is_void(reports | {"b": Report(state="starting", stop="1", round=another)}, decided)
    reports["b"] = waiting((2, 1), stop="2")
    assert round_to_start(reports, "b") is None
    assert is_void(reports, decided) and must_stop(reports)


def test_empty_disks_found_a_ledger_only_on_a_first_start():
    reports = {name: waiting(None) for name in "abc"}
    assert next_round(reports) is None
    assert "`hopsight found-ledger`" in why_waiting(reports)
    reports["b"] = waiting(None, first_start=7)
    assert (next_round(reports).empty, next_round(reports).generation) == (["b", "a"], 7)
    assert next_round(reports | {"c": waiting(None, damage="no header")}) is None


def test_a_damaged_disk_with_the_newest_writes_is_given_up_only_by_the_operator():
    reports = {"a": waiting((2, 9), damage="at byte 8"), "b": waiting((2, 5)), "c": waiting((2, 4))}
    assert next_round(reports) is None
    decided = next_round(reports | {"c": waiting((2, 4), gone=["a"])})
    assert decided.starters == ["b", "c"] and decided.loss
    assert next_round(reports | {"c": waiting((2, 9))}).starters == ["c", "b"]


def test_stores_whose_contents_differ_are_not_started_together_again():
    reports = {"a": waiting((3, 9), differs_from=["b"]), "b": waiting((3, 8)), "c": waiting((2, 4))}
    assert next_round(reports).starters == ["a", "c"]
    reports["c"] = waiting((2, 4), differs_from=["a"])
    assert next_round(reports).starters == ["b", "c"]
    reports["c"] = waiting((2, 4), differs_from=["a", "b"])
    assert next_round(reports) is None


def test_the_advice_is_not_to_go_on_from_a_store_with_a_bad_record():
    sound, damaged = waiting((3, 9), differs_from=["b"]), waiting((3, 9), differs_from=["a"], has_bad_record=True)
    reports = {"a": sound, "b": damaged, "c": waiting(None)}
    assert "go on from a," in why_waiting(reports)
    sound.gone = ["b", "c"]
    decided = next_round(reports)
    assert (decided.starters, decided.empty) == (["a", "b"], ["b"])


def test_the_newest_log_has_a_majority_around_it_however_old_the_others_are():
    reports = {"a": waiting((9, 900)), "b": waiting((2, 5)), "c": waiting(None, generation=1)}
    assert next_round(reports).starters == ["a", "b"]
    assert next_round(reports | {"b": waiting(None)}).starters == ["a", "c"], "c was emptied, but has joined since"


def test_a_loss_is_said_if_any_guard_heard_of_more_than_the_newest_log_holds():
    reports = {"a": waiting((2, 9), committed=(1, 9)), "b": waiting((2, 5)), "c": waiting((2, 4))}
    assert next_round(reports).loss is None
    decided = next_round(reports | {"c": waiting((2, 4), committed=(1, 76))})
    assert "at least 67" in decided.loss.text and decided.generation == 2


def test_a_store_that_was_given_up_while_it_ran_gives_way_to_the_later_generation():
    reports = {name: Report(state="serving", generation=2) for name in "ab"}
    reports["c"] = Report(state="serving", generation=1)
    assert [is_outvoted(reports, name) for name in "abc"] == [False, False, True]


def test_a_history_that_leaves_a_store_out_is_later_than_any_that_this_store_went_on_to():
    """First c is given up. Then the ledger goes on from c after all, when a is cut off and b has lost its disk."""
    without_c = {"a": waiting((2, 9), gone=["c"], stopped_at=100), "b": waiting((2, 9), stopped_at=101), "c": None}
    from_c = {"a": None, "b": waiting(None, stopped_at=200), "c": waiting((2, 5), gone=["a", "b"], stopped_at=50)}
    assert next_round(from_c).generation > next_round(without_c).generation
