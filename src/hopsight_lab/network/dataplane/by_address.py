"""A bundle that compiled steps hand to each other as one address.

Numba passes a tuple member by member, seven words for each array. The data plane has 80 arrays and hundreds of calls,
and most of its time to compile went on those words. journal/lab-speed.md has the figures.
"""

from dataclasses import dataclass
from functools import cached_property
from itertools import count
from typing import Any

from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import NativeValue, infer_getattr, lower_getattr_generic, models, register_model, unbox

from hopsight.base.bundles import Bundle, BundleType, rebuilt


@dataclass(frozen=True, eq=False)
class ByAddress(Bundle):
    @cached_property
    def _numba_type_(self) -> Any:
        return AddressType(super()._numba_type_)


class AddressType(types.Type):
    def __init__(self, bundle: BundleType) -> None:
        self.bundle = bundle
        super().__init__(f"&{bundle}")

    @property
    def mangling_args(self) -> tuple[str, tuple]:
        return self.bundle.instance_class.__name__, ()


@register_model(AddressType)
class _Model(models.PrimitiveModel):
    def __init__(self, manager: Any, address_type: AddressType) -> None:
        super().__init__(manager, address_type, cgutils.intp_t.as_pointer())


@infer_getattr
class _Members(AttributeTemplate):
    key = AddressType

    def generic_resolve(self, address_type: AddressType, name: str) -> types.Type | None:
        return dict(zip(address_type.bundle.fields, address_type.bundle, strict=True)).get(name)


def _words_of(kind: Any) -> int:
    """How many words of the layout a member takes."""
    return 1 + 2 * kind.ndim if isinstance(kind, types.Array) else sum(map(_words_of, kind))


@lower_getattr_generic(AddressType)
def _member(context, builder, address_type, layout, name):
    def load(at):
        word = builder.load(builder.gep(layout, [cgutils.intp_t(at)]))
        word.set_metadata("invariant.load", builder.module.add_metadata([]))  # so that it can be kept in a register
        return word

    members, number = address_type.bundle.types, address_type.bundle.fields.index(name)
    return rebuilt(context, builder, members[number], map(load, count(_words_of(members[:number]))))


@unbox(AddressType)
def _unbox(address_type, bundle, unboxer):
    builder, python = unboxer.builder, unboxer.pyapi
    address = python.object_getattr_string(bundle, "_layout_address")
    has_failed = cgutils.is_null(builder, address)
    layout = cgutils.alloca_once(builder, cgutils.intp_t.as_pointer(), zfill=True)
    with builder.if_then(builder.not_(has_failed), likely=True):
        builder.store(builder.bitcast(python.long_as_voidptr(address), cgutils.intp_t.as_pointer()), layout)
        python.decref(address)
    return NativeValue(builder.load(layout), is_error=has_failed)
