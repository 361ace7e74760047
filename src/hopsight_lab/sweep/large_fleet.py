"""Lets a small fabric be decided by the rules of a large fleet, which no sweep could afford at its real size."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import hopsight.localizer.node  # noqa: F401  Loads every module that has the threshold.

THRESHOLD = "LARGE_FLEET"


@contextmanager
def every_fleet_is_large() -> Iterator[None]:
    """No compiled loop may read the threshold itself: its cached code would keep whichever value it first saw."""
    with ExitStack() as stack:
        for name, module in list(sys.modules.items()):
            if name.startswith("hopsight.") and hasattr(module, THRESHOLD):
                stack.enter_context(patch.object(module, THRESHOLD, 0))
        yield
