"""Seals as the tables of the outcome feed."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from hopsight.base.records import INDEX_BITS, Outcome, Seal, epoch_of

PROBES_PER_RANGE = 8  # the most that a row counts for in filling a page, since the reader may spell it out
_OUTCOME_NAMES = pa.array([outcome.name for outcome in Outcome])


@dataclass(frozen=True)
class Selection:
    """What one reader of the feed wants. Partitions 0 to `partitions` - 1 hold every outcome once between them."""

    partition: int = 0
    partitions: int = 1
    sample: int = 1  # only probes whose ID is a multiple of this
    ranges: bool = False  # a row for each run of equal outcomes, instead of for each probe

    def __post_init__(self) -> None:
        if not 0 <= self.partition < self.partitions:
            raise ValueError("partition: must be at least 0 and less than `partitions`")
        if not 1 <= self.sample < 2**32:
            raise ValueError("sample: must be at least 1 and less than 2**32")
        if self.ranges and self.sample != 1:
            raise ValueError("sample: ranges cannot be sampled")

    def wants(self, batch: int) -> bool:
        return ((batch >> INDEX_BITS) + epoch_of(batch)) % self.partitions == self.partition

    def most_rows(self, seal: Seal) -> int:
        if self.ranges:
            return max(2 * len(seal.exceptions) + 1, seal.intent.count // PROBES_PER_RANGE)
        return seal.intent.count // self.sample + 1

    def table(self, seals: Sequence[Seal]) -> pa.Table:
        """Columns `probe_id` and `outcome`; with `ranges`, `probe_id` is the first of `count` in a row."""
        types: dict[str, type] = {"probe_id": np.uint64, "outcome": np.int8}
        if self.ranges:
            types["count"] = np.uint32
        parts = [*map(_runs, seals)] if self.ranges else [_sampled(seals, self.sample)]
        columns: dict[str, np.ndarray] = {
            name: np.concatenate([np.empty(0, dtype), *(part[index] for part in parts)], dtype=dtype, casting="unsafe")
            for index, (name, dtype) in enumerate(types.items())
        }
        return pa.table(columns | {"outcome": pa.DictionaryArray.from_arrays(columns["outcome"], _OUTCOME_NAMES)})


def outcome_of(seal: Seal, probe_id: int) -> Outcome:
    index = probe_id - seal.intent.batch
    at = int(np.searchsorted(seal.exceptions, index))
    return Outcome(seal.outcomes[at]) if at < len(seal.exceptions) and seal.exceptions[at] == index else seal.usual


def _sampled(seals: Sequence[Seal], sample: int) -> tuple[np.ndarray, ...]:
    """Works on the sampled probes and the exceptions, never on the rest. It takes all the seals in each pass, since
    after each a thread must wait its turn at the interpreter."""
    firsts = [-seal.intent.batch % sample for seal in seals]
    counts = [len(range(first, seal.intent.count, sample)) for first, seal in zip(firsts, seals, strict=True)]
    starts, listed = np.cumsum([0, *counts], dtype=np.uint64), [len(seal.exceptions) for seal in seals]
    first_ids = np.array([seal.intent.batch for seal in seals], np.uint64) + np.array(firsts, np.uint64)
    probe_ids = np.arange(starts[-1], dtype=np.uint64) * np.uint64(sample)
    probe_ids += np.repeat(first_ids - starts[:-1] * np.uint64(sample), counts)
    outcomes = np.repeat(np.array([seal.usual for seal in seals], np.uint8), counts)
    rows, remainders = np.divmod(_joined([seal.exceptions for seal in seals], np.uint32), np.uint32(sample))
    in_sample = np.flatnonzero(remainders == np.repeat(np.array(firsts, np.uint32), listed))
    rows = starts[np.cumsum(listed).searchsorted(in_sample, "right")] + rows[in_sample]
    outcomes[rows] = _joined([seal.outcomes for seal in seals], np.uint8)[in_sample]
    return probe_ids, outcomes


def _joined(arrays: list[np.ndarray], dtype: type) -> np.ndarray:
    return np.frombuffer(b"".join(np.ascontiguousarray(array, dtype).data for array in arrays), dtype)


def _runs(seal: Seal) -> tuple[np.ndarray, ...]:
    # Each exception is a run of one, with a run of the usual outcome, perhaps empty, on either side.
    starts = np.zeros(2 * len(seal.exceptions) + 1, np.int64)
    starts[1::2], starts[2::2] = seal.exceptions, seal.exceptions + 1
    outcomes = np.full(len(starts), seal.usual, np.int8)
    outcomes[1::2] = seal.outcomes
    filled = np.diff(starts, append=seal.intent.count) > 0
    starts, outcomes = starts[filled], outcomes[filled]
    changed = np.diff(outcomes, prepend=-1) != 0
    starts, outcomes = starts[changed], outcomes[changed]
    return starts.astype(np.uint64) + np.uint64(seal.intent.batch), outcomes, np.diff(starts, append=seal.intent.count)
