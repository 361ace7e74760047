"""A query's rows as JSON, and the answer of `GET /query`."""

import json
import math
from datetime import datetime
from decimal import Decimal
from typing import Any

from pydantic import BaseModel, Field

LARGEST_EXACT = 2**53  # to a reader that takes every number for a double
NO_LEDGER = 3  # the exit code of a worker that needed the ledger, and could not reach it
QUERY_S, MOST_ROWS, MOST_BYTES = 60, 10_000, 8 << 20  # chosen: for a query through the API


class QueryAnswer(BaseModel):
    rows: list[dict[str, Any]]
    warning: str | None
    incomplete: list[str] = Field(description="what the rows had to leave out")


def as_json(row: dict[str, object]) -> str:
    """A row as JSON. Probe IDs are strings, since many JSON readers would round them."""
    return json.dumps(_exact(row, False), default=_plain)


def _exact(value: object, is_probe_id: bool) -> object:
    if isinstance(value, float) and not math.isfinite(value):  # JSON has no such numbers
        return None
    if isinstance(value, Decimal) and value == int(value):
        value = int(value)
    if isinstance(value, dict):
        return {name: _exact(item, str(name).endswith("probe_id")) for name, item in value.items()}
    if isinstance(value, list):
        return [_exact(item, is_probe_id) for item in value]
    return str(value) if isinstance(value, int) and (is_probe_id or value > LARGEST_EXACT) else value


def _plain(value: object) -> object:
    if isinstance(value, Decimal):
        return float(value)
    return value.isoformat() if isinstance(value, datetime) else str(value)
