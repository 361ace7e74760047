"""DuckDB's own limit leaves out long strings and lists, so a reader's query could take a machine's memory."""

import sys

import pytest
from fastapi import HTTPException

from hopsight.api.sql_routes import run_within

MOST_BYTES = 100 << 20


def test_a_query_that_takes_too_much_memory_is_stopped():
    greedy = "import time; held = b'x' * int(input()); time.sleep(120)"
    with pytest.raises(HTTPException, match="too much memory"):
        run_within(MOST_BYTES, [sys.executable, "-c", greedy], str(2 * MOST_BYTES))


def test_one_that_is_slow_but_small_is_answered_whole():
    slow = "import time; time.sleep(0.2); print(input() * 100_000, end='')"
    assert run_within(MOST_BYTES, [sys.executable, "-c", slow], "row") == (0, b"row" * 100_000)
