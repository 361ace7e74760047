"""SQL over the history: the archive's outcomes and the ledger's alerts, as DuckDB views.

pyarrow reads the files, so DuckDB needs no extension, and an archive in S3 is read as a folder is.
"""

import itertools
import re
from collections.abc import Generator, Iterable
from contextlib import ExitStack
from functools import partial
from importlib.resources import files
from typing import Any

import duckdb
import pyarrow as pa

from hopsight.api import probe_rows
from hopsight.api.alert_rows import feed_table
from hopsight.api.targets import Targets
from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.records import AlertEvent, Outcome
from hopsight.ledger.alerts.forgotten import unlisted_events
from hopsight.ledger.archive.files import ArchiveUnavailable, Hole
from hopsight.ledger.archive.parquet import SCHEMA
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.scan import Scan
from hopsight.ledger.topologies import NOT_STORED

ROWS_PER_BATCH = 8192
THREADS = 4  # measured: one thread spells out the probes, and each further one that takes them costs 30 MB
CONFINED = {
    "memory_limit": "'1GB'",
    "threads": "2",
    "temp_directory": "''",
    "autoload_known_extensions": "false",
    "python_enable_replacements": "false",
    "enable_external_access": "false",
    "lock_configuration": "true",
}
OTHERS_FILES = (
    "the archive also has another ledger's outcomes, which are left out. If that was this cluster's former ledger, "
    "and no other cluster uses the archive, run `hopsight adopt-archive`"
)
COPYS_FILES = (
    "the archive also has the outcomes of a cluster that runs on a copy of this ledger, which are left out. "
    "Give each cluster its own archive"
)
_NAMES_ALERTS = re.compile(r"\b(alerts|alert_events|evidence)\b", re.IGNORECASE)
_NAMES_OUTCOMES = re.compile(r"\b(batches|_?outcomes|_?unanswered|_seals)\b", re.IGNORECASE)


class Query:
    """One query. Once its rows have been read, `holes` has each stretch of outcomes that they had to leave out, and
    `without_targets` counts those whose topology is missing."""

    def __init__(self, config: Config, sql: str, alert_feed: Iterable[AlertEvent], is_confined: bool = False) -> None:
        """The feed is read only if the query names it, so outcomes can be read while the cluster is down.
        One that `is_confined` can read the views, and nothing else of this machine."""
        self._config, self._sql, self._is_confined = config, sql, is_confined
        self._events, self._forgotten = list[AlertEvent](), list[AlertEvent]()
        self._damaged_alert_files: list[str] = []
        self._alerts_caveat: str | None = None
        if _NAMES_ALERTS.search(sql):
            self._events += alert_feed
            try:
                self._forgotten += unlisted_events(config, self._damaged_alert_files)
            except ArchiveUnavailable as error:
                self._alerts_caveat = f"alerts that a restore took out of the feed are left out, since {error}"
        self._scan: Scan | None = None
        self._targets = Targets(config)

    def rows(self) -> Generator[dict[str, object], None, None]:
        try:
            with ExitStack() as stack:
                self._scan = Scan(self._config, stack) if _NAMES_OUTCOMES.search(self._sql) else None
                database = stack.enter_context(
                    _open(self._targets, feed_table(self._events, self._forgotten), self._scan)
                )
                if self._is_confined:
                    _confine(database, self._sql)
                result = database.sql(self._sql)  # None for a statement that has no rows to give
                for batch in () if result is None else result.to_arrow_reader(ROWS_PER_BATCH):
                    yield from map(_in_seconds, batch.rename_columns(_told_apart(batch.schema.names)).to_pylist())
        except (duckdb.Error, pa.ArrowException, OSError, OverflowError, ValueError, LedgerUnavailable) as error:
            raise BadInput(f"query: {' '.join(str(error).partition('LINE ')[0].split())}") from error

    @property
    def holes(self) -> list[Hole]:
        return [hole for _, hole in sorted(self._scan.holes.items())] if self._scan else []

    @property
    def without_targets(self) -> int:
        return self._targets.unresolved

    @property
    def damaged_folders(self) -> list[str]:
        return sorted(self._scan.damaged_folders) if self._scan else []

    @property
    def incomplete(self) -> list[str]:
        """All that the rows lack, in sentences."""
        folders = [f"the archive's folder {folder} cannot be read from its disk" for folder in self.damaged_folders]
        files = [f"the archive's file {name} is damaged" for name in self._damaged_alert_files]
        lacking = f"{self.without_targets:,} of the outcomes that were read have no prober, host, tor or marked"
        targets = [f"{lacking}: they were {NOT_STORED}"] * bool(self.without_targets)
        return [*map(str, self.holes), *folders, *files, *targets]

    @property
    def caveat(self) -> str | None:
        of_outcomes = [self._scan.caveat, OTHERS_FILES * bool(self._scan.files_of_others)] if self._scan else []
        of_outcomes += [COPYS_FILES] if self._scan and self._scan.files_of_a_copy else []
        return "; ".join(filter(None, [*of_outcomes, self._alerts_caveat])) or None


def _in_seconds(value: Any) -> Any:
    """The value with each interval in seconds, counting a month as 30 days as DuckDB does."""
    if isinstance(value, pa.MonthDayNano):
        return (30 * value.months + value.days) * 86_400 + value.nanoseconds / 1e9
    if isinstance(value, dict):
        return {name: _in_seconds(item) for name, item in value.items()}
    return [*map(_in_seconds, value)] if isinstance(value, list | tuple) else value


def _told_apart(names: list[str]) -> list[str]:
    """A row is a dictionary, which would keep only the last of two columns with one name."""
    distinct: list[str] = []
    for name in names:
        numbered = (f"{name}_{number}" for number in itertools.count(1))
        distinct.append(next(new for new in numbered if new not in names + distinct) if name in distinct else name)
    return distinct


def _confine(database: duckdb.DuckDBPyConnection, sql: str) -> None:
    """Shuts DuckDB off from this machine, and refuses all but one SELECT. The settings come first, since even to parse
    some statements reads files."""
    for name, value in CONFINED.items():
        database.execute(f"SET {name} = {value}")
    if [statement.type for statement in database.extract_statements(sql)] != [duckdb.StatementType.SELECT]:
        raise ValueError("through the API, give one SELECT or DESCRIBE")


def _open(targets: Targets, feed: pa.Table, scan: Scan | None) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": THREADS})
    database.register("_seals", scan.table if scan else SCHEMA.empty_table())
    for name, least in (("_outcomes", Outcome.answered), ("_unanswered", Outcome.host_timeout)):
        decode = partial(probe_rows.probes_in, targets, least)
        database.register(name, scan.table_as(probe_rows.SCHEMA, decode) if scan else probe_rows.SCHEMA.empty_table())
    database.register("_feed", feed)
    database.execute(files(__package__).joinpath("views.sql").read_text())
    return database
