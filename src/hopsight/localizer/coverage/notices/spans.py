"""Runs of consecutive numbers, such as the ports of many switches, taken together with no loop in Python."""

import numpy as np


def spans(starts: np.ndarray, stops: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """All the numbers of all the runs, and where each run begins among them, as `reduceat` wants. None may be empty."""
    sizes = stops - starts
    firsts = np.cumsum(sizes) - sizes
    return np.arange(sizes.sum()) + np.repeat(starts - firsts, sizes), firsts
