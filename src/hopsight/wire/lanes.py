"""Sixteen 32-bit words as one value, for compiled loops that treat sixteen packets alike.

The usual operators work lane by lane, also with a plain number on one side. They wrap, and `>>` shifts zeros in. LLVM
fits the vectors to any processor. NUMBA_BOUNDSCHECK=1 checks every access.
"""

import operator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typeconv import Conversion
from numba.extending import intrinsic, lower_builtin, lower_cast, models, register_model, type_callable

LANES, WORD_BYTES, QUAD = 16, 4, 4
INT32, INT64 = ir.IntType(32), ir.IntType(64)
VECTOR = ir.VectorType(INT32, LANES)
INSTRUCTIONS = {"add": "add", "sub": "sub", "mul": "mul", "and": "and_", "or": "or_", "xor": "xor"}
INSTRUCTIONS |= {"lshift": "shl", "rshift": "lshr"}


class LanesType(types.Type):
    def can_convert_from(self, _: Any, other: types.Type) -> Any:
        return Conversion.safe if isinstance(other, types.Integer) else None


lanes = LanesType("lanes")
register_model(LanesType)(lambda manager, kind: models.PrimitiveModel(manager, kind, VECTOR))


@lower_cast(types.Integer, LanesType)
def _in_every_lane(context, builder, given, _, value):
    first = builder.insert_element(VECTOR(None), context.cast(builder, value, given, types.uint32), INT32(0))
    return builder.shuffle_vector(first, first, VECTOR(None))


def _define(name: str, instruction: str) -> None:
    def build(context, builder, signature, args):
        sides = (context.cast(builder, *side, lanes) for side in zip(args, signature.args, strict=True))
        return getattr(builder, instruction)(*sides)

    for function in (getattr(operator, f"__{name}__"), getattr(operator, f"__i{name}__")):
        type_callable(function)(lambda _: lambda left, right: lanes if lanes in (left, right) else None)
        for sides in ((LanesType, LanesType), (LanesType, types.Integer), (types.Integer, LanesType)):
            lower_builtin(function, *sides)(build)


for _operation in INSTRUCTIONS.items():
    _define(*_operation)


def _pointer(context, builder, array_type, array, offset, kind):
    """A pointer to a value of that kind, so many bytes into a contiguous array."""
    view = context.make_array(array_type)(context, builder, array)
    for edge in (0, context.get_abi_sizeof(kind) - 1) if context.enable_boundscheck else ():
        size = builder.mul(view.nitems, view.itemsize)
        cgutils.do_boundscheck(context, builder, builder.add(offset, INT64(edge)), size, 0)
    return builder.bitcast(builder.gep(builder.bitcast(view.data, cgutils.voidptr_t), [offset]), kind.as_pointer())


def _call(builder, name, returns, *args):
    shape = ir.FunctionType(returns, [arg.type for arg in args])
    return builder.call(cgutils.get_or_insert_function(builder.module, shape, name), args)


def _shuffle(builder, one, other, order):
    return builder.shuffle_vector(one, other, ir.VectorType(INT32, len(order))(list(order)))


def _by_lane(builder, columns):
    """The same words in as many vectors: the first lane of each column, then the second of each, and so on."""
    for start in range(0, LANES * len(columns), LANES):
        wanted, vector = [divmod(start + place, len(columns)) for place in range(LANES)], VECTOR(None)
        for number, column in enumerate(columns):
            order = [LANES + lane if source == number else place for place, (lane, source) in enumerate(wanted)]
            vector = _shuffle(builder, vector, column, order)
        yield vector


def _columns(context, builder, kinds, given):
    return [
        context.cast(builder, *each, lanes) for each in zip(cgutils.unpack_tuple(builder, given), kinds, strict=True)
    ]


@intrinsic
def lane_numbers(_):
    return lanes(), lambda *_: VECTOR([*range(LANES)])


@intrinsic
def spread(_, number):
    """The number in every lane."""
    return lanes(lanes), lambda context, builder, signature, args: args[0]


@intrinsic
def load(_, array, offset):
    """The 64 bytes that start so many bytes into the array."""

    def build(context, builder, signature, args):
        return builder.load(_pointer(context, builder, array, args[0], args[1], VECTOR), align=1)

    return lanes(array, types.int64), build


