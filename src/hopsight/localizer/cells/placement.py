"""Which localizer holds which cell. Each localizer works it out for itself, and tells the others what it holds.

A cell's home is two of the localizers that have been seen, running or not, so losing one moves only its own cells.
journal/cell-ownership.md has the other designs.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence

from hopsight.cluster.holders import Holders, Holding, across_machines, machine_of
from hopsight.cluster.liveness import HEARTBEAT_S, LIVE_S
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, Peers

HOLDERS_OF_A_CELL = 2  # given: an owner and a warm standby
ANNOUNCE_S = 0.5  # chosen: how soon a lost announcement is made good
MEETING_S = 3 * HEARTBEAT_S  # derived: after a start or a pause, the time to learn who is live
PAUSED_S = LIVE_S - HEARTBEAT_S  # derived: after a longer gap between ticks, live peers may seem dead

Placement = list[list[str]]  # for each cell its holders, the preferred owner first


def homes(cells: int, localizers: Collection[str]) -> Placement:
    """Each cell's holders while every localizer is live. Owners are dealt out in turn, so cells of one kind, which have
    consecutive numbers, go to different ones."""
    order = across_machines(localizers)
    return filled([[order[cell % len(order)]] for cell in range(cells)], localizers)


def filled(placement: Placement, live: Collection[str]) -> Placement:
    """Holders that are live keep their cells. Each vacancy goes to the least loaded localizer of another machine.
    Owning a cell costs twice as much as standing by, so of two with as many cells it goes to one that owns none."""
    order, live = across_machines(live), set(live)
    placement = [[name for name in holders if name in live] for holders in placement]
    load = Counter(name for holders in placement for name in holders)
    pairs, vacancies = Counter(map(tuple, placement)), []
    for rank in range(min(HOLDERS_OF_A_CELL, len(order))):
        owners = {holders[0] for holders in placement if holders}
        for holders in placement:
            if len(holders) == rank:
                fit = _fit_to_join(holders, order)
                name = min(fit, key=lambda name: (load[name], name in owners, pairs[*holders, name]))
                holders.append(name)
                load[name] += 1
                pairs[tuple(holders)] += 1
                vacancies.append((holders, rank))
    for holders, rank in vacancies:  # the last vacancies may have been barred to the least loaded
        name = min(_fit_to_join(holders[:rank] + holders[rank + 1 :], order), key=load.__getitem__)
        if load[name] < load[holders[rank]] - 1:
            load.update({name: 1, holders[rank]: -1})
            holders[rank] = name
    return placement


def _fit_to_join(holders: Sequence[str], localizers: Sequence[str]) -> list[str]:
    others, machines = [name for name in localizers if name not in holders], set(map(machine_of, holders))
    return [name for name in others if machine_of(name) not in machines] or others


class Share:
    """The cells that one localizer should hold."""

    def __init__(self, peers: Peers, holders: Holders, cells: int) -> None:
        self._peers, self._holders, self._cells = peers, holders, cells
        self._known: set[str] = set()
        self._live: list[str] = []
        self._homes: Placement = [[]] * cells
        self._placement: Placement = [[]] * cells
        self._placed_here: list[int] = []  # those that it is to own come first
        self._announced: object = None
        self._now = self._running_since = self._announced_at = -math.inf

    def holders(self, cell: int) -> list[str]:
        """The live localizers that hold the cell. Of equally fit ones, the first is its owner."""
        holders, home = self._holders.of(cell), self._homes[cell]
        return [name for name in home if name in holders] + [name for name in holders if name not in home]

    def wanted(self, held: Collection[int], prized: Collection[int], now: float) -> list[int]:
        """The cells to hold now, the most urgent first. Call it at every tick. Those that are warm here, or are owned
        here, are `prized`."""
        if self._cells == 1:
            return [0] if self._peers.name in self._holders.of(0) else []
        if now - self._now > PAUSED_S:
            self._running_since = now
        self._now = now
        self._place()
        placed = [cell for cell in self._placed_here if cell in held or self._may_take(cell, now)]
        return placed + [cell for cell in held if cell not in placed and not self._is_relieved(cell, cell in prized)]

    def _place(self) -> None:
        live, said = self._peers.live(LOCALIZER), self._holders.said
        known = self._known.union(live, *(holding.absent for holding in said.values()))
        if known != self._known:
            self._known, self._homes, self._live = known, homes(self._cells, known), []
        if live != self._live:
            self._live, self._placement, own = live, filled(self._homes, live), self._peers.name
            ranks = {cell: holders.index(own) for cell, holders in enumerate(self._placement) if own in holders}
            self._placed_here = sorted(ranks, key=ranks.__getitem__)

    def _may_take(self, cell: int, now: float) -> bool:
        """Whether to take a cell now. To a localizer that has just woken, or is cut off, all the others seem dead."""
        is_in_touch = bool(self._peers.live(PROBER))
        return now - self._running_since > MEETING_S and (is_in_touch or self._peers.name in self._homes[cell])

    def _is_relieved(self, cell: int, is_prized: bool) -> bool:
        """Whether the cell's next holders have it, so that this one may let go. A prized cell is given up only once all
        who are to have it are warm."""
        said = [self._holders.said.get(name) for name in self._placement[cell]]
        return all(holding and cell in (holding.warm if is_prized else holding.cells) for holding in said)

    def announce(self, held: Collection[int], warm: Collection[int], now: float) -> None:
        """Tells every node what this one holds: at once if that has changed or a node has come, and now and then."""
        if self._cells == 1:
            return
        holding = Holding(sorted(held), sorted(warm), sorted(self._known.difference(self._live)))
        listeners = {role: self._peers.live(role) for role in (PROBER, ANALYZER, LOCALIZER)}
        if (holding, listeners) != self._announced or now >= self._announced_at + ANNOUNCE_S:
            self._announced, self._announced_at = (holding, listeners), now
            self._holders.open(self._peers.name, holding)
            for role, names in listeners.items():
                for name in names:
                    if (role, name) != (LOCALIZER, self._peers.name):
                        self._peers.send(role, name, holding)
