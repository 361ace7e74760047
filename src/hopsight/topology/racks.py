"""From a value for each NIC to one for each rack, of which any may be empty."""

import numpy as np
import numpy.typing as npt


def by_rack(
    reduce: np.ufunc, of_nics: np.ndarray, starts: np.ndarray, if_empty: npt.ArrayLike = 0, dtype: type | None = None
) -> np.ndarray:
    """Reduces the NICs' values to one for each rack. `starts` is a stretch of `Fabric.rack_start`, and `of_nics` is for
    just those racks' NICs."""
    has_nics = starts[1:] > starts[:-1]
    found = np.full(len(has_nics), if_empty, dtype or of_nics.dtype)
    found[has_nics] = reduce.reduceat(of_nics, starts[:-1][has_nics] - starts[0], dtype=dtype)
    return found
