"""Instructions about memory that Numba does not offer."""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

INT32, BYTE_POINTER = ir.IntType(32), ir.IntType(8).as_pointer()


def _element(context, builder, signature, args):
    return builder.gep(context.make_array(signature.args[0])(context, builder, args[0]).data, [args[1]])


def _prefetcher(to_write):
    def typed(_, array, index):
        def build(context, builder, signature, args):
            shape = ir.FunctionType(ir.VoidType(), [BYTE_POINTER, INT32, INT32, INT32])
            prefetch = cgutils.get_or_insert_function(builder.module, shape, "llvm.prefetch.p0")
            pointer = builder.bitcast(_element(context, builder, signature, args), BYTE_POINTER)
            builder.call(prefetch, [pointer, INT32(to_write), INT32(3), INT32(1)])
            return context.get_dummy_value()

        return types.void(array, types.int64), build

    return intrinsic(typed)


# Start to fetch an element that will be needed soon; `claim` takes it from the other cores, for writing.
# An index out of range does no harm.
expect, claim = _prefetcher(0), _prefetcher(1)


@intrinsic
def take_numbers(_, counters, index, count):
    """Adds to a counter that processes share, and returns what was there."""

    def build(context, builder, signature, args):
        return builder.atomic_rmw("add", _element(context, builder, signature, args), args[2], "monotonic")

    return types.int64(counters, types.int64, types.int64), build


@intrinsic
def acquire(_, words, index):
    """Reads a 32-bit word, before anything that follows."""

    def build(context, builder, signature, args):
        word = builder.load_atomic(_element(context, builder, signature, args), "acquire", 4)
        return builder.zext(word, ir.IntType(64))

    return types.int64(words, types.int64), build


@intrinsic
def release(_, words, index, value):
    """Writes a 32-bit word, after everything that came before."""

    def build(context, builder, signature, args):
        builder.store_atomic(builder.trunc(args[2], INT32), _element(context, builder, signature, args), "release", 4)
        return context.get_dummy_value()

    return types.void(words, types.int64, types.int64), build
