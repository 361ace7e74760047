"""The topologies under which probes were planned, by fingerprint. A plan or a view has only numbers, which mean
nothing without its topology.

Each prober keeps its own in the ledger. The archivers copy them to the archive, and leave only the newest in the
ledger. One leaves the archive after the last outcomes that may have been planned under it.
"""

import time
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import fields
from typing import Any, NoReturn

import numpy as np

from hopsight.base.controls import Applied
from hopsight.ledger import codec, keys
from hopsight.ledger.archive.files import Archive, ArchiveUnavailable
from hopsight.ledger.archive.index import ArchiveIndex, as_read
from hopsight.ledger.etcd.calls import (
    Etcd,
    LedgerUnavailable,
    delete,
    delete_under,
    get,
    get_under,
    put,
    rpc,
    times_written,
    written,
)
from hopsight.topology.fabric import Fabric

PART_BYTES = 256 << 10  # well under etcd's default limit on a request
KEPT_IN_LEDGER = 3  # so that an api node can follow a change, or its rollback, without the archive
LATE_SEALS = 10_000  # chosen: far more than can be open, and so be sealed after their topology has left
RECHECK_S, RETRY_S = 5.0, 0.5  # a restore may take it out of the ledger again
NOT_STORED = "planned under an earlier topology that hopsight has no copy of, as for a change made before an upgrade"


def encode(fabric: Fabric) -> bytes:
    values = {field.name: getattr(fabric, field.name) for field in fields(fabric)}
    arrays = {name: (own.dtype.str, own.tobytes()) for name, own in values.items() if isinstance(own, np.ndarray)}
    return codec.pack(arrays=arrays, lists={name: own for name, own in values.items() if name not in arrays})


def decode(stored: bytes) -> Fabric:
    record = codec.unpack(stored, "arrays lists")
    arrays = {name: np.frombuffer(bytearray(items), dtype) for name, (dtype, items) in record["arrays"].items()}
    values: dict[str, Any] = arrays | record["lists"]
    return Fabric(**{field.name: values[field.name] for field in fields(Fabric) if field.name in values})


def store(etcd: Etcd, fingerprint: int, encoded: bytes) -> None:
    """Unless the ledger has it. The list of its parts is written last, so a reader finds all of them or none."""
    key = keys.numbered(keys.TOPOLOGY, fingerprint)
    if etcd.read(get(key, keys_only=True))[0]:
        return
    prefix = b"%b%08x/" % (_parts_of(fingerprint), zlib.crc32(encoded))  # two machines may compress differently
    parts = {keys.numbered(prefix, at): encoded[at : at + PART_BYTES] for at in range(0, len(encoded), PART_BYTES)}
    for part, value in parts.items():
        etcd.txn([written(part, 0)], [put(part, value)])
    present = [rpc.Compare(key=part, target=rpc.Compare.VERSION, result=rpc.Compare.GREATER) for part in parts]
    etcd.txn([written(key, 0), *present], [put(key, codec.pack(items=list(parts)))])


def keep_stored(etcd: Etcd, in_use: Callable[[], Iterable[Fabric]]) -> NoReturn:
    while True:
        with suppress(LedgerUnavailable):
            for fabric in in_use():
                if not etcd.read(get(keys.numbered(keys.TOPOLOGY, fabric.fingerprint), keys_only=True))[0]:
                    store(etcd, fabric.fingerprint, encode(fabric))
            time.sleep(RECHECK_S)
        time.sleep(RETRY_S)


def from_ledger(etcd: Etcd, fingerprint: int) -> Fabric | None:
    stored = _read(etcd, fingerprint)
    return decode(stored) if stored else None


def from_archive(archive: Archive, fingerprint: int) -> Fabric | None:
    stored = archive.read_file(_file_of(fingerprint))
    if stored is not None and not codec.is_intact(stored):
        raise ArchiveUnavailable(f"topologies/{fingerprint} in the archive at {archive.location} is damaged")
    return decode(stored) if stored else None


def _file_of(fingerprint: int) -> str:
    return f"topologies/{fingerprint}"


def _parts_of(fingerprint: int) -> bytes:
    return keys.numbered(keys.TOPOLOGY_PART, fingerprint) + b"/"


def _read(etcd: Etcd, fingerprint: int) -> bytes | None:
    (listed,) = etcd.read(get(keys.numbered(keys.TOPOLOGY, fingerprint)))
    parts = [keys.value_held(*etcd.read(get(part))) for entry in listed for part in codec.unpack(entry.value)["items"]]
    return b"".join(parts) if parts and all(parts) else None


class TopologyArchiver:
    """Any number may run at once."""

    def __init__(self, etcd: Etcd, index: ArchiveIndex) -> None:
        self._etcd, self._index = etcd, index
        self._copied: set[tuple[str, int]] = set()  # the archive's ID, and the revision at which one was stored

    def step(self) -> None:
        """A topology leaves the ledger only just after its file has been read back. Raises LedgerUnavailable."""
        listed, seals, applied = self._etcd.read(
            get_under(keys.TOPOLOGY, keys_only=True), get(keys.SEAL_COUNTER), get(keys.APPLIED)
        )
        last = codec.decode_model(Applied, applied[0].value) if applied else None
        needed = (last.fingerprint, *last.steps) if last else ()  # by nodes that start
        identity = self._index.prove().value.decode() if listed else ""
        for age, entry in enumerate(sorted(listed, key=lambda entry: -entry.mod_revision)):
            fingerprint = keys.number_in(entry.key)
            is_old = age >= KEPT_IN_LEDGER and fingerprint not in needed
            if (is_old or (identity, entry.mod_revision) not in self._copied) and self._copy(identity, fingerprint):
                self._copied.add((identity, entry.mod_revision))
                if is_old:
                    drop = [delete(entry.key), delete_under(_parts_of(fingerprint))]
                    drop.append(
                        put(
                            keys.numbered(keys.TOPOLOGY_RETIRED, fingerprint), keys.checked_digits(times_written(seals))
                        )
                    )
                    self._etcd.txn([as_read(entry.key, [entry])], drop)

    def _copy(self, identity: str, fingerprint: int) -> bool:
        archive, stored = self._index.archive, _read(self._etcd, fingerprint)
        if not (stored and codec.is_intact(stored)):
            return False
        if archive.read_file(name := _file_of(fingerprint)) != stored:
            archive.write_file(identity, name, stored)
        return archive.read_file(name) == stored

    def expire(self) -> None:
        """Drops the files of those that left the ledger well before the oldest outcomes that are kept were sealed."""
        retired, in_ledger = self._etcd.read(get_under(keys.TOPOLOGY_RETIRED), get_under(keys.TOPOLOGY, keys_only=True))
        oldest = next(self._index.segments(per_read=1), None) if retired else None
        for entry in retired:
            if oldest and keys.number_held([entry]) + LATE_SEALS < oldest.first:
                self._index.prove()
                if (fingerprint := keys.number_in(entry.key)) not in {keys.number_in(own.key) for own in in_ledger}:
                    self._index.archive.remove_file(_file_of(fingerprint))
                self._etcd.txn([as_read(entry.key, [entry])], [delete(entry.key)])
