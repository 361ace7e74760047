"""A number that a node keeps in a file of its own, since the ledger may lose it."""

from contextlib import suppress
from pathlib import Path

from hopsight.ledger import keys
from hopsight.ledger.etcd.damage import with_checksum, without_checksum
from hopsight.security.files import PRIVATE, write_whole


def read_number(file: Path | None) -> int:
    """0 if the file is missing or damaged."""
    with suppress(OSError, ValueError):
        stored = file.read_bytes() if file else b""
        return int(without_checksum(stored)) * (stored == with_checksum(without_checksum(stored)))
    return 0


def keep_number(file: Path | None, number: int) -> None:
    """A disk that refuses it stops no node."""
    if file:
        with suppress(OSError):
            write_whole(file, keys.checked_digits(number), PRIVATE)
