"""Truncated, random and replayed packets for the analyzers and probers."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np

from hopsight.wire.trains import Packets, pack

REMEMBERED, PERIOD_S = 1024, 0.01


class GarbageMaker:
    def __init__(self, seed: int, receivers: list[str]) -> None:
        self._chance, self._receivers = random.Random(seed), receivers
        self._seen: dict[str, list[bytes]] = {receiver: [] for receiver in receivers}
        self._made_until: float | None = None

    def overhear(self, receiver: str, trains: np.ndarray, peek: Callable[[int, int], bytes]) -> None:
        """Keeps one of the real packets, to spoil or replay at any later time."""
        train, seen = self._chance.randrange(len(trains)), self._seen[receiver]
        packet = peek(train, self._chance.randrange(trains["count"].item(train)))
        if len(seen) < REMEMBERED:
            seen.append(packet)
        else:
            seen[self._chance.randrange(REMEMBERED)] = packet

    def due(self, per_second: float, now: float) -> Iterator[tuple[str, Packets]]:
        if not per_second or self._made_until is None:
            self._made_until = now if per_second else None
            return
        if now - self._made_until < PERIOD_S:
            return
        count = int((now - self._made_until) * per_second)
        self._made_until += count / per_second
        made = defaultdict(list)
        for receiver in self._chance.choices(self._receivers, k=count):
            made[receiver].append(self._make(self._seen[receiver]))
        for receiver, packets in made.items():
            yield receiver, pack(packets, now)

    def _make(self, seen: list[bytes]) -> bytes:
        kind = self._chance.choice(("truncated", "random", "replayed")) if seen else "random"
        if kind == "random":
            return self._chance.randbytes(self._chance.randint(1, self._chance.choice((128, 1500))))
        packet = self._chance.choice(seen)
        return packet if kind == "replayed" else packet[: self._chance.randrange(1, len(packet))]
