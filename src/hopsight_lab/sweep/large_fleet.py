"""Gives a small fabric the budget of a large fleet, which no sweep could afford at its real size."""

from contextlib import AbstractContextManager
from unittest.mock import patch

from hopsight.localizer import budget


def every_fleet_is_large() -> AbstractContextManager[object]:
    return patch.multiple(budget, ROOMY=0, CROWDED=1)
