"""Keeping a store that was given up out of the ledger that went on without it.

Its etcd may still be running, with a higher term or a longer log, and Raft knows nothing of generations. But etcd
talks to no peer of another cluster. So each round gives its starters a new cluster ID, and the others learn it as they
copy. The ID is in the head of each log file, under a running checksum that all later records continue. One with the
same checksum is chosen, so nothing else has to be rewritten, and damage is not covered up.
"""

import hashlib
import os
from pathlib import Path

import google_crc32c

from hopsight.ledger.store import wal


def new_cluster(data_dir: Path, occasion: str) -> None:
    """Gives a stopped etcd's log a new cluster ID. Copies of one ledger get the same ID for one occasion. If cut short,
    it can be done again."""
    for path, offset, old in wal.cluster_ids(data_dir):
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), with_same_checksum(old, occasion), offset)
            os.fdatasync(file)


def with_same_checksum(number: bytes, occasion: str) -> bytes:
    """Another Protocol Buffers number of that length with the same CRC. A CRC is linear, so elimination finds one."""

    def checksum(value: int) -> int:
        return google_crc32c.value(value.to_bytes(len(number), "little"))

    free = [1 << 8 * byte + bit for byte in range(len(number) - 1) for bit in range(7)]  # the rest say how long it is
    basis: list[tuple[int, int]] = []  # a change to the checksum, and the change to the number that makes it

    def reduced(effect: int, change: int) -> tuple[int, int]:
        for other_effect, other_change in basis:
            if effect ^ other_effect < effect:
                effect, change = effect ^ other_effect, change ^ other_change
        return effect, change

    for bit in free:
        basis.append(reduced(checksum(bit) ^ checksum(0), bit))
    old, drawn = int.from_bytes(number, "little"), int.from_bytes(hashlib.sha256(occasion.encode()).digest())
    new = old & ~sum(free) | drawn & sum(free)
    return reduced(checksum(new) ^ checksum(old), new)[1].to_bytes(len(number), "little")
