"""Instructions for bytes that pass through a core once, and should not push its tables out of the cache."""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

LINE_BYTES = 64
BYTE, INT32 = ir.IntType(8), ir.IntType(32)
BYTE_POINTER, LINE = BYTE.as_pointer(), ir.VectorType(BYTE, LINE_BYTES)


def _element(context, builder, array_type, array, index):
    return builder.gep(context.make_array(array_type)(context, builder, array).data, [index])


@intrinsic
def expect_later(_, data, offset):
    """Prefetches as `memory.expect` does, but only into the second cache, which can await three times as many lines."""

    def build(context, builder, signature, args):
        shape = ir.FunctionType(ir.VoidType(), [BYTE_POINTER, INT32, INT32, INT32])
        prefetch = cgutils.get_or_insert_function(builder.module, shape, "llvm.prefetch.p0")
        pointer = builder.bitcast(_element(context, builder, signature.args[0], *args), BYTE_POINTER)
        builder.call(prefetch, [pointer, INT32(0), INT32(2), INT32(1)])
        return context.get_dummy_value()

    return types.void(data, types.int64), build


@intrinsic
def stream_lines(_, target, offset, source, lines):
    """Writes whole cache lines straight to memory, without reading them first. `offset` must be a line's start.
    Other cores are sure to see them only after `finish_streaming`."""

    def build(context, builder, signature, args):
        to = builder.bitcast(_element(context, builder, signature.args[0], *args[:2]), LINE.as_pointer())
        start = _element(context, builder, signature.args[2], args[2], INT32(0))
        with cgutils.for_range(builder, args[3]) as loop:
            line = builder.load(builder.gep(builder.bitcast(start, LINE.as_pointer()), [loop.index]), align=1)
            store = builder.store(line, builder.gep(to, [loop.index]), align=LINE_BYTES)
            store.set_metadata("nontemporal", builder.module.add_metadata([INT32(1)]))
        return context.get_dummy_value()

    return types.void(target, types.int64, source, types.int64), build


@intrinsic
def stream_spliced(_, target, offset, source, source_offset, inset, rest, rest_offset):
    """Writes a cache line straight to memory, without reading it first. Its bytes between the two places of `inset` are
    those of a line's length of `rest`, and the others those of `source`. Both are read whole. `offset` must be a line's
    start. Other cores are sure to see it only after `finish_streaming`."""

    def build(context, builder, signature, args):
        def is_before(place):
            place = builder.insert_element(LINE(None), builder.trunc(place, BYTE), INT32(0))
            place = builder.shuffle_vector(place, place, ir.VectorType(INT32, LINE_BYTES)(None))
            return builder.icmp_signed("<", LINE(list(range(LINE_BYTES))), place)

        to, outer, inner = (
            builder.bitcast(_element(context, builder, signature.args[at], *args[at : at + 2]), LINE.as_pointer())
            for at in (0, 2, 5)
        )
        is_inner = builder.xor(*map(is_before, cgutils.unpack_tuple(builder, args[4])))
        line = builder.select(is_inner, builder.load(inner, align=1), builder.load(outer, align=1))
        store = builder.store(line, to, align=LINE_BYTES)
        store.set_metadata("nontemporal", builder.module.add_metadata([INT32(1)]))
        return context.get_dummy_value()

    return types.void(
        target, types.int64, source, types.int64, types.UniTuple(types.int64, 2), rest, types.int64
    ), build


@intrinsic
def finish_streaming(_):
    def build(context, builder, signature, args):
        builder.fence("seq_cst")
        return context.get_dummy_value()

    return types.void(), build
