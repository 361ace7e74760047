"""A node that survives an error has still lost what it was doing."""

from collections.abc import Iterator

from hopsight_lab.record.record import Record


def no_tracebacks(record: Record) -> Iterator[str]:
    for log, count in record.run.tracebacks.items():
        yield f"{log} has {count} tracebacks"
