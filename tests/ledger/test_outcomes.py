"""Seals as bytes and as tables, against a list with one outcome for each probe."""

import itertools

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger.codec import decode_seal, decode_seals, encode_seal
from hopsight.ledger.outcomes import Selection, outcome_of


@st.composite
def seals(draw) -> tuple[Seal, list[tuple[int, str]]]:
    batch, count = batch_id(draw(st.integers(1, 2**18 - 1)), draw(st.integers(0, 99))), draw(st.integers(0, 600))
    usual = draw(st.sampled_from(Outcome))
    odd = draw(st.dictionaries(st.integers(0, count - 1), st.sampled_from(Outcome))) if count else {}
    indexes = sorted(odd)
    outcomes = np.array([odd[index] for index in indexes], np.uint8)
    seal = Seal(Intent(batch, count, b"plan"), usual, np.array(indexes, np.uint32), outcomes)
    return decode_seal(encode_seal(seal)), [(batch + index, odd.get(index, usual).name) for index in range(count)]


@settings(deadline=None)
@given(st.lists(seals(), max_size=3), st.sampled_from([1, 2, 7, 101, 1009]))
def test_a_sample_holds_the_multiples(drawn, sample):
    table = Selection(sample=sample).table([seal for seal, _ in drawn])
    rows = [(row["probe_id"], row["outcome"]) for row in table.to_pylist()]
    assert rows == [row for _, expected in drawn for row in expected if row[0] % sample == 0]


@settings(deadline=None)
@given(seals())
def test_ranges_are_the_longest_runs(drawn):
    seal, expected = drawn
    runs = [list(run) for _, run in itertools.groupby(expected, key=lambda row: row[1])]
    rows = Selection(ranges=True).table([seal]).to_pylist()
    assert rows == [{"probe_id": run[0][0], "outcome": run[0][1], "count": len(run)} for run in runs]


@settings(deadline=None)
@given(seals())
def test_one_probes_outcome(drawn):
    seal, expected = drawn
    assert [(probe_id, outcome_of(seal, probe_id).name) for probe_id, _ in expected] == expected


@settings(deadline=None)
@given(st.lists(seals(), max_size=4))
def test_seals_that_are_decoded_together_are_the_same_as_one_by_one(drawn):
    records = [encode_seal(seal) for seal, _ in drawn]
    assert [encode_seal(seal) for seal in decode_seals(records)] == records
