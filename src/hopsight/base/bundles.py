"""Hands many arrays to a compiled loop for the cost of one.

Numba works out the type of each array in a tuple and unpacks it, at every call. For the localizer's tables that takes
longer than most of its loops do. A bundle does it once. journal/localizer-cost.md has the figures.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, fields
from functools import cached_property
from itertools import count
from typing import Any

import numba
import numpy as np
from numba import types
from numba.core import cgutils
from numba.extending import NativeValue, models, register_model, unbox


@dataclass(frozen=True, eq=False)
class Bundle:
    """A subclass is a frozen dataclass of arrays, tuples of arrays and other bundles. Compiled code reads it as a named
    tuple. It only borrows the arrays, so a loop must not return one, or a view of one."""

    def members(self) -> list[Any]:
        return [getattr(self, field.name) for field in fields(self)]

    def __reduce__(self) -> tuple:
        return type(self), tuple(self.members())  # a copy has other addresses

    @cached_property
    def _numba_type_(self) -> "BundleType":
        if not all(isinstance(member, np.ndarray | tuple | Bundle) for member in self.members()):
            raise TypeError(f"{type(self).__name__} is a bundle, so it can hold only arrays")
        return BundleType(type(self), tuple(map(numba.typeof, self.members())))

    @cached_property
    def _layout(self) -> np.ndarray:
        """Each array's address, shape and strides."""
        each = ((array.ctypes.data, *array.shape, *array.strides) for array in _arrays(self.members()))
        return np.array([word for words in each for word in words], np.intp)

    @cached_property
    def _layout_address(self) -> int:
        return self._layout.ctypes.data


def _arrays(members: Iterable[Any]) -> Iterator[np.ndarray]:
    for member in members:
        if isinstance(member, np.ndarray):
            yield member
        else:
            yield from _arrays(member.members() if isinstance(member, Bundle) else member)


class BundleType(types.NamedTuple):
    def __init__(self, bundle: type[Bundle], members: tuple[types.Type, ...]) -> None:
        self.types, self.count, self.instance_class = members, len(members), bundle
        self.fields = tuple(field.name for field in fields(bundle))
        types.Type.__init__(self, f"{bundle.__name__}({', '.join(map(str, members))})")


register_model(BundleType)(models.TupleModel)


@unbox(BundleType)
def _unbox(bundle_type, bundle, unboxer):
    context, builder, python = unboxer.context, unboxer.builder, unboxer.pyapi
    address = python.object_getattr_string(bundle, "_layout_address")
    has_failed = cgutils.is_null(builder, address)
    value = cgutils.alloca_once(builder, context.get_value_type(bundle_type), zfill=True)
    with builder.if_then(builder.not_(has_failed), likely=True):
        layout = builder.bitcast(python.long_as_voidptr(address), cgutils.intp_t.as_pointer())
        python.decref(address)
        words = (builder.load(builder.gep(layout, [cgutils.intp_t(at)])) for at in count())
        builder.store(rebuilt(context, builder, bundle_type, words), value)
    return NativeValue(builder.load(value), is_error=has_failed)


def rebuilt(context: Any, builder: Any, kind: Any, words: Iterator[Any]) -> Any:
    """Emits the code that makes a value of that type from the next words of a layout."""
    if not isinstance(kind, types.Array):
        return context.make_tuple(builder, kind, [rebuilt(context, builder, member, words) for member in kind])
    array, item = context.make_array(kind)(context, builder), context.get_data_type(kind.dtype)
    data = builder.inttoptr(next(words), array.data.type)
    shape, strides = ([next(words) for _ in range(kind.ndim)] for _ in range(2))
    context.populate_array(
        array, data=data, shape=shape, strides=strides, itemsize=context.get_abi_sizeof(item), meminfo=None
    )
    return array._getvalue()
