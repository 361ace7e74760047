"""A query's rows, for a terminal or for a program."""

import json
import math
from collections.abc import Iterable
from datetime import datetime
from decimal import Decimal
from itertools import islice

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

ROWS_SHOWN = 200
LARGEST_EXACT = 2**53  # to a reader that takes every number for a double
Row = dict[str, object]


def printable(text: str) -> str:
    """Control characters are spelt out, so that a note cannot steer the terminal, or begin a line of its own."""
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def show_table(rows: Iterable[Row]) -> None:
    shown = list(islice(rows, ROWS_SHOWN + 1))
    if not shown:
        print("No rows.")
        return
    table = Table(*(Column(Text(name)) for name in shown[0]), box=None, pad_edge=False)
    for row in shown[:ROWS_SHOWN]:
        table.add_row(*(Text(printable(_cell(value))) for value in row.values()))
    Console(width=10_000).print(table)  # a probe ID that is folded or cut short cannot be pasted
    if len(shown) > ROWS_SHOWN:
        print(f"These are the first {ROWS_SHOWN} rows; --json prints them all.")


def show_json_rows(rows: Iterable[Row]) -> None:
    """Probe IDs are strings, as in the API, since many JSON readers would round them."""
    for row in rows:
        print(json.dumps(_exact(row, False), default=_plain))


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


def _cell(value: object) -> str:
    if isinstance(value, datetime):
        return f"{value:%Y-%m-%d %H:%M:%S}"
    if isinstance(value, float):
        return f"{value:.0f}" if 1000 <= abs(value) <= LARGEST_EXACT else f"{value:.4g}"
    return "" if value is None else str(value)


def _plain(value: object) -> object:
    if isinstance(value, Decimal):
        return float(value)
    return value.isoformat() if isinstance(value, datetime) else str(value)
