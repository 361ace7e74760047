"""Messages as bytes. A tuple or an array travels as a map with one key, so a whole message takes one pass."""

from typing import Any, NoReturn

import msgpack
import numpy as np

from hopsight.cluster import experiments
from hopsight.cluster.holders import ByCell, Holding
from hopsight.cluster.messages import DTYPES, MESSAGES, RECORDS
from hopsight.cluster.shared import Referral, Shared, SharedFault

MALFORMED = (ValueError, TypeError, LookupError)  # what `decode` raises

_TUPLES = (tuple, *RECORDS, *MESSAGES, ByCell, Holding, Shared, SharedFault, Referral, *experiments.MESSAGES)
_DTYPES = (*DTYPES, *experiments.DTYPES)
_TUPLE, _ARRAY = "(", "["  # no counter has such a name


def encode(message: tuple) -> bytes:
    return msgpack.packb(message, default=_flatten, strict_types=True)


def _flatten(value: Any) -> object:
    if isinstance(value, np.ndarray):
        return {_ARRAY: [_DTYPES.index(value.dtype), list(value.shape), value.tobytes()]}
    if isinstance(value, np.generic):
        return value.item()
    return {_TUPLE: [_TUPLES.index(type(value)), *value]}


def decode(encoded: bytes | memoryview) -> Any:
    return msgpack.unpackb(encoded, object_hook=_restore, ext_hook=_refuse)


def _restore(mapping: dict[str, Any]) -> object:
    if _TUPLE in mapping:
        kind, *fields = mapping[_TUPLE]
        return _TUPLES[kind](*fields) if kind else tuple(fields)
    if _ARRAY in mapping:
        dtype, shape, items = mapping[_ARRAY]
        return np.frombuffer(bytearray(memoryview(items)), _DTYPES[dtype]).reshape(shape)
    return mapping


def _refuse(code: int, _: bytes) -> NoReturn:
    raise ValueError(f"no message has an extension type, such as {code}")