@intrinsic
def gather(_, array, indexes):
    """The array's 32-bit words at those indexes, whatever its type."""

    def build(context, builder, signature, args):
        wide, pointers = ir.VectorType(INT64, LANES), ir.VectorType(INT32.as_pointer(), LANES)
        offsets = builder.mul(builder.sext(args[1], wide), wide([WORD_BYTES] * LANES))
        for lane in range(LANES if context.enable_boundscheck else 0):
            _pointer(context, builder, array, args[0], builder.extract_element(offsets, INT32(lane)), INT32)
        start = builder.ptrtoint(context.make_array(array)(context, builder, args[0]).data, INT64)
        starts = _shuffle(builder, builder.insert_element(wide(None), start, INT32(0)), wide(None), [0] * LANES)
        places, every = builder.inttoptr(builder.add(starts, offsets), pointers), ir.VectorType(ir.IntType(1), LANES)(1)
        return _call(
            builder, f"llvm.masked.gather.v{LANES}i32.v{LANES}p0", VECTOR, places, INT32(4), every, VECTOR(None)
        )

    return lanes(array, lanes), build


@intrinsic
def is_below(_, left, right):
    """All ones in the lanes where `left` is below `right`, and otherwise 0. Words have no sign."""
    return lanes(lanes, lanes), lambda _, builder, __, args: builder.sext(builder.icmp_unsigned("<", *args), VECTOR)


@intrinsic
def is_zero(_, words):
    """Whether every lane is zero."""

    def build(context, builder, signature, args):
        bits = builder.bitcast(builder.icmp_unsigned("!=", args[0], VECTOR(None)), ir.IntType(LANES))
        return builder.icmp_unsigned("==", bits, bits.type(0))

    return types.boolean(lanes), build


@intrinsic
def in_network_order(_, words):
    return lanes(lanes), lambda _, builder, __, args: _call(builder, f"llvm.bswap.v{LANES}i32", VECTOR, *args)


@intrinsic
def store_rows(_, array, offset, rows, columns):
    """Writes so many rows back to back, so many bytes into the array. A row is one lane of each of the `columns`."""

    def build(context, builder, signature, args):
        for number, vector in enumerate([*_by_lane(builder, _columns(context, builder, columns, args[3]))]):
            left = builder.sub(builder.mul(args[2], INT64(len(columns))), INT64(number * LANES))
            at = builder.add(args[1], INT64(number * LANES * WORD_BYTES))
            with builder.if_else(builder.icmp_signed(">=", left, INT64(LANES))) as (whole, part):
                with whole:
                    builder.store(vector, _pointer(context, builder, array, args[0], at, VECTOR), align=1)
                with part, builder.if_then(builder.icmp_signed(">", left, INT64(0))):
                    last = builder.add(at, builder.mul(builder.sub(left, INT64(1)), INT64(WORD_BYTES)))
                    place, _ = (_pointer(context, builder, array, args[0], edge, INT32) for edge in (at, last))
                    used = builder.icmp_signed(
                        "<", VECTOR([*range(LANES)]), context.cast(builder, left, types.int64, lanes)
                    )
                    _call(builder, f"llvm.masked.store.v{LANES}i32.p0", ir.VoidType(), vector, place, INT32(1), used)
        return context.get_dummy_value()

    return types.void(array, types.int64, types.int64, columns), build


@intrinsic
def store_apart(_, array, offset, stride, rows, columns):
    """Stores as `store_rows` does, but rows that start `stride` bytes apart. The columns come in fours."""

    def build(context, builder, signature, args):
        vectors, last = _columns(context, builder, columns, args[4]), builder.sub(args[3], INT64(1))
        quads = [_transposed(builder, vectors[first : first + QUAD]) for first in range(0, len(vectors), QUAD)]
        for lane in reversed(range(LANES)):  # spare lanes go to the last row, and are then written over
            start = builder.add(
                args[1], builder.mul(_call(builder, "llvm.smin.i64", INT64, INT64(lane), last), args[2])
            )
            for number, four in enumerate(quads):
                first = lane - lane % QUAD
                words = _shuffle(builder, four[lane % QUAD], VECTOR(None), range(first, first + QUAD))
                at = builder.add(start, INT64(number * QUAD * WORD_BYTES))
                builder.store(words, _pointer(context, builder, array, args[0], at, words.type), align=1)
        return context.get_dummy_value()

    return types.void(array, types.int64, types.int64, types.int64, columns), build


def _transposed(builder, four):
    """Transposes four vectors within each four lanes, which every processor does in eight instructions."""
    for _ in range(2):
        pairs = [(one, other, half) for one, other in ((four[0], four[2]), (four[1], four[3])) for half in (0, 2)]
        order = [first + place for first in range(0, LANES, QUAD) for place in (0, LANES, 1, LANES + 1)]
        four = [_shuffle(builder, one, other, [place + half for place in order]) for one, other, half in pairs]
    return four
