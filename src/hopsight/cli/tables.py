"""A query's rows, for a terminal or for a program."""

from collections.abc import Iterable
from datetime import datetime
from itertools import islice

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from hopsight.api.sql_answers import LARGEST_EXACT, as_json

ROWS_SHOWN = 200
Row = dict[str, object]


def printable(text: str) -> str:
    """The text with its control characters spelt out, so that a note cannot steer the terminal or begin a line of its
    own."""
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
    for row in rows:
        print(as_json(row))


def _cell(value: object) -> str:
    if isinstance(value, datetime):
        return f"{value:%Y-%m-%d %H:%M:%S}"
    if isinstance(value, float):
        return f"{value:.0f}" if 1000 <= abs(value) <= LARGEST_EXACT else f"{value:.4g}"
    return "" if value is None else str(value)
