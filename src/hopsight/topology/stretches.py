"""Rows that lie side by side are moved together, which is many times faster than one at a time."""

from collections.abc import Iterator

import numpy as np


def stretches(numbers: np.ndarray) -> Iterator[tuple[slice, slice]]:
    """For each run of consecutive numbers: its places in the array, and the numbers. Those under 0 are in no run."""
    starts = np.append(0, np.flatnonzero((np.diff(numbers) != 1) | (numbers[:-1] < 0)) + 1)[: len(numbers)]
    runs = np.array([starts, np.append(starts, len(numbers))[1:], numbers[starts]])
    for start, end, first in runs.T[runs[2] >= 0].tolist():
        yield slice(start, end), slice(first, first + end - start)
