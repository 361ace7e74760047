"""Messages as bytes. A tuple or an array travels as a map with one key, so a whole message takes one pass."""

from functools import partial
from typing import Any, NoReturn

import msgpack
import numpy as np

from hopsight.cluster import detours, holders, messages, shadows, shared, standing_down
from hopsight.cluster.dialect import Dialect, Readers

MALFORMED = (ValueError, TypeError, LookupError)  # what `decode` raises

# Any NamedTuple or dtype in these modules can travel. Give a new field a default, so that an older node is understood.
DIALECT = Dialect([messages, holders, shared, standing_down, shadows, detours])
_TUPLE, _ARRAY = "(", "["  # no counter has such a name
LENT_BYTES = 8192  # chosen: a shorter array is copied in less time than it takes to lend it


def encode(message: tuple, dialect: Dialect = DIALECT) -> bytes:
    return msgpack.packb(message, default=partial(_flatten, dialect), strict_types=True)


def _flatten(dialect: Dialect, value: Any) -> object:
    if isinstance(value, np.ndarray):
        items = value.tobytes() if value.nbytes < LENT_BYTES else value.ravel().view(np.uint8).data
        return {_ARRAY: [dialect.dtype_numbers[value.dtype], list(value.shape), items]}
    if isinstance(value, np.generic):
        return value.item()
    return {_TUPLE: [dialect.tuple_numbers[type(value)], *value]}


def decode(encoded: bytes | memoryview, readers: Readers = DIALECT.readers) -> Any:
    """`readers` are those for its sender's dialect."""
    return msgpack.unpackb(encoded, object_hook=partial(_restore, readers), ext_hook=_refuse)


def _restore(readers: Readers, mapping: dict[str, Any]) -> object:
    if _TUPLE in mapping:
        kind, *fields = mapping[_TUPLE]
        return readers.tuples[kind](*fields)
    if _ARRAY in mapping:
        dtype, shape, items = mapping[_ARRAY]
        array = readers.arrays[dtype](items)
        return array.reshape(shape) if isinstance(array, np.ndarray) else array
    return mapping


def _refuse(code: int, _: bytes) -> NoReturn:
    raise ValueError(f"no message has an extension type, such as {code}")
