"""What an api node has taken in place of the ledger, on its own disk until the ledger has it."""

import os
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import BinaryIO

from pydantic import BaseModel

from hopsight.base.records import AlertEvent, Intent, epoch_of
from hopsight.ledger.disk import make_folder, sync
from hopsight.ledger.etcd.damage import with_checksum

ROOM_BYTES = 16 << 20  # derived: a quarter of an hour of eight probers' batches, and some thousands of events


class Entry(BaseModel):
    last_batch: tuple[int, int, str] | None = None  # as in `Asked`, like the next
    spent: dict[int, int] = {}
    event: AlertEvent | None = None


class StandInLog:
    """A line for each entry. One that is torn or damaged is passed over: the other api nodes have it too.

    The file takes its room ahead of need, since whatever filled the stores' disks may fill this one. Callers take
    turns, but for the writes that `add` returns.
    """

    def __init__(self, file: Path) -> None:
        self._path, self._end, self.has_room = file, 0, False
        self._file: BinaryIO | None = None
        self.last_batches: dict[int, Intent] = {}  # by epoch, each with the largest capacity in it
        self.spent: dict[int, int] = {}  # by batch
        self.events: list[AlertEvent] = []  # replaced whole, so any thread may read it
        with suppress(OSError):
            self._end = len(content := file.read_bytes().rstrip(b"\0"))
            for line in (line.strip(b"\0") for line in content.splitlines()):
                if line == with_checksum(text := line.rpartition(b"#")[0]):
                    self._take(Entry.model_validate_json(text))

    def __bool__(self) -> bool:
        return bool(self.last_batches or self.events)

    def take_room(self) -> None:
        with suppress(OSError):
            os.posix_fallocate(self._opened().fileno(), 0, ROOM_BYTES)
            self.has_room = True

    def add(self, entry: Entry) -> Callable[[], None]:
        """Returns what puts it on the disk, so that on a slow one several wait together. Either raises OSError if it
        is only in memory."""
        self._take(entry)
        file, line = self._opened(), b"\n" + with_checksum(entry.model_dump_json(exclude_none=False).encode())
        start, self._end = self._end, self._end + len(line)

        def write() -> None:
            if os.pwrite(file.fileno(), line, start) != len(line):
                raise OSError("the disk took only a part of it")
            os.fdatasync(file)

        return write

    def _opened(self) -> BinaryIO:
        if not self._file:
            make_folder(self._path.parent)
            self._path.touch()
            sync(self._path.parent)
            self._file = self._path.open("r+b", 0)
        return self._file

    def clear(self) -> None:
        """Empties the log. If the file stays, its entries are offered to the ledger again, which takes none twice."""
        self.last_batches, self.spent, self.events = {}, {}, []
        with suppress(OSError):
            self._path.unlink(missing_ok=True)
            self._file, self._end, self.has_room = None, 0, False

    def _take(self, entry: Entry) -> None:
        self.spent |= entry.spent
        if entry.event:
            self.events = [*self.events, entry.event]
        if entry.last_batch:
            batch, capacity, plan = entry.last_batch
            known = self.last_batches.get(epoch_of(batch), Intent(batch, capacity, bytes.fromhex(plan)))
            merged = replace(known, batch=max(batch, known.batch), count=max(capacity, known.count))
            self.last_batches = self.last_batches | {epoch_of(batch): merged}
