"""Who starts when there is no quorum."""

import itertools

from hopsight.ledger.store.rules import Report, must_stop, next_round


def waiting(log_end, stop="1", **fields) -> Report:
    return Report(**{"state": "waiting", "stop": stop, "log_end": log_end, "can_vote": True} | fields)


def test_every_quorum_of_starters_includes_the_newest_log():
    for size in (3, 5):
        for ends in itertools.product([None, (2, 90), (3, 7), (3, 8)], repeat=size):
            reports = {str(index): waiting(end) for index, end in enumerate(ends)}
            decided = next_round(reports, "0")
            if decided and any(ends):
                assert len(decided.starters) == size // 2 + 1
                assert reports[decided.starters[0]].log_end == max(filter(None, ends))


def test_nothing_starts_or_stops_while_a_store_is_silent():
    reports = {"a": waiting((2, 5)), "b": waiting((2, 5)), "c": None}
    assert next_round(reports, "a") is None
    assert not must_stop(reports | {"a": Report(state="serving")}, None)
    assert next_round(reports | {"b": waiting((2, 5), gone=["c"])}, "a").kind == "resume"


def test_one_disk_of_three_is_used_only_on_the_operators_word():
    reports = {"a": waiting((2, 5)), "b": waiting(None), "c": waiting((2, 9), can_vote=False)}
    assert next_round(reports, "a") is None
    assert next_round(reports | {"a": waiting((2, 5), gone=["b", "c"])}, "a").starters == ["a"]
    assert must_stop({"a": Report(state="serving", gone=["b", "c"]), "b": None, "c": None}, None)


def test_a_round_is_void_once_a_store_has_stopped_again():
    reports = {"a": waiting((2, 5)), "b": waiting((2, 5)), "c": waiting((2, 4))}
    decided = next_round(reports, "a")
    reports["a"] = Report(state="starting", round=decided)
    assert next_round(reports, "b") == decided
    assert not must_stop(reports, decided)
    reports["b"] = waiting((2, 1), stop="2")
    assert next_round(reports, "b") is None
    assert must_stop(reports, decided)


def test_empty_disks_found_a_ledger_only_on_a_first_start():
    reports = {name: waiting(None) for name in "abc"}
    assert next_round(reports, "a") is None
    reports["b"] = waiting(None, first_start=7)
    assert next_round(reports, "a").kind == "found"
    assert next_round(reports | {"c": waiting(None, damage="no header")}, "a") is None


def test_a_damaged_disk_with_the_newest_writes_is_given_up_only_by_the_operator():
    reports = {"a": waiting((2, 9), damage="at byte 8"), "b": waiting((2, 5)), "c": waiting((2, 4))}
    assert next_round(reports, "b") is None
    assert next_round(reports | {"c": waiting((2, 4), gone=["a"])}, "b").starters == ["b", "c"]
    assert next_round(reports | {"c": waiting((2, 9))}, "b").starters == ["c", "b"]


def test_stores_whose_contents_differ_are_not_started_together_again():
    reports = {"a": waiting((3, 9), differs_from=["b"]), "b": waiting((3, 8)), "c": waiting((2, 4))}
    assert next_round(reports, "a").starters == ["a", "c"]
    reports["c"] = waiting((2, 4), differs_from=["a"])
    assert next_round(reports, "a").starters == ["b", "c"]
    reports["c"] = waiting((2, 4), differs_from=["a", "b"])
    assert next_round(reports, "a") is None


def test_the_newest_log_starts_alone_if_no_majority_can_form_around_it():
    reports = {"a": waiting((2, 9), can_vote=False), "b": waiting((2, 5)), "c": waiting((2, 4))}
    for change in ({}, {"a": waiting((2, 9), elected_nobody=True)}):
        decided = next_round(reports | change, "a")
        assert (decided.kind, decided.starters) == ("salvage", ["a"])
