"""A build's *dialect*: its kinds of message and of array, and the names of their fields.

Messages travel by position, which is cheap. Nodes of two builds tell each other their dialects once, and each then
reads the other's messages by name: it skips the kinds and fields that it lacks, and gives those that the sender lacks
their defaults, or in an array zero. So to change what a field means, rename it. See journal/versions.md.
"""

import zlib
from collections.abc import Callable, Iterable, Sequence
from types import ModuleType
from typing import Any, NamedTuple

import msgpack
import numpy as np

from hopsight.base.versions import columns_of, described, read_columns

PLAIN = ["?", "u1", "u2", "u4", "u8", "i1", "i2", "i4", "i8", "f2", "f4", "f8"]

TupleReader = Callable[..., tuple]
ArrayReader = Callable[[bytes], Any]


class Unknown(NamedTuple):
    """Stands for a message, or an array, of a kind that only its sender has."""


class Readers(NamedTuple):
    """A reader for each of a sender's kinds, in the order in which it numbers them."""

    tuples: Sequence[TupleReader]
    arrays: Sequence[ArrayReader]


class Dialect:
    def __init__(self, modules: Iterable[ModuleType]) -> None:
        """The dialect's kinds are every NamedTuple and dtype that those modules define or import."""
        named = sorted((item for module in modules for item in vars(module).items()), key=lambda item: item[0])
        self._tuples = {kind.__name__: kind for _, kind in named if isinstance(kind, type) and hasattr(kind, "_fields")}
        self._dtypes = {name: np.dtype(name) for name in PLAIN}
        self._dtypes |= {name: dtype for name, dtype in named if isinstance(dtype, np.dtype)}
        self.tuple_numbers = {kind: number for number, kind in enumerate([tuple, *self._tuples.values()])}
        self.dtype_numbers = {dtype: number for number, dtype in enumerate(self._dtypes.values())}
        tuples = [(name, kind._fields) for name, kind in self._tuples.items()]  # type: ignore[attr-defined]
        dtypes = [(name, columns_of(dtype) if dtype.names else None) for name, dtype in self._dtypes.items()]
        self.description = msgpack.packb({"tuples": tuples, "dtypes": dtypes})
        self.id = zlib.crc32(self.description)
        self.readers = self.readers_of(self.description)

    def readers_of(self, description: bytes | memoryview) -> Readers:
        theirs = msgpack.unpackb(description, use_list=False)
        tuples = [self._tuple_reader(name, fields) for name, fields in theirs["tuples"]]
        return Readers([lambda *items: items, *tuples], [self._array_reader(*each) for each in theirs["dtypes"]])

    def _tuple_reader(self, name: str, fields: tuple[str, ...]) -> TupleReader:
        kind: Any = self._tuples.get(name)
        if kind is None:
            return lambda *_: Unknown()
        if kind._fields == fields:
            return kind
        shared = [(field, at) for at, field in enumerate(fields) if field in kind._fields]
        return lambda *values: kind(**{field: values[at] for field, at in shared})

    def _array_reader(self, name: str, columns: Any) -> ArrayReader:
        if (own := self._dtypes.get(name)) is None:
            return lambda _: Unknown()
        if columns is None or (theirs := described(columns)) == own:
            return lambda items: np.frombuffer(bytearray(memoryview(items)), own)
        return lambda items: read_columns(items, theirs, own)


class Interpreter:
    """One node's knowledge of its peers' dialects. Each header has the three numbers of `about`."""

    def __init__(self, own: Dialect) -> None:
        self.own, self._readers = own, {own.id: own.readers}
        self._peers: dict[str, tuple[int, int]] = {}  # each one's dialect, and the one of ours that it has learnt

    def about(self, peer: str) -> tuple[list[int], bytes]:
        """This node's dialect, the peer's if it can read that, and the length of the description that goes along."""
        theirs, learnt = self._peers.get(peer, (self.own.id, self.own.id))
        description = b"" if self.own.id in (theirs, learnt) else self.own.description
        return [self.own.id, theirs * (theirs in self._readers), len(description)], description

    def differs(self, peer: str) -> bool:
        """Whether a peer's last header was in another dialect."""
        return self._peers.get(peer, (self.own.id,))[0] != self.own.id

    def hear(self, peer: str, dialect: int, learnt: int, description: memoryview) -> Readers | None:
        """The readers for a peer's messages; None until it has described its dialect, which it does on hearing ours."""
        self._peers[peer] = dialect, learnt
        if description and dialect not in self._readers:
            self._readers[dialect] = self.own.readers_of(description)
        return self._readers.get(dialect)
