"""Which localizers hold each cell, and so must get its evidence; and how a message names its cell.

Each localizer says which cells it holds, and senders go by that alone. So one that holds a cell hears from every node
that it reaches, even while the nodes differ on who is live. localizer/cells/placement.py decides who holds what.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from hopsight.cluster.dialect import Unknown
from hopsight.cluster.messages import LOCALIZER, Peers, aged

HOLDERS_OF_ONLY_CELL = 3  # chosen: a fabric of one cell is small, so a second standby costs little
SWITCHES_PER_LOCALIZER = 1000  # measured: see docs/sizing.md


class ByCell(NamedTuple):
    """Messages to or from localizers, each with the number of its cell. A message without this is of cell 0."""

    parts: list[tuple[int, tuple]]
    age_s: float = 0.0


class Versioned(NamedTuple):
    """A message with the tag of the topology whose numbers it uses. One without is of the base: see versions.py."""

    tag: int
    message: tuple
    age_s: float = 0.0


class VersionsHeld(NamedTuple):
    """The versions that a node holds, as fingerprints, told between the probers and all nodes: see rollout.py. It
    stands until the next."""

    role: str
    current: int
    wanted: int
    held: list[int]
    is_cut_off: bool = False  # from the ledger, so it can fetch no other


def tagged(message: tuple, tag: int) -> tuple:
    return Versioned(tag, message) if tag else message


def untagged(message: tuple) -> tuple[tuple, int]:
    """The message without its wrapping, and its version's tag."""
    return (aged(message.message, message.age_s), message.tag) if isinstance(message, Versioned) else (message, 0)


class Holding(NamedTuple):
    """A localizer to every node, if there are several cells. It stands until the next, while its sender is live."""

    cells: list[int]
    warm: list[int]  # those for which it has a full window of evidence
    absent: list[str]  # localizers that it knows of, but does not reach


def machine_of(localizer: str) -> str:
    """The name of the analyzer on that localizer's machine. A machine's first localizer has the name of its analyzer.
    The others are NAME/1, NAME/2 and so on."""
    return localizer.partition("/")[0]


def localizers_each(switches: int, cell_size: int | None, machines: int) -> int:
    """How many localizers a fabric needs on each analyzer's machine."""
    return math.ceil(switches / SWITCHES_PER_LOCALIZER / machines) if cell_size and switches > cell_size else 1


def across_machines(localizers: Iterable[str]) -> list[str]:
    """Each machine's first localizer, then each machine's second, and so on."""
    return sorted(localizers, key=lambda name: (int(name.partition("/")[2] or 0), name))


class Holders:
    def __init__(self, peers: Peers, cells: int) -> None:
        self._peers, self.cells = peers, cells
        self.said: dict[str, Holding] = {}  # each localizer's last
        self._live: list[str] | None = None  # the localizers for which `_holders` was worked out
        self._holders: list[list[str]] = []

    def of(self, cell: int) -> list[str]:
        """The live localizers that hold the cell."""
        if (live := self._peers.live(LOCALIZER)) != self._live:
            self._live, self._holders = live, self._among(live)
        return self._holders[cell]

    def _among(self, live: list[str]) -> list[list[str]]:
        if self.cells == 1:
            return [across_machines(live)[:HOLDERS_OF_ONLY_CELL]]
        holders: list[list[str]] = [[] for _ in range(self.cells)]
        for name in live:
            for cell in self.said[name].cells if name in self.said else ():
                holders[cell].append(name)
        return holders

    def send(self, parts: Mapping[int, tuple] | Iterable[tuple[int, tuple]], tag: int = 0) -> None:
        """Sends each cell's message to all who hold that cell, in one envelope for each localizer."""
        envelopes = defaultdict(list)
        for cell, message in parts.items() if isinstance(parts, Mapping) else parts:
            for name in self.of(cell):
                envelopes[name].append((cell, message))
        for name, envelope in envelopes.items():
            self.send_to(LOCALIZER, name, envelope, tag)

    def send_to(self, role: str, name: str, parts: list[tuple[int, tuple]], tag: int = 0) -> None:
        for message in [message for _, message in parts] if self.cells == 1 else [ByCell(parts)]:
            self._peers.send(role, name, tagged(message, tag))

    def open(self, sender: str, message: tuple) -> list[tuple[int, tuple]]:
        """The parts of a message that has come, each with its cell. Every one must pass through here, untagged."""
        if isinstance(message, Holding):
            if message != self.said.get(sender) and all(0 <= cell < self.cells for cell in message.cells):
                self.said[sender], self._live = message, None
            return []
        if isinstance(message, ByCell):
            known = (each for each in message.parts if not isinstance(each[1], Unknown))
            return [(cell, aged(part, message.age_s)) for cell, part in known if 0 <= cell < self.cells]
        return [(0, message)]
