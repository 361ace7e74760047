"""SQL over the history, for a caller who cannot read the archive."""

import re
import signal
import subprocess
import sys
from typing import Annotated

from fastapi import APIRouter, HTTPException, Query, Response

from hopsight.api.readers.turns import QUERIES
from hopsight.api.routes import Node, problems
from hopsight.api.sql_answers import NO_LEDGER, QUERY_S, QueryAnswer
from hopsight.api.workers import TooMuchMemory, within_memory
from hopsight.base.config import HOME_VARIABLE

# Only so that no process is started for what is plainly no query. What confines one is in sql.py.
_MAY_READ = re.compile(r"\b(select|from|values|describe|summarize|show|pivot|table)\b", re.IGNORECASE)

# A character takes up to 12 bytes of a URL, and the server drops a request whose head passes 64 kB.
_MOST_CHARACTERS = 4000
MOST_MEMORY = 2 << 30  # chosen: twice DuckDB's own limit, which leaves out long strings and lists

router = APIRouter()


@router.get("/query", response_model=QueryAnswer, responses=problems(400, 503), dependencies=QUERIES.for_route)
def query(
    node: Node, sql: Annotated[str, Query(max_length=_MOST_CHARACTERS, description="in DuckDB's dialect")]
) -> Response:
    """As `hopsight query`. It can read the views and nothing else, and gets a minute, 2 GB and 10,000 rows."""
    if not _MAY_READ.search(sql):
        raise HTTPException(400, "query: expected a SELECT or a DESCRIBE")
    same_archive = ["env", f"{HOME_VARIABLE}={node.config.home}"]
    command = [*same_archive, "nice", sys.executable, "-m", "hopsight.api.sql_worker", str(node.config.path)]
    code, output = run_within(MOST_MEMORY, command, sql)
    if code == -signal.SIGALRM:
        raise HTTPException(400, f"query: it took over {QUERY_S} s; bound `archived_at`, or run it beside the archive")
    if code in (2, NO_LEDGER):
        raise HTTPException(503 if code == NO_LEDGER else 400, output.decode(errors="replace").strip())
    if code:
        raise HTTPException(503, "the query could not run; this api node's log has the cause")
    return Response(output, media_type="application/json")


def run_within(most_bytes: int, command: list[str], sql: str) -> tuple[int, bytes]:
    """Runs a query's process within that memory, and returns its exit code and output."""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        try:
            output = within_memory(most_bytes, worker, lambda: worker.communicate(sql.encode(errors="replace"))[0])
        except TooMuchMemory as error:
            raise HTTPException(400, "query: it took too much memory; run it beside the archive") from error
    return worker.returncode, output
