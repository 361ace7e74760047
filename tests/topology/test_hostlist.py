import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.topology.hostlist import expand, fold


def test_ranges_keep_their_width_and_multiply():
    assert expand("gpu[08-10,12] a,b\nr[1-2]n[1-2]") == [
        "gpu08",
        "gpu09",
        "gpu10",
        "gpu12",
        "a",
        "b",
        "r1n1",
        "r1n2",
        "r2n1",
        "r2n2",
    ]


@pytest.mark.parametrize("text", ["gpu[9-1]", "a[0-999999]b[0-999999]", "a[0-999999999999999999]"])
def test_a_range_that_is_backwards_or_endless_is_refused(text: str):
    with pytest.raises(ValueError, match=r"backwards|over 1,000,000"):
        expand(text)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.text("a-.019", min_size=1, max_size=5)))
def test_folding_loses_and_adds_no_name(names: list[str]):
    assert set(expand(",".join(fold(names)))) == set(names)
