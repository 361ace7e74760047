"""What an api node has taken in place of the ledger, on its own disk until the ledger has it."""

import os
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from pydantic import BaseModel

from hopsight.base.records import AlertEvent, Intent, epoch_of
from hopsight.ledger.disk import make_folder, sync
from hopsight.ledger.etcd.calls import with_checksum


class Entry(BaseModel):
    last_batch: tuple[int, int, str] | None = None  # as in `Asked`
    event: AlertEvent | None = None


class StandInLog:
    """A line for each entry. One that is torn or damaged is passed over: the other api nodes have it too."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self.last_batches: dict[int, Intent] = {}  # by epoch, each with the largest capacity in it
        self.events: list[AlertEvent] = []  # replaced whole, so any thread may read it
        with suppress(OSError):
            for line in file.read_bytes().splitlines():
                if line == with_checksum(text := line.rpartition(b"#")[0]):
                    self._take(Entry.model_validate_json(text))

    def __bool__(self) -> bool:
        return bool(self.last_batches or self.events)

    def add(self, entry: Entry) -> None:
        """Raises OSError if it is only in memory."""
        self._take(entry)
        if is_new := not self._file.exists():
            make_folder(self._file.parent)
        with self._file.open("ab", 0) as file:
            line = b"\n" + with_checksum(entry.model_dump_json(exclude_none=False).encode())
            if file.write(line) != len(line):
                raise OSError("the disk took only a part of it")
            os.fdatasync(file)
        if is_new:
            sync(self._file.parent)

    def clear(self) -> None:
        """If the file stays, its entries are offered to the ledger again, which takes none twice."""
        self.last_batches, self.events = {}, []
        with suppress(OSError):
            self._file.unlink()

    def _take(self, entry: Entry) -> None:
        if entry.event:
            self.events = [*self.events, entry.event]
        if entry.last_batch:
            batch, capacity, plan = entry.last_batch
            known = self.last_batches.get(epoch_of(batch), Intent(batch, capacity, bytes.fromhex(plan)))
            merged = replace(known, batch=max(batch, known.batch), count=max(capacity, known.count))
            self.last_batches = self.last_batches | {epoch_of(batch): merged}
