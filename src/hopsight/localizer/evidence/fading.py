"""Fades the counts of one place and class with a few vector instructions. Numba would take them one at a time."""

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

FADED_TOGETHER = 8  # derived: the sorts of probe in a class, each counted in probes and in runs
LEAST_COUNT = float(np.float32(1e-6))  # chosen: a smaller one becomes 0, since arithmetic on tiny numbers is slow

COUNTS = ir.VectorType(ir.FloatType(), FADED_TOGETHER)


@intrinsic
def fade_counts(_, counts, index, factor):
    """Multiplies so many float32 counts by the factor, from that flat index on."""

    def build(context, builder, signature, args):
        data = context.make_array(signature.args[0])(context, builder, args[0]).data
        pointer, factors = builder.bitcast(builder.gep(data, [args[1]]), COUNTS.as_pointer()), COUNTS(None)
        for lane in range(FADED_TOGETHER):
            factors = builder.insert_element(factors, args[2], ir.IntType(32)(lane))
        before = builder.load(pointer, align=4)
        is_kept = builder.fcmp_ordered(">", before, COUNTS([LEAST_COUNT] * FADED_TOGETHER))
        builder.store(builder.select(is_kept, builder.fmul(before, factors), COUNTS(None)), pointer, align=4)
        return context.get_dummy_value()

    return types.void(counts, types.int64, types.float32), build
