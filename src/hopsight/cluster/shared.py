"""What one cell tells the others. All numbers are the fleet's. It stands until the next, or until it grows old."""

from typing import NamedTuple


class SharedFault(NamedTuple):
    switch: int
    peers: list[int]  # at the far ends of its port or line chip; empty for a wider fault
    fields: list[float]  # of `known.FAULT`, with its `place` counted from the switch's first


class Referral(NamedTuple):
    """A link that loses probes, and that the switch at its far end is to name."""

    switch: int
    peer: int
    way: int
    sort: int  # as from `messages.cell_of`


class Shared(NamedTuple):
    cell: int
    faults: list[SharedFault]  # proved, and losing probes now
    blocked: list[tuple[int, int]]  # the lower and upper ends of links on which loopbacks die
    spared: list[int]  # switches that the baseline's loopbacks go round
    unsound: list[int]  # other cells' switches that may share a loss, and so are not healthy
    referrals: list[Referral]
    tried: tuple[int, ...] = ()  # suspects whose mirrors are policed, so that other cells' probes must leave room there
