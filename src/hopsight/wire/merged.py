"""Packets that arrive by more than one way."""

from typing import Protocol

from hopsight.wire.trains import Packets


class Source(Protocol):
    def receive(self) -> Packets | None: ...
    def overflows(self) -> int: ...


class Merged:
    """Gives first the lot that was complete first, since an analyzer judges by that how far it has got."""

    def __init__(self, *sources: Source) -> None:
        self._sources, self._lots = sources, dict[Source, Packets]()

    def receive(self) -> Packets | None:
        for source in self._sources:
            if source not in self._lots and (lot := source.receive()):
                self._lots[source] = lot
        first = min(self._lots, key=lambda source: self._lots[source].trains["arrived_at"][-1:].tolist(), default=None)
        return self._lots.pop(first) if first else None

    def overflows(self) -> int:
        return sum(source.overflows() for source in self._sources)
