"""What NumPy does slowly for the few items that one switch has."""

from typing import Any

import numpy as np

FEW_PAIRS = 20_000  # measured: `np.isin` takes as long to begin as so many comparisons do


def are_among(items: Any, others: Any) -> np.ndarray:
    """`np.isin`, several times faster for short lists of integers."""
    items, others = np.asarray(items), np.asarray(others).ravel()
    if items.size * others.size > FEW_PAIRS:
        return np.isin(items, others)
    return np.asarray(np.equal.outer(others, items).any(axis=0))
