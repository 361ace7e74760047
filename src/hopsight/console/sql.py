"""SQL over the history: the archive's outcomes and the ledger's alerts, as DuckDB views.

pyarrow reads the files, so DuckDB needs no extension, and an archive in S3 is read as a folder is.
"""

import functools
import re
from collections.abc import Iterable, Iterator
from importlib.resources import files

import duckdb
import pyarrow as pa
from duckdb.func import PythonUDFType

from hopsight.config import Config
from hopsight.console.targets import SQL_TYPE, Targets
from hopsight.inputs import BadInput
from hopsight.ledger.archive import Archive, ArchiveUnavailable
from hopsight.records import AlertEvent

ROWS_PER_BATCH = 8192
_NAMES_ALERTS = re.compile(r"\b(alerts|alert_events|evidence)\b", re.IGNORECASE)


def run_query(config: Config, sql: str, alert_feed: Iterable[AlertEvent]) -> Iterator[dict[str, object]]:
    """The feed is read only if the query names it, so outcomes can be read while the cluster is down."""
    events = [event.model_dump_json() for event in alert_feed] if _NAMES_ALERTS.search(sql) else []
    try:
        with _open(config, events) as database:
            result = database.sql(sql)  # None for a statement that has no rows to give
            for batch in () if result is None else result.to_arrow_reader(ROWS_PER_BATCH):
                yield from batch.to_pylist()
    except (duckdb.Error, pa.ArrowException, OSError, ArchiveUnavailable) as error:
        raise BadInput(f"query: {' '.join(str(error).partition('LINE ')[0].split())}") from error


def _open(config: Config, events: list[str]) -> duckdb.DuckDBPyConnection:
    targets = functools.cache(lambda: Targets(config.topology))  # a large topology takes seconds to load

    def target(plans: pa.ChunkedArray, indexes: pa.ChunkedArray) -> pa.Array:
        return targets().of(plans, indexes)

    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    database.register("_seals", Archive(config.archive).dataset())
    database.register("_feed", pa.table({"event": pa.array(events, pa.string())}))
    database.create_function("_target", target, ["BLOB", "BIGINT"], SQL_TYPE, type=PythonUDFType.ARROW)
    database.execute(files(__package__).joinpath("views.sql").read_text())
    return database
