"""The calls for repairs, on the API's client."""

import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any
from urllib.parse import urlencode

from hopsight.api.client import BULK_PATIENCE_S, MAX_PATIENCE_S, SLOW_PATH_PATIENCE_S, ApiUnavailable, Client, in_path
from hopsight.base.inputs import BadInput
from hopsight.base.repairs import Work
from hopsight.repair.drain_schema import EVIDENCE_S, DrainReport, WorksReport, WorksRequest
from hopsight.repair.schema import (
    BetweenReport,
    CounterReport,
    DelayTable,
    Impact,
    ImportCommit,
    ImportReport,
    ImportRequest,
    LabelReport,
    LabelRequest,
    TimelineReport,
)
from hopsight.repair.verify_schema import VerifyReport, VerifyRequest
from hopsight.status.schema import AS_OF_HEADER
from hopsight.topology import hostlist

POLL_S, RESULT_OVERDUE_S = 0.5, 120.0
MOST_QUERY_BYTES = 60_000  # derived: an api node takes 64 kB, with the headers


class RepairClient:
    """Each write is safe to repeat, and undoes no later one: see `Client._change_maintenance`."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def labels(self) -> list[LabelReport]:
        return [*map(LabelReport.model_validate, self._read("/labels"))]

    def set_label(self, name: str, asked: LabelRequest) -> LabelReport:
        as_of = {} if asked.import_id else self._as_of("/labels", name=name)
        reply = self._client.ask(
            "PUT",
            f"/labels/{in_path(name)}",
            SLOW_PATH_PATIENCE_S,
            params=as_of,
            json=asked.model_dump(exclude_none=True),
        )
        return LabelReport.model_validate(reply.json())

    def match_import(self, asked: ImportRequest) -> ImportReport:
        reply = self._client.ask("PUT", "/labels/dry-run", SLOW_PATH_PATIENCE_S, json=asked.model_dump())
        return ImportReport.model_validate(reply.json())

    def begin_import(self) -> tuple[str, int]:
        """A new import's ID, and the `as_of` for its commit."""
        return secrets.token_hex(8), int(self._as_of("/labels", name="=")["as_of"])

    def commit_import(self, import_id: str, as_of: int, asked: ImportCommit) -> None:
        request: dict[str, Any] = {"params": {"as_of": as_of}, "json": asked.model_dump()}
        self._client.ask("PUT", f"/labels/imports/{import_id}", MAX_PATIENCE_S, **request)

    def remove_label(self, name: str) -> None:
        self._client.ask(
            "DELETE", f"/labels/{in_path(name)}", BULK_PATIENCE_S, params=self._as_of("/labels", name=name)
        )

    def between(self, hosts: Sequence[str], since: str = "", until: str = "", during: str = "") -> BetweenReport:
        query = {"hosts": hostlist.fold(hosts), "since": since, "until": until, "during": during}
        if len(urlencode(query, doseq=True, errors="replace")) > MOST_QUERY_BYTES:
            raise BadInput("that is too many names for one question: give them a label, and ask for that")
        return BetweenReport.model_validate(self._read("/between", **query))

    def timeline(self, since: str = "1h", until: str = "", where: str = "", text: str = "") -> TimelineReport:
        return TimelineReport.model_validate(self._read("/timeline", since=since, until=until, where=where, text=text))

    def impact(self, switch: str, limit: int | None = None) -> Impact:
        return Impact.model_validate(self._read("/impact", switch=switch, limit=limit))

    def port_counters(self, switch: str) -> CounterReport:
        return CounterReport.model_validate(self._read("/port-counters", switch=switch))

    def drain_check(self, parts: Sequence[str]) -> DrainReport:
        return DrainReport.model_validate(self._read("/drain-check", EVIDENCE_S, parts=[*parts]))

    def works(self) -> list[Work]:
        return [*map(Work.model_validate, self._client.ask("GET", "/maintenance", params={"links": True}).json())]

    def start_works(self, asked: WorksRequest) -> WorksReport:
        """Starts maintenance. Unless that is forced, it raises Conflict if the drain is not safe."""
        request: dict[str, Any] = {"params": self._as_of("/maintenance"), "json": asked.model_dump()}
        reply = self._client.ask("POST", "/maintenance", 2 * BULK_PATIENCE_S, EVIDENCE_S, **request)
        return WorksReport.model_validate(reply.json())

    def end_works(self, parts: Sequence[str]) -> None:
        self._client.ask(
            "DELETE", "/maintenance", BULK_PATIENCE_S, params=self._as_of("/maintenance") | {"parts": [*parts]}
        )

    def verify(self, asked: VerifyRequest) -> VerifyReport:
        """Starts a verification, and returns as it begins."""
        reply = self._client.ask("POST", "/verifications", 2 * BULK_PATIENCE_S, json=asked.model_dump())
        return VerifyReport.model_validate(reply.json())

    def await_result(self, report: VerifyReport) -> VerifyReport:
        """Waits for a verification's result, also through an outage of the API, though not for ever."""
        give_up_at = time.monotonic() + report.seconds + RESULT_OVERDUE_S
        while report.verdict == "running":
            if time.monotonic() > give_up_at:
                raise ApiUnavailable(f"the verification {report.id} still has no result")
            time.sleep(POLL_S)
            with suppress(ApiUnavailable):
                report = VerifyReport.model_validate(self._read(f"/verifications/{report.id}"))
        return report

    def delays(self) -> DelayTable:
        return DelayTable.model_validate(self._read("/delay"))

    def _read(self, path: str, wait_s: float = 0, /, **query: Any) -> Any:
        """Gets an answer, which is stale only if it is so at every node that answers."""
        given = {name: value for name, value in query.items() if value is not None}

        def is_fresh(reply: Any) -> bool:
            return not (isinstance(answer := reply.json(), dict) and answer.get("stale"))

        return self._client.ask("GET", path, SLOW_PATH_PATIENCE_S, wait_s, good=is_fresh, params=given).json()

    def _as_of(self, path: str, **query: str) -> dict[str, Any]:
        return {"as_of": self._client.ask("GET", path, BULK_PATIENCE_S, params=query).headers[AS_OF_HEADER]}
