"""The outcome feed's format: an Arrow stream of runs of probes that share an outcome.

A row stands for probes first_probe_id, first_probe_id + step, ..., `count` of them. `step` is the feed's `sample`.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from hopsight.records import Outcome, Seal

MEDIA_TYPE = "application/vnd.apache.arrow.stream"
CURSOR_HEADER, CAUGHT_UP_HEADER = "Hopsight-Cursor", "Hopsight-Caught-Up"

_NAMES = pa.array([outcome.name for outcome in Outcome])
_SCHEMA = pa.schema(
    {"first_probe_id": pa.uint64(), "count": pa.uint32(), "outcome": pa.dictionary(pa.int8(), pa.string())}
)


def encode(seals: Iterable[Seal], step: int) -> bytes:
    """Holds only the probes whose IDs are multiples of `step`."""
    sink, runs = pa.BufferOutputStream(), [_runs(seal, step) for seal in seals]
    with pa.ipc.new_stream(sink, _SCHEMA.with_metadata({"step": str(step)})) as stream:
        if runs:
            firsts, counts, codes = map(np.concatenate, zip(*runs, strict=True))
            stream.write_batch(pa.record_batch([firsts, counts, _named(codes)], schema=_SCHEMA))
    return sink.getvalue().to_pybytes()


def decode(body: bytes) -> pa.Table:
    """A row for each probe: `probe_id`, and `outcome` as a dictionary of names."""
    runs = pa.ipc.open_stream(body).read_all()
    step = np.uint64(runs.schema.metadata[b"step"])
    counts = runs["count"].to_numpy().astype(np.int64)
    within_run = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
    probe_ids = np.repeat(runs["first_probe_id"].to_numpy(), counts) + within_run.astype(np.uint64) * step
    codes = np.repeat(runs["outcome"].combine_chunks().indices.to_numpy(), counts)
    return pa.table({"probe_id": probe_ids, "outcome": _named(codes)})


def _runs(seal: Seal, step: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Costs time for each exception, not for each probe: a usual run lies before, between and after them."""
    skipped = -seal.intent.batch % step
    kept = len(range(skipped, seal.intent.count, step))
    sampled = seal.exceptions % step == skipped
    places = seal.exceptions[sampled].astype(np.int64) // step
    starts = np.zeros(2 * len(places) + 1, np.int64)
    starts[1::2], starts[2::2] = places, places + 1
    codes = np.full(len(starts), seal.usual, np.int8)
    codes[1::2] = seal.outcomes[sampled]
    filled = np.diff(starts, append=kept) > 0
    starts, codes = starts[filled], codes[filled]
    changed = np.diff(codes, prepend=-1) != 0
    starts, codes = starts[changed], codes[changed]
    firsts = (starts * step + skipped).astype(np.uint64) + np.uint64(seal.intent.batch)
    return firsts, np.diff(starts, append=kept).astype(np.uint32), codes


def _named(codes: np.ndarray) -> pa.DictionaryArray:
    return pa.DictionaryArray.from_arrays(codes, _NAMES)
