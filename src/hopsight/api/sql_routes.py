"""SQL over the history, for a caller who cannot read the archive."""

import re
import signal
import subprocess
import sys
from typing import Annotated

from fastapi import APIRouter, HTTPException, Query, Response

from hopsight.api.readers.turns import QUERIES
from hopsight.api.routes import Node, problems
from hopsight.api.sql_answers import QUERY_S, QueryAnswer

# Only so that no process is started for what is plainly no query. What confines one is in sql.py.
_MAY_READ = re.compile(r"\b(select|from|values|describe|summarize|show|pivot|table)\b", re.IGNORECASE)

# A character takes up to 12 bytes of a URL, and the server drops a request whose head passes 64 kB.
_MOST_CHARACTERS = 4000

router = APIRouter()


@router.get("/query", response_model=QueryAnswer, responses=problems(400, 503), dependencies=QUERIES.for_route)
def query(
    node: Node, sql: Annotated[str, Query(max_length=_MOST_CHARACTERS, description="in DuckDB's dialect")]
) -> Response:
    """As `hopsight query`. It can read the views and nothing else, and gets a minute, 1 GB and 10,000 rows."""
    if not _MAY_READ.search(sql):
        raise HTTPException(400, "query: expected a SELECT or a DESCRIBE")
    command = ["nice", sys.executable, "-m", "hopsight.api.sql_worker", str(node.config.path)]
    ran = subprocess.run(command, input=sql.encode(errors="replace"), stdout=subprocess.PIPE)
    if ran.returncode == -signal.SIGALRM:
        raise HTTPException(400, f"query: it took over {QUERY_S} s; bound `archived_at`, or run it beside the archive")
    if ran.returncode == 2:
        raise HTTPException(400, ran.stdout.decode(errors="replace").strip())
    if ran.returncode:
        raise HTTPException(503, "the query could not run; this api node's log has the cause")
    return Response(ran.stdout, media_type="application/json")
