"""The outcome feed's pages as HTTP bodies: Arrow streams, with the cursor in a header."""

import numpy as np
import pyarrow as pa

MEDIA_TYPE = "application/vnd.apache.arrow.stream"
CURSOR_HEADER, CAUGHT_UP_HEADER = "Hopsight-Cursor", "Hopsight-Caught-Up"


def encode(table: pa.Table) -> memoryview:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as stream:
        stream.write_table(table)
    return memoryview(sink.getvalue()).cast("B")


def decode(body: bytes) -> pa.Table:
    """A row for each probe, also from a page of ranges."""
    table = pa.ipc.open_stream(body).read_all()
    if "count" not in table.column_names:
        return table
    counts = table["count"].to_numpy().astype(np.int64)
    rows_before = (np.cumsum(counts) - counts).astype(np.uint64)
    probe_ids = np.repeat(table["probe_id"].to_numpy() - rows_before, counts) + np.arange(counts.sum(), dtype=np.uint64)
    outcomes = table["outcome"].combine_chunks()
    codes = np.repeat(outcomes.indices.to_numpy(), counts)
    return pa.table({"probe_id": probe_ids, "outcome": pa.DictionaryArray.from_arrays(codes, outcomes.dictionary)})
