"""Nights of the gNMI campaign. benchmarks/gnmi_nights.py draws more."""

from pathlib import Path

import pytest

from hopsight_lab.answers.gnmi_night import statements_of

BONDED = Path(__file__).parents[3] / "drills" / "topologies" / "mlag-one-ip.yaml"


@pytest.mark.parametrize("seed", range(84811000, 84811008))
def test_nothing_false_is_said_by_the_switches_own_state(seed: int) -> None:
    statements = statements_of(seed, BONDED)
    assert statements and not [each for each in statements if each.why_false]
