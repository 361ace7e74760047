"""How hot loops are compiled: without the GIL, cached on disk, and never stale."""

import functools
import hashlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
import numpy as np
from numba.core.caching import UserProvidedCacheLocator
from numba.core.registry import CPUDispatcher

from hopsight.base.linking import put_off_machine_code

PACKAGE = Path(__file__).parents[1]
IMPORT = re.compile(rb"^from (hopsight[\w.]*) import", re.MULTILINE)
OPTIONS = {"error_model": "numpy", "no_cfunc_wrapper": True}


class MovableLocator(UserProvidedCacheLocator):
    """Names no absolute path, so that a cache serves wherever the package is installed."""

    @classmethod
    def get_suitable_cache_subpath(cls, file: str) -> str:
        return Path(file).parent.name


put_off_machine_code()


@functools.cache
def _sources(file: Path) -> frozenset[Path]:
    """The file and, if it has compiled code, all that it imports: those whose loops and constants it may inline."""
    source = file.read_bytes()
    modules = IMPORT.findall(source) if b"from hopsight.base.jit import" in source and file.stem != "jit" else []
    files = (PACKAGE.parent / f"{module.decode().replace('.', '/')}.py" for module in modules)
    return frozenset({file}.union(*(_sources(imported) for imported in files if imported.exists())))


@functools.cache
def _cache_folder(file: Path) -> str:
    """The folder for a file's compiled loops. Numba checks only a function's own file, so a change to any code that it
    may inline moves its cache."""
    stamp = hashlib.sha256(b"".join(path.read_bytes() for path in sorted(_sources(file))))
    stamp.update(str(numba.config.BOUNDSCHECK).encode())
    home = PACKAGE / "__pycache__" if os.access(PACKAGE, os.W_OK) else Path.home() / ".cache" / "hopsight"
    return str(Path(os.environ.get("NUMBA_CACHE_DIR", home)) / f"kernels-{stamp.hexdigest()[:12]}")


def _cached(function: Callable[..., Any], **options: bool) -> Any:
    numba.config.CACHE_LOCATOR_CLASSES = numba.config.CACHE_LOCATOR_CLASSES or f"{__name__}.MovableLocator"
    numba.config.CACHE_DIR = _cache_folder(Path(function.__code__.co_filename))
    return numba.njit(cache=True, nogil=True, **OPTIONS, **options)(function)


def kernel(function: Callable[..., Any]) -> Any:
    """A loop that Python calls. It may allocate."""
    return _cached(function)


def hot(function: Callable[..., Any]) -> Any:
    """A loop that allocates nothing. Without reference counts, passing an array costs nothing."""
    return _cached(function, _nrt=False)


def inner(function: Callable[..., Any]) -> Any:
    """A step of a loop, which Python never calls. With many arrays, a way in from Python takes longest to compile."""
    compiled = numba.njit(_nrt=False, forceinline=True, no_cpython_wrapper=True, **OPTIONS)(function)
    # To Numba each constant has a type of its own, so it would compile the step again for each that it is called with.
    for_types = compiled.get_call_template
    compiled.get_call_template = lambda given, named: for_types(tuple(map(numba.types.unliteral, given)), named)
    return compiled


class _Step(CPUDispatcher):
    """Compiled code calls an `inner` twin of it, so its way in from Python is compiled only if Python calls it."""

    @functools.cached_property
    def _twin(self) -> Any:
        return inner(self.py_func)

    @property
    def _numba_type_(self) -> Any:
        return self._twin._numba_type_


def step(function: Callable[..., Any]) -> Any:
    """A step of a loop, which Python may call too."""
    return _Step(function, targetoptions={"nopython": True, "nogil": True, "_nrt": False, **OPTIONS})


# Numba makes a float of a sum of unsigned and signed 64-bit numbers, so unsigned fields are read through this.
signed: Callable[[Any], int] = np.int64  # type: ignore[assignment]
