"""Unaligned reads and writes of a byte array, for compiled code. NUMBA_BOUNDSCHECK=1 checks every one.

Values come and go as int64, so that arithmetic on them never turns into floats.
"""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from hopsight.base.jit import step

INT64, BLOCK_BYTES = ir.IntType(64), 32


def _pointer(context, builder, array_type, array, offset, length):
    view = context.make_array(array_type)(context, builder, array)
    if context.enable_boundscheck:
        for edge in (offset, builder.sub(builder.add(offset, length), INT64(1))):
            with builder.if_then(builder.icmp_signed(">", length, INT64(0))):
                cgutils.do_boundscheck(context, builder, edge, view.nitems, 0)
    return builder.gep(view.data, [offset])


def _reader(bits, big_endian):
    word = ir.IntType(bits)

    def typed(_, data, offset):
        def build(context, builder, signature, args):
            pointer = _pointer(context, builder, signature.args[0], args[0], args[1], INT64(bits // 8))
            value = builder.load(builder.bitcast(pointer, word.as_pointer()), align=1)
            value = builder.bswap(value) if big_endian else value
            return value if bits == 64 else builder.zext(value, INT64)

        return types.int64(data, types.int64), build

    return intrinsic(typed)


def _writer(bits, big_endian):
    word = ir.IntType(bits)

    def typed(_, data, offset, value):
        def build(context, builder, signature, args):
            pointer = _pointer(context, builder, signature.args[0], args[0], args[1], INT64(bits // 8))
            value = args[2] if bits == 64 else builder.trunc(args[2], word)
            value = builder.bswap(value) if big_endian else value
            builder.store(value, builder.bitcast(pointer, word.as_pointer()), align=1)
            return context.get_dummy_value()

        return types.void(data, types.int64, types.int64), build

    return intrinsic(typed)


# In network order, and then in the machine's own for sums and digests.
get8, get16, get32, get64 = _reader(8, False), _reader(16, True), _reader(32, True), _reader(64, True)
put8, put16, put32, put64 = _writer(8, False), _writer(16, True), _writer(32, True), _writer(64, True)
raw32, raw64, put_raw64 = _reader(32, False), _reader(64, False), _writer(64, False)


@intrinsic
def copy_bytes(_, target, target_offset, source, source_offset, length):
    def build(context, builder, signature, args):
        to = _pointer(context, builder, signature.args[0], args[0], args[1], args[4])
        origin = _pointer(context, builder, signature.args[2], args[2], args[3], args[4])
        cgutils.raw_memcpy(builder, to, origin, args[4], 1)
        return context.get_dummy_value()

    return types.void(target, types.int64, source, types.int64, types.int64), build


@intrinsic
def are_equal(_, first, first_offset, second, second_offset, length):
    def build(context, builder, signature, args):
        one, other = (_pointer(context, builder, signature.args[n], args[n], args[n + 1], args[4]) for n in (0, 2))
        shape = ir.FunctionType(ir.IntType(32), [one.type, other.type, INT64])
        difference = builder.call(
            cgutils.get_or_insert_function(builder.module, shape, "memcmp"), [one, other, args[4]]
        )
        return builder.icmp_signed("==", difference, difference.type(0))

    return types.boolean(first, types.int64, second, types.int64, types.int64), build


@step
def fold(total):
    """A sum of words as a 16-bit ones' complement sum."""
    total = (total & 0xFFFFFFFF) + (total >> 32)
    total = (total & 0xFFFF) + (total >> 16)
    total = (total & 0xFFFF) + (total >> 16)
    return (total & 0xFFFF) + (total >> 16)


@intrinsic
def _sum_blocks(_, data, offset, blocks):
    """The sum of the 16-bit words in so many blocks of BLOCK_BYTES. Numba would widen each word to 64 bits first."""

    def build(context, builder, signature, args):
        lanes, length = ir.VectorType(ir.IntType(32), BLOCK_BYTES // 4), builder.mul(args[2], INT64(BLOCK_BYTES))
        first = builder.bitcast(
            _pointer(context, builder, signature.args[0], args[0], args[1], length), lanes.as_pointer()
        )
        sums = cgutils.alloca_once_value(builder, lanes([0] * lanes.count))
        with cgutils.for_range(builder, args[2]) as loop:
            words = builder.load(builder.gep(first, [loop.index]), align=1)
            low, high = (
                builder.and_(words, lanes([0xFFFF] * lanes.count)),
                builder.lshr(words, lanes([16] * lanes.count)),
            )
            builder.store(builder.add(builder.load(sums), builder.add(low, high)), sums)
        shape = ir.FunctionType(ir.IntType(32), [lanes])
        add_up = cgutils.get_or_insert_function(builder.module, shape, f"llvm.vector.reduce.add.v{lanes.count}i32")
        return builder.zext(builder.call(add_up, [builder.load(sums)]), INT64)

    return types.int64(data, types.int64, types.int64), build


@step
def word_sum(data, offset, length):
    """The Internet checksum's sum of a stretch of up to 64 KiB, folded."""
    blocks = length // BLOCK_BYTES
    total = _sum_blocks(data, offset, blocks)
    for word in range(blocks * BLOCK_BYTES >> 2, length >> 2):
        total += raw32(data, offset + 4 * word)
    for tail in range(length & ~3, length):
        total += get8(data, offset + tail) << (8 * (tail & 1))
    total = fold(total)
    return (total >> 8) | ((total & 0xFF) << 8)


@intrinsic
def wrapping_product(_, first, second):
    """A product that may overflow. Numba's `*` promises LLVM that it never overflows, and LLVM then drops masks that a
    hash needs."""
    return types.int64(types.int64, types.int64), lambda context, builder, signature, args: builder.mul(*args)


@step
def mix(value):
    """Scrambles 64 bits into 63 that are never negative."""
    value = wrapping_product(value ^ ((value >> 31) & 0x1FFFFFFFF), 0x7FB5D329728EA185)
    value = wrapping_product(value ^ ((value >> 27) & 0x1FFFFFFFFF), 0x5851F42D4C957F2D)
    return (value ^ ((value >> 33) & 0x7FFFFFFF)) & 0x7FFFFFFFFFFFFFFF
