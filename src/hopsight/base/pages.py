"""Large arrays of which little is ever used."""

import math
import mmap

import numpy as np


def untouched_zeros(shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
    """An array of zeros that takes no memory until it is used. The kernel clears each page as it is first used. In a
    node, `np.zeros` takes freed memory, and clears it all."""
    count = math.prod(shape)
    return np.frombuffer(mmap.mmap(-1, count * dtype.itemsize, mmap.MAP_PRIVATE), dtype).reshape(shape)
