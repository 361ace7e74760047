"""SQL over the history: the archive's outcomes and the ledger's alerts, as DuckDB views.

pyarrow reads the files, so DuckDB needs no extension, and an archive in S3 is read as a folder is.
"""

import functools
import re
from collections.abc import Iterable, Iterator
from importlib.resources import files

import duckdb
import numpy as np
import pyarrow as pa
from duckdb.func import PythonUDFType

from hopsight.config import Config
from hopsight.inputs import BadInput
from hopsight.ledger.archive import Archive, ArchiveUnavailable
from hopsight.plan import Plan
from hopsight.records import AlertEvent
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import load_fabric
from hopsight.topology.routes import Tours

ROWS_PER_BATCH = 8192
_NAMES_ALERTS = re.compile(r"\b(alerts|alert_events|evidence)\b", re.IGNORECASE)
_TARGET = pa.struct([("prober", pa.string()), ("host", pa.string()), ("tor", pa.string()), ("marked", pa.bool_())])
_TARGET_IN_SQL = "STRUCT(prober VARCHAR, host VARCHAR, tor VARCHAR, marked BOOLEAN)"


def run_query(config: Config, sql: str, alert_feed: Iterable[AlertEvent]) -> Iterator[dict[str, object]]:
    """The feed is read only if the query names it, so outcomes can be read while the cluster is down."""
    events = [event.model_dump_json() for event in alert_feed] if _NAMES_ALERTS.search(sql) else []
    try:
        with duckdb.connect(config={"autoinstall_known_extensions": False}) as database:
            database.register("_seals", Archive(config.archive).dataset())
            database.register("_feed", pa.table({"event": pa.array(events, pa.string())}))
            database.create_function(
                "_target", _Targets(config).of, ["BLOB", "BIGINT"], _TARGET_IN_SQL, type=PythonUDFType.ARROW
            )
            database.execute(files(__package__).joinpath("views.sql").read_text())
            for batch in database.execute(sql).to_arrow_reader(ROWS_PER_BATCH) or ():  # None if it is empty
                yield from batch.to_pylist()
    except (duckdb.Error, pa.ArrowException, OSError, ArchiveUnavailable) as error:
        raise BadInput(f"query: {' '.join(str(error).partition('LINE ')[0].split())}") from error


class _Targets:
    """Works out from a batch's plan where its probes went. Only a query that asks for that loads the topology."""

    def __init__(self, config: Config) -> None:
        self._config = config
        self._plan = functools.lru_cache(maxsize=64)(self._decode)

    @functools.cached_property
    def _network(self) -> tuple[Fabric, np.ndarray]:
        fabric = load_fabric(self._config.topology)
        return fabric, Tours(fabric).table

    def of(self, plans: pa.ChunkedArray, indexes: pa.ChunkedArray) -> pa.Array:
        return pa.array(map(self._one, plans.to_pylist(), indexes.to_pylist()), _TARGET)

    def _decode(self, encoded: bytes) -> Plan | None:
        plan = Plan.decode(encoded)
        return plan if plan.fits(*self._network) else None

    def _one(self, encoded: bytes, index: int) -> tuple[str | None, str | None, str | None, bool | None]:
        if (plan := self._plan(encoded)) is None:
            return None, None, None, None
        fabric, tours = self._network
        nic = int(plan.probes(fabric, tours, index, index + 1)[0]["nic"])
        host, tor = (fabric.nic_host[nic], fabric.names[fabric.nic_switch[nic]]) if nic >= 0 else (None, None)
        return fabric.prober_names[plan.prober], host, tor, index < plan.marked
