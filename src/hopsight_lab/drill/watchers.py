"""The drill's clients. Each reads the public API in a process of its own, so that none can delay another's stamps."""

import json
import multiprocessing
import queue
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import IO, Any, Self

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopsight.api.client import RETRY_PAUSE_S, ApiUnavailable, Client, Refused, WentBack
from hopsight.api.repair.client import RepairClient
from hopsight.base.records import AlertEvent
from hopsight.repair.pauses import PAUSE
from hopsight_lab.record import files

READING_EVERY_S = 1.0
COME_BACK_S = 90.0
ROW_GROUP = 1 << 20
OUTCOME_COLUMNS = {"probe_id": pa.uint64(), "outcome": pa.dictionary(pa.int8(), pa.string())}

Job = Callable[[Client, Path, int, threading.Event], None]


class Watchers:
    """Follows alerts, outcomes and coverage into a record's folder, from entry to exit."""

    def __init__(self, new_client: Callable[[], Client], folder: Path, sample: int, has_lossless: bool = False) -> None:
        self._arguments, self._has_lossless = (new_client, folder, sample), has_lossless
        self._running: list[tuple[multiprocessing.process.BaseProcess, Connection]] = []

    def __enter__(self) -> Self:
        context = multiprocessing.get_context("spawn")
        for job in (_watch_alerts, _watch_outcomes, partial(_watch_coverage, self._has_lossless)):
            ours, theirs = context.Pipe()
            process = context.Process(target=_work, args=(job, theirs, *self._arguments), daemon=True)
            process.start()
            theirs.close()
            self._running.append((process, ours))
        for _, line in self._running:
            line.recv()
        return self

    def __exit__(self, *_: object) -> None:
        for _process, line in self._running:
            line.close()
        for process, _line in self._running:
            process.join()


def read_again(client: Client, folder: Path, sample: int) -> None:
    """The second reading. Whatever the API cannot give is missing from the files, and so counts as lost."""
    deadline = time.monotonic() + COME_BACK_S
    while time.monotonic() < deadline:
        with suppress(ApiUnavailable):
            client.alert_page()
            break
        time.sleep(RETRY_PAUSE_S)
    with (folder / files.FINAL_ALERTS).open("w") as log, suppress(ApiUnavailable):
        for event in client.read_alerts():
            _append(log, _alert_row(event))
    with _OutcomeFile(folder / files.FINAL_OUTCOMES, OUTCOME_COLUMNS) as file, suppress(ApiUnavailable):
        for page in client.read_outcomes(sample=sample):
            file.add(page.table)


def _work(job: Job, runner: Connection, new_client: Callable[[], Client], folder: Path, sample: int) -> None:
    """Runs until the runner closes its end of the pipe, or dies."""

    def stop_with_runner() -> None:
        runner.poll(None)
        stop.set()

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    stop = threading.Event()
    threading.Thread(target=stop_with_runner, daemon=True).start()
    with new_client() as client:
        runner.send("started")
        job(client, folder, sample, stop)


def _go_on(news: WentBack) -> None:
    """Lets a reader go on after a hole or a loss of writes. The record keeps what was lost and what came twice, for the
    checks to find."""
    print(f"a reader was told: {news}", file=sys.stderr)


def _watch_alerts(client: Client, folder: Path, _sample: int, stop: threading.Event) -> None:
    firing: queue.SimpleQueue[AlertEvent | None] = queue.SimpleQueue()
    engineer = threading.Thread(target=_acknowledge, args=(client, folder, firing, stop), daemon=True)
    engineer.start()
    with (folder / files.ALERTS).open("w") as log:
        for event in client.follow_alerts(stop=stop, on_going_back=_go_on):
            _append(log, {"seen_at": time.time()} | _alert_row(event))
            if event.state in ("firing", "updated"):  # one that became critical needs acknowledging again
                firing.put(event)
    firing.put(None)
    engineer.join()


def _acknowledge(
    client: Client, folder: Path, firing: queue.SimpleQueue[AlertEvent | None], stop: threading.Event
) -> None:
    with (folder / files.ACKS).open("w") as log:
        while event := firing.get():
            try:
                confirmed = client.ack(event.switch, by="drill", seq=event.seq, at=event.at)
            except ApiUnavailable:
                if not stop.wait(RETRY_PAUSE_S):
                    firing.put(event)
            except Refused:
                continue  # it resolved or became critical first
            else:
                _append(log, {"switch": confirmed.switch, "seq": confirmed.seq, "confirmed_at": time.time()})


def _watch_outcomes(client: Client, folder: Path, sample: int, stop: threading.Event) -> None:
    with _OutcomeFile(folder / files.OUTCOMES, OUTCOME_COLUMNS | {"seen_at": pa.float64()}) as file:
        for page in client.follow_outcomes(stop=stop, sample=sample, on_going_back=_go_on):
            file.add(page.table.append_column("seen_at", pa.array(np.full(len(page.table), time.time()))))


def _watch_coverage(has_lossless: bool, client: Client, folder: Path, _sample: int, stop: threading.Event) -> None:
    with (folder / files.COVERAGE).open("w") as coverage, (folder / files.COUNTERS).open("w") as counters:
        while not stop.wait(-time.monotonic() % READING_EVERY_S):
            with suppress(ApiUnavailable):
                pauses = {"pauses": _pauses(client)} if has_lossless else {}
                report = client.coverage()
                _append(coverage, {"seen_at": time.time()} | report.model_dump() | pauses)
                nodes = client.status().nodes
                _append(counters, {"seen_at": time.time(), "nodes": nodes})


def _pauses(client: Client) -> list[str]:
    return [event.text for event in RepairClient(client).between(["*"]).events if event.kind == PAUSE]


def _alert_row(event: AlertEvent) -> dict[str, Any]:
    return event.model_dump(mode="json")


def _append(log: IO[str], row: dict[str, Any]) -> None:
    print(json.dumps(row), file=log, flush=True)


class _OutcomeFile:
    """Written as pages come, so that little is left to do when the drill ends."""

    def __init__(self, path: Path, columns: dict[str, pa.DataType]) -> None:
        self._writer = pq.ParquetWriter(
            path,
            pa.schema(columns),
            use_dictionary=[name for name in columns if name != "probe_id"],
            column_encoding={"probe_id": "DELTA_BINARY_PACKED"},
            write_statistics=False,
        )
        self._pages: list[pa.Table] = []
        self._rows = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._flush()
        self._writer.close()

    def add(self, page: pa.Table) -> None:
        self._pages.append(page)
        self._rows += len(page)
        if self._rows >= ROW_GROUP:
            self._flush()

    def _flush(self) -> None:
        if self._rows:
            self._writer.write_table(pa.concat_tables(self._pages).combine_chunks())
        self._pages, self._rows = [], 0
