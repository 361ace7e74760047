"""Old pages of the alert feed, as files of the archive: a line of JSON for each event, compressed.

A file's name has a digest of its lines. So it proves its content, and a ledger that has gone back, and filled the
same positions with other events, overwrites nothing.
"""

import hashlib
import re
from contextlib import suppress

import zstandard

from hopsight.ledger.archive.files import Archive, ArchiveUnavailable, Hole
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.archive.owners import ID_PATTERN, UNSIGNED, signature
from hopsight.ledger.archive.timed_reads import TimedReads

CACHED_FILES = 16  # chosen: one switch's last alerts lie in up to eleven, of about 1.5 MB each
ZSTD_LEVEL = 9  # chosen: they are written once, and kept for ever
_NAME = re.compile(rf"alerts/(\d+)-\d+-[0-9a-f]+(?:\.({ID_PATTERN}))?\.jsonl\.zst")


class AlertHole(Hole):
    feed, what = "alerts", "alert events"


def _digest(text: bytes) -> str:
    return hashlib.sha256(text).hexdigest()[:16]


class AlertFiles:
    """Writes and reads the files of old alert events. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, index: ArchiveIndex) -> None:
        self._index = index
        self._cached = TimedReads(self._lines, CACHED_FILES)

    def write(self, first: int, lines: list[bytes], name: str = "") -> str:
        """Returns the file's name, once it is durable in the ledger's own archive, and has been read back.
        One that is written again keeps its `name`."""
        text = b"".join(line + b"\n" for line in lines)
        stem = f"alerts/{first}-{first + len(lines) - 1}-{_digest(text)}"
        name = name if name.startswith(f"{stem}.") else f"{stem}{signature(self._index.own_id())}.jsonl.zst"
        self._index.archive.write_file(self._index.prove().value.decode(), name, zstandard.compress(text, ZSTD_LEVEL))
        if self._intact(name) != lines:
            raise ArchiveUnavailable(f"{name} cannot be read from the archive, although it was just written")
        return name

    def read(self, name: str) -> list[bytes]:
        """Raises AlertHole, but only with the true archive in view."""
        return self._cached(name)

    def is_intact(self, name: str) -> bool:
        with suppress(ArchiveUnavailable):
            return bool(self._intact(name))
        return False

    def _lines(self, name: str) -> list[bytes]:
        if not (lines := self._intact(name)):
            self._index.prove()
            lines = self._intact(name)
            self._index.prove()
        if not lines:
            first, last, _ = name.removeprefix("alerts/").split("-")
            raise AlertHole(int(first), int(last), f"{name} is missing or damaged")
        return lines

    def _intact(self, name: str) -> list[bytes]:
        return intact_lines(self._index.archive, name)


def owners_by_name(archive: Archive) -> dict[str, str]:
    """The owner of each file of alerts, for every ledger, in the order of the files' first positions."""
    found = filter(None, map(_NAME.fullmatch, archive.files_in("alerts")))
    return {name[0]: name[2] or UNSIGNED for name in sorted(found, key=lambda name: (int(name[1]), name[0]))}


def intact_lines(archive: Archive, name: str) -> list[bytes]:
    """A file's lines; none if it is missing or damaged."""
    try:
        text = zstandard.decompress(archive.read_file(name) or b"")
    except (zstandard.ZstdError, MemoryError):
        return []
    return text.split(b"\n")[:-1] if f"-{_digest(text)}." in name else []
