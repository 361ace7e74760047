"""One cell's link to the other nodes and cells. All that it sends names the cell."""

from collections.abc import Callable, Iterable

from hopsight.cluster.holders import Holders
from hopsight.cluster.messages import Peers


class CellPeers:
    def __init__(
        self,
        peers: Peers,
        holders: Holders,
        cell: int,
        ranked: Callable[[int], list[str]],
        said: Callable[[tuple], tuple[tuple, int] | None] = lambda message: (message, 0),
    ) -> None:
        """`ranked` gives a cell's holders, the preferred owner first. `said` is as in seat.py."""
        self.name, self.cell, self._peers, self._holders, self._ranked = peers.name, cell, peers, holders, ranked
        self._said = said
        self.cells = holders.cells  # how many there are

    @classmethod
    def of(cls, peers: Peers) -> "CellPeers":
        """Wraps a node's own peers for a fabric of one cell."""
        return peers if isinstance(peers, CellPeers) else cls(peers, holders := Holders(peers, 1), 0, holders.of)

    def live(self, role: str) -> list[str]:
        return self._peers.live(role)

    def holders(self) -> list[str]:
        """The live localizers that hold this cell. Of equally fit ones, the first is its owner."""
        return self._ranked(self.cell)

    def send(self, role: str, name: str, message: tuple) -> None:
        if said := self._said(message):
            self._holders.send_to(role, name, [(self.cell, said[0])], tag=said[1])

    def share(self, message: tuple, cells: Iterable[int] | None = None) -> None:
        """Sends the message to each holder of those cells; by default, of every other cell."""
        cells = range(self._holders.cells) if cells is None else cells
        if said := self._said(message):
            self._holders.send([(cell, said[0]) for cell in cells if cell != self.cell], tag=said[1])
