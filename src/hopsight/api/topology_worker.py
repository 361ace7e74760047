"""The process in which an api node has topology files built: parsing a large one would hold up its pages.

It stays for as long as files keep coming, since it then need check only what has changed (`topology/builder.py`).
"""

import gc
import os
import pickle
import select
import shutil
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO

from hopsight.api.workers import TooMuchMemory, within_memory
from hopsight.base.inputs import BadInput
from hopsight.ledger import differences
from hopsight.topology.builder import Builder
from hopsight.topology.fabric import Fabric
from hopsight.topology.reload import HUNG_S

IDLE_S = 3600.0  # chosen: it then gives its memory back, and the next file is checked whole
MOST_MEMORY = 2 << 30  # measured: 12,000 switches take 1.4 GB as YAML
MEMORY_FOR_A_BYTE = 30  # measured: more for each of the file's; as JSON, those 15 MB take 0.4 GB
TOO_LARGE_CURE = "It has very many mistakes, which `hopsight check` lists, or is too large for YAML: write JSON"
NICENESS = 5  # chosen: the api node's pages come first


class WorkerFailed(Exception):
    """The process failed, which says nothing of the file."""


class TopologyWorker:
    """Builds files for one caller at a time. The process ends with this one, which holds its input open."""

    def __init__(self, config_file: Path) -> None:
        self._command = [sys.executable, "-m", __name__, str(config_file)]
        self._process: subprocess.Popen[bytes] | None = None

    def build(self, text: IO[bytes], suffix: str) -> Fabric:
        """Raises BadInput, in which the file is called `topology`; or WorkerFailed."""
        was_running, began = self._process is not None, time.monotonic()
        process = self._process = self._process or subprocess.Popen(
            self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        most_bytes = MOST_MEMORY + MEMORY_FOR_A_BYTE * text.seek(0, os.SEEK_END)
        (limit := threading.Timer(HUNG_S, process.kill)).start()
        try:
            answer = within_memory(most_bytes, process, partial(_ask, process, text, suffix))
        except (OSError, EOFError, pickle.UnpicklingError, TooMuchMemory) as error:
            self.close()
            if was_running and time.monotonic() < began + HUNG_S:  # it may have idled, or kept a large file
                return self.build(text, suffix)
            if isinstance(error, TooMuchMemory):
                raise BadInput(f"topology: its check takes over {most_bytes >> 20:,} MB. {TOO_LARGE_CURE}") from error
            raise WorkerFailed from error
        finally:
            limit.cancel()
        if isinstance(answer, BadInput):
            raise answer
        return differences.fabric_from(answer)

    def close(self) -> None:
        if process := self._process:
            self._process = None
            process.kill()
            process.communicate()


def _ask(process: "subprocess.Popen[bytes]", text: IO[bytes], suffix: str) -> differences.Columns | BadInput:
    assert process.stdin and process.stdout
    pickle.dump((text.seek(0, os.SEEK_END), suffix), process.stdin)
    text.seek(0)
    shutil.copyfileobj(text, process.stdin)
    process.stdin.flush()
    return pickle.load(process.stdout)


def serve(config_file: Path) -> None:
    os.nice(NICENESS)
    gc.disable()  # a parsed file is millions of objects, with no cycle among them
    builder, requests = Builder(config_file), os.fdopen(sys.stdin.fileno(), "rb")
    while select.select([requests], [], [], IDLE_S)[0] and requests.peek():
        checks, (size, suffix) = builder.whole_checks, pickle.load(requests)
        pickle.dump(_answer(builder, requests.read(size), suffix), sys.stdout.buffer)
        sys.stdout.flush()
        if builder.whole_checks > checks:
            gc.collect()


def _answer(builder: Builder, text: bytes, suffix: str) -> differences.Columns | BadInput:
    with TemporaryDirectory() as folder:
        (file := Path(folder, f"topology{suffix}")).write_bytes(text)
        try:
            fabric = builder.build(file)
        except BadInput as error:
            return BadInput(str(error).replace(str(file), "topology"))
    try:
        return differences.columns_of(fabric)
    except ValueError as error:
        return BadInput(f"topology: {error}")


if __name__ == "__main__":
    serve(Path(sys.argv[1]))
