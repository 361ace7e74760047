"""A cache that an object keeps of one of its own methods."""

import weakref
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any, TypeVar, cast

Method = TypeVar("Method", bound=Callable[..., Any])


def cached_method(method: Method, size: int) -> Method:
    """Caches a method with no cycle, so that its object is freed as soon as it is dropped. A node may never run a full
    collection, and each version of the topology would then stay in its memory."""
    bound: Any = method
    return cast(Method, lru_cache(size)(partial(bound.__func__, weakref.proxy(bound.__self__))))
