"""Runs one query for `GET /query`, in a process of its own: the SQL is on its input, and the answer on its output."""

import json
import signal
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from hopsight.api.sql import Query
from hopsight.api.sql_answers import MOST_BYTES, MOST_ROWS, NO_LEDGER, QUERY_S, as_json
from hopsight.base.config import Config, load_config
from hopsight.base.inputs import BadInput
from hopsight.base.records import AlertEvent
from hopsight.ledger.archive.files import Hole
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.history import History


def _alert_feed(config: Config, holes: list[str]) -> Iterator[AlertEvent]:
    with closing(Ledger(config)) as ledger, closing(History(config, ledger)) as history:
        cursor, end = 0, 1
        while cursor < end:
            try:
                events, end, _ = history.stored_alerts(cursor)
            except Hole as hole:
                cursor, end = hole.last, hole.last + 1
                holes.append(str(hole))
                continue
            cursor += len(events)
            yield from events


def answer(config: Config, sql: str) -> str:
    """A QueryAnswer, as JSON."""
    lost_alerts, lines, size, cut = list[str](), list[str](), 0, []
    asked = Query(config, sql, _alert_feed(config, lost_alerts), is_confined=True)
    with closing(asked.rows()) as rows:
        for line in map(as_json, rows):
            if len(lines) == MOST_ROWS or (size := size + len(line)) > MOST_BYTES:
                cut = [f"these are only the first {len(lines):,} rows; for all, run it on a machine with the archive"]
                break
            lines.append(line)
    notes = json.dumps({"warning": asked.caveat, "incomplete": lost_alerts + asked.incomplete + cut})
    return f'{{"rows": [{",".join(lines)}], {notes[1:]}'


if __name__ == "__main__":
    signal.alarm(QUERY_S)  # also if its api node has died
    try:
        print(answer(load_config(Path(sys.argv[1])), sys.stdin.buffer.read().decode()))
    except BadInput as error:
        print(error)
        sys.exit(2)
    except LedgerUnavailable as error:
        print(error)
        sys.exit(NO_LEDGER)
