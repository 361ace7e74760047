"""How hot loops are compiled: without the GIL, cached on disk, and never stale."""

import hashlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
import numpy as np

PACKAGE = Path(__file__).parent


def _cache_folder() -> str:
    """Numba checks only a function's own file, so a change to code that others inline moves the whole cache."""
    inlined = (
        "wire/*.py",
        "topology/*.py",
        "memory.py",
        "plan.py",
        "prober/rows.py",
        "ring.py",
        "shards.py",
        "analyzer/join.py",
        "lab/network/dataplane/*.py",
        "jit.py",
    )
    shared = sorted(path for pattern in inlined for path in PACKAGE.glob(pattern))
    stamp = hashlib.sha256(b"".join(path.read_bytes() for path in shared))
    stamp.update(str(numba.config.BOUNDSCHECK).encode())
    home = PACKAGE / "__pycache__" if os.access(PACKAGE, os.W_OK) else Path.home() / ".cache" / "hopsight"
    return str(Path(os.environ.get("NUMBA_CACHE_DIR", home)) / f"kernels-{stamp.hexdigest()[:12]}")


numba.config.CACHE_DIR = _cache_folder()

# A loop that Python calls. It may allocate.
kernel = numba.njit(cache=True, nogil=True, error_model="numpy")

# A loop, or a step of one, that allocates nothing. Without reference counts, passing an array costs nothing.
hot = numba.njit(cache=True, nogil=True, error_model="numpy", _nrt=False)
step = numba.njit(nogil=True, error_model="numpy", _nrt=False, forceinline=True)


def inner(function: Callable[..., Any]) -> Any:
    """A step that Python never calls. With many arrays for arguments, a way in from Python takes longest to compile."""
    options = {"_nrt": False, "forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    compiled = numba.njit(error_model="numpy", **options)(function)
    # To Numba each constant has a type of its own, so it would compile the step again for each that it is called with.
    for_types = compiled.get_call_template
    compiled.get_call_template = lambda given, named: for_types(tuple(map(numba.types.unliteral, given)), named)
    return compiled


# Numba makes a float of a sum of unsigned and signed 64-bit numbers, so unsigned fields are read through this.
signed: Callable[[Any], int] = np.int64  # type: ignore[assignment]
