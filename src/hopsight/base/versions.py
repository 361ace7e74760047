"""What lets two builds read each other's messages and records.

A record is a map of named fields, one of which is its `version`. A reader skips the names that it does not know, so a
new field needs no new version. That rises only if an older reader would misread the record, which it then refuses.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

VERSION = 1  # of stored records. Those from before there were versions are lists, or JSON without one


class NewerRecord(ValueError):
    def __init__(self, version: object) -> None:
        super().__init__(
            f"a newer hopsight wrote a record of version {version}, and this node reads {VERSION}: upgrade it"
        )


def fields_of(record: dict[str, Any] | Sequence[Any], in_order: Sequence[str]) -> dict[str, Any]:
    """`in_order` names the items of such a record from before there were versions. Raises NewerRecord."""
    if not isinstance(record, dict):
        return dict(zip(in_order, record, strict=False))
    if record["version"] > VERSION:
        raise NewerRecord(record["version"])
    return record


def columns_of(dtype: np.dtype) -> tuple:
    """The layout of a table's rows, in plain values."""
    fields: Any = dtype.fields
    columns = tuple((name, own.base.str, own.shape, offset) for name, (own, offset) in fields.items())
    return dtype.itemsize, columns


def described(layout: Sequence[Any]) -> np.dtype:
    """The inverse of `columns_of`."""
    size, columns = layout
    names, formats = [name for name, *_ in columns], [(base, tuple(shape)) for _, base, shape, _ in columns]
    dtype = np.dtype({"names": names, "formats": formats, "offsets": [at for *_, at in columns], "itemsize": size})
    if dtype.hasobject:
        raise ValueError("a column holds numbers only")
    return dtype


def read_columns(items: bytes, theirs: np.dtype, own: np.dtype) -> np.ndarray:
    """Rows that were written in another layout, by the names of their columns. What they lack is zero."""
    given = np.frombuffer(items, theirs)
    rows = np.zeros(len(given), own)
    for name in set(own.names or ()).intersection(theirs.names or ()):
        both = tuple(slice(min(sizes)) for sizes in zip(rows[name].shape, given[name].shape, strict=True))
        rows[name][both] = given[name][both]
    return rows


def read_rows(items: bytes, row_bytes: int, own: np.dtype) -> np.ndarray:
    """Stored rows, whose columns are only ever added at the end. What they lack is zero."""
    if row_bytes == own.itemsize:
        return np.frombuffer(bytearray(items), own)
    given, both = np.frombuffer(items, np.uint8).reshape(-1, row_bytes), min(row_bytes, own.itemsize)
    rows = np.zeros(len(given), own)
    rows.view(np.uint8).reshape(-1, own.itemsize)[:, :both] = given[:, :both]
    return rows
