"""Every burst's passage through every switch: the probes that could have been harmed, against which clues count."""

import numpy as np

from hopsight.jit import hot, kernel, step

ROWS = 1 << 19  # only the part in use takes memory
# A row's columns. PROBES and FLOWS are pairs: before and after the switch's ingress copy.
SWITCH, PROBES, FLOWS, OUTWARD, LARGE, TRAITS = 0, 1, 3, 5, 6, 7
COLUMNS = TRAITS + 8
ENDS = TRAITS + 6  # also a pair: the last two traits are where the probes came from, and where they went
SIDE, TRAIT, VALUE, LARGE_ONLY = range(1, 5)  # a theory's columns after its SWITCH, as in blame.Theory
BUCKETS = 64


class Crossings:
    """A ring, in which each row points to the same switch's row before it."""

    def __init__(self, switches: int) -> None:
        self._rows, self._at = np.zeros((ROWS, COLUMNS), np.int32), np.zeros(ROWS)
        self._sent_at = np.zeros(ROWS)  # `_at` is when they were filed, which only ever rises
        self._earlier, self._newest, self.written = np.zeros(ROWS, np.int64), np.full(switches, -1), 0
        self.probes = np.zeros(switches)  # through each switch; its reader lets these fade

    def add(self, rows: list[tuple[int, ...]], now: float, sent_at: float) -> None:
        new = np.array(rows, np.int32).reshape(-1, COLUMNS)
        _append(new, now, sent_at, self.written, *self._ring, self.probes)
        self.written += len(rows)

    @property
    def _ring(self) -> tuple[np.ndarray, ...]:
        return self._rows, self._at, self._sent_at, self._earlier, self._newest

    def strike_out(self, switch: int, neighbours: list[int]) -> None:
        """Forgets the probes that they have had from the switch, or were about to hand to it."""
        oldest = max(0, self.written - ROWS)
        _strike_out(switch, np.array(neighbours, np.int64), oldest, self._rows, self._earlier, self._newest)

    @property
    def complete_since(self) -> float:
        """With half of the ring to spare, for what is added before anyone asks again."""
        return self._at[(self.written - ROWS // 2) % ROWS] if self.written > ROWS // 2 else -np.inf

    def exposure(self, theories: np.ndarray, times: np.ndarray, column: int, outward_only: bool) -> np.ndarray:
        """For each theory, a column's sum over the crossings that match it, sent since each of the rising `times`."""
        sums = np.zeros((len(theories), len(times)))
        oldest = max(0, self.written - ROWS)
        _add_up(theories, times, column, outward_only, oldest, *self._ring, sums)
        return sums


@hot
def _append(new, now, sent, written, rows, at, sent_at, earlier, newest, probes):
    for row in new:
        slot, switch = written % ROWS, row[SWITCH]
        for column in range(COLUMNS):
            rows[slot, column] = row[column]
        at[slot], sent_at[slot], earlier[slot], newest[switch] = now, sent, newest[switch], written
        probes[switch] += row[PROBES + 1]
        written += 1


@kernel
def _strike_out(switch, neighbours, oldest, rows, earlier, newest):
    for following in newest[neighbours]:
        while following >= oldest:
            slot, following = following % ROWS, earlier[following % ROWS]
            for side in range(2):
                if rows[slot, ENDS + side] == switch:
                    rows[slot, PROBES + side] = 0


@kernel
def _add_up(theories, times, column, outward_only, oldest, rows, at, sent_at, earlier, newest, sums):
    """A border has a hundred theories and much of the ring, so a run of one switch's theories shares one walk."""
    heads, behind = np.empty((COLUMNS - TRAITS, BUCKETS), np.int64), np.empty(len(theories), np.int64)
    counts, totals, stop = np.zeros((len(times), len(theories)), np.int64), np.zeros(len(theories), np.int64), 0
    while stop < len(theories):
        start, switch = stop, theories[stop, SWITCH]
        heads[:] = -1
        while stop < len(theories) and theories[stop, SWITCH] == switch:
            trait, bucket = theories[stop, TRAIT], theories[stop, VALUE] % BUCKETS
            behind[stop], heads[trait, bucket] = heads[trait, bucket], stop
            stop += 1
        following = newest[switch]
        for moment in range(len(times) - 1, -1, -1):
            while following >= oldest and at[following % ROWS] >= times[moment]:
                slot, following = following % ROWS, earlier[following % ROWS]
                after = moment  # the last of the times that is not later than the crossing
                while after >= 0 and times[after] > sent_at[slot]:
                    after -= 1
                if after >= 0 and rows[slot, OUTWARD] >= outward_only:
                    _count(rows, slot, column, theories, heads, behind, counts[after])
            for number in range(start, stop):
                totals[number] += counts[moment, number]
                sums[number, moment] = totals[number]


@step
def _count(rows, slot, column, theories, heads, behind, totals):
    """`heads` and `behind` chain the theories whose trait and value fall in one bucket."""
    for trait in range(COLUMNS - TRAITS):
        value = rows[slot, TRAITS + trait]
        number = heads[trait, value % BUCKETS]
        while number >= 0:
            if theories[number, VALUE] == value and rows[slot, LARGE] >= theories[number, LARGE_ONLY]:
                totals[number] += rows[slot, column + theories[number, SIDE]]
            number = behind[number]
