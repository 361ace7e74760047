"""The end of maintenance reaches the parts that are out of the topology just then."""

import pytest

from hopsight.repair.ending import named_to_end
from hopsight.repair.wiring import NotFound, Place

RECORDED = [Place("leaf-0-0"), Place("leaf-0-2"), Place("leaf-1-2"), Place("leaf-0-2", "tor-0-0")]


@pytest.mark.parametrize(
    ("term", "ended"),
    [
        ("leaf-0-*", {"leaf-0-0", "leaf-0-2"}),
        ("leaf-0-[0-2]", {"leaf-0-0", "leaf-0-2"}),
        ("leaf-?-2", {"leaf-0-2", "leaf-1-2"}),
        ("leaf-0-2", {"leaf-0-2"}),
        ("tor-0-0:leaf-*", {"leaf-0-2:tor-0-0"}),
        ("tor-0-0:leaf-0-2", {"leaf-0-2:tor-0-0"}),
        ("leaf-0-2:*", {"leaf-0-2:tor-0-0"}),
        ("spine-*", set()),
    ],
)
def test_a_term_ends_all_that_it_names_in_the_topology_or_out_of_it(scene, term, ended):
    assert {*map(str, named_to_end([term], scene.wiring, RECORDED).intersection(RECORDED))} == ended


def test_one_that_names_nothing_is_refused(scene):
    with pytest.raises(NotFound, match="no switch laef"):
        named_to_end(["leaf-0-*", "laef-*"], scene.wiring, RECORDED)
