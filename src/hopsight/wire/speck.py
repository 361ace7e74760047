"""The Speck32/64 block cipher, on a vector of words at once. LLVM fits the vectors to any processor.

From a plain loop it makes vectors of only eight, and takes the last few words one by one, at thirty times the cost.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

CIPHER_ROUNDS = 22
LANES = 64  # measured: a round must wait for the one before, so two or more registers take turns
INT32, INT64 = ir.IntType(32), ir.IntType(64)
WORDS, HALVES = ir.VectorType(INT32, LANES), ir.VectorType(ir.IntType(16), LANES)


def _in_every_lane(builder: ir.IRBuilder, value: Any) -> Any:
    first = builder.insert_element(ir.VectorType(value.type, LANES)(None), value, INT32(0))
    return builder.shuffle_vector(first, first, WORDS(None))


def _call(builder: ir.IRBuilder, name: str, returns: ir.Type, *args: Any) -> Any:
    shape = ir.FunctionType(returns, [arg.type for arg in args])
    return builder.call(cgutils.get_or_insert_function(builder.module, shape, name), args)


def _rotate_left(builder: ir.IRBuilder, halves: Any, bits: int) -> Any:
    return _call(builder, f"llvm.fshl.v{LANES}i16", HALVES, halves, halves, HALVES([bits] * LANES))


def _forwards(builder: ir.IRBuilder, x: Any, y: Any, keys: list[Any]) -> tuple[Any, Any]:
    for key in keys:
        x = builder.xor(builder.add(_rotate_left(builder, x, 9), y), key)
        y = builder.xor(_rotate_left(builder, y, 2), x)
    return x, y


def _backwards(builder: ir.IRBuilder, x: Any, y: Any, keys: list[Any]) -> tuple[Any, Any]:
    for key in reversed(keys):
        y = _rotate_left(builder, builder.xor(y, x), 14)
        x = _rotate_left(builder, builder.sub(builder.xor(x, key), y), 7)
    return x, y


def _on_lanes(rounds: Any) -> Any:
    def typed(_: Any, keys: types.Array, words: types.Array) -> Any:
        def build(context: Any, builder: ir.IRBuilder, signature: Any, args: Any) -> Any:
            schedule, block = (context.make_array(signature.args[n])(context, builder, args[n]) for n in (0, 1))
            count = builder.trunc(_call(builder, "llvm.smin.i64", INT64, block.nitems, INT64(LANES)), INT32)
            is_used = builder.icmp_signed("<", WORDS([*range(LANES)]), _in_every_lane(builder, count))
            place, half = (block.data, INT32(4), is_used), WORDS([16] * LANES)
            given = _call(builder, f"llvm.masked.load.v{LANES}i32.p0", WORDS, *place, WORDS(None))
            each = (builder.load(builder.gep(schedule.data, [INT32(n)])) for n in range(CIPHER_ROUNDS))
            x, y = builder.trunc(builder.lshr(given, half), HALVES), builder.trunc(given, HALVES)
            x, y = rounds(builder, x, y, [_in_every_lane(builder, key) for key in each])
            made = builder.or_(builder.shl(builder.zext(x, WORDS), half), builder.zext(y, WORDS))
            _call(builder, f"llvm.masked.store.v{LANES}i32.p0", ir.VoidType(), made, *place)
            return context.get_dummy_value()

        return types.void(types.uint16[::1], types.uint32[::1]), build

    return intrinsic(typed)


# Each takes the round keys and an array of words, and changes the first LANES of those, or as many as there are.
encipher_lanes, decipher_lanes = _on_lanes(_forwards), _on_lanes(_backwards)
