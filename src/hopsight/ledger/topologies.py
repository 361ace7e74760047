"""The topologies under which probes were planned, by fingerprint. A plan or a view has only numbers, which mean
nothing without its topology.

Each prober keeps its own in the ledger. The archivers copy them to the archive, and leave only the newest in the
ledger. One leaves the archive after the last outcomes that may have been planned under it.

One that was applied in a small step is kept as its difference from an earlier one, which is kept *whole* for as long.
"""

import random
import time
import zlib
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import fields
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import numpy as np

from hopsight.base.controls import Applied
from hopsight.ledger import codec, differences, keys
from hopsight.ledger.archive.files import DAMAGE, Archive, ArchiveUnavailable
from hopsight.ledger.archive.index import ArchiveIndex, as_read
from hopsight.ledger.differences import Columns
from hopsight.ledger.etcd.calls import (
    Etcd,
    LedgerUnavailable,
    delete,
    delete_under,
    get,
    get_under,
    holds,
    put,
    rpc,
    times_written,
    written,
)
from hopsight.topology.fabric import Fabric
from hopsight.topology.unstored import load_unstored

PART_BYTES = 256 << 10  # well under etcd's default limit on a request
LONGEST_DIFFERENCE = 16 << 10  # derived: the least is stored in all, if each change adds 60 bytes and a whole is 2.3 MB
EXPIRED_AT_ONCE = 10_000  # chosen: several times what an hour of changes retires
KEPT_IN_LEDGER = 3  # so that an api node can follow a change, or its rollback, without the archive
LATE_SEALS = 10_000  # chosen: far more than can be open, and so be sealed after their topology has left
MOST_FAILED = 3  # chosen: files in one turn. With more, the whole archive is at fault, and each try may take long
REREAD_S = 600.0  # chosen: how soon a damaged file is written again, if the ledger still has that topology
RECHECK_S, RETRY_S = 5.0, 0.5  # a restore may take it out of the ledger again
NOT_STORED = (
    "planned under an earlier topology that hopsight has no copy of, as for a change made before an upgrade,"
    " or a damaged file in the archive's topologies/"
)

_last_whole: dict[int, Columns] = {}  # by its fingerprint. The next difference is nearly always from the same one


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
    """Stores a topology, unless the ledger has it. The list of its parts is written last, so a reader finds all of them
    or none."""
    key = keys.numbered(keys.TOPOLOGY, fingerprint)
    if etcd.read(get(key, keys_only=True))[0]:
        return
    prefix = b"%b%08x/" % (_parts_of(fingerprint), zlib.crc32(encoded))  # two machines may compress differently
    parts = {keys.numbered(prefix, at): encoded[at : at + PART_BYTES] for at in range(0, len(encoded), PART_BYTES)}
    # At a first start every prober does this at once. If each sent every part, they could swamp the stores for good.
    for part in random.sample([*parts], len(parts)):
        if not etcd.read(get(part, keys_only=True))[0]:
            etcd.txn([written(part, 0)], [put(part, parts[part])])
    present = [rpc.Compare(key=part, target=rpc.Compare.VERSION, result=rpc.Compare.GREATER) for part in parts]
    etcd.txn([written(key, 0), *present], [put(key, codec.pack(items=list(parts)))])


def store_step(etcd: Etcd, fabric: Fabric, after: int) -> None:
    """Stores a topology, if possible as a difference. `after` is the fingerprint of a topology that is much like it, or
    0."""
    key = keys.numbered(keys.TOPOLOGY, fabric.fingerprint)
    own, before = etcd.read(get(key, keys_only=True), get(keys.numbered(keys.TOPOLOGY, after)))
    if own:
        return
    whole = codec.unpack(before[0].value).get("against", after) if before else 0
    (listed,) = etcd.read(get(whole_key := keys.numbered(keys.TOPOLOGY, whole)))
    with suppress(ValueError):
        if listed and (old := _columns_of(whole, partial(_read, etcd))):
            changes = differences.difference(old, differences.columns_of(fabric))
            if len(record := codec.pack(items=[], against=whole, changes=changes)) <= LONGEST_DIFFERENCE:
                # The whole is listed again, or an archiver that has just taken it for unused could still drop it.
                writes = [put(whole_key, listed[0].value), put(key, record)]
                etcd.txn([written(key, 0), holds(whole_key, listed[0].value)], writes)
                return
    store(etcd, fabric.fingerprint, encode(fabric))


def keep_stored(etcd: Etcd, in_use: Callable[[], Iterable[Fabric]]) -> NoReturn:
    while True:
        with suppress(LedgerUnavailable):
            for fabric in in_use():
                if not etcd.read(get(keys.numbered(keys.TOPOLOGY, fabric.fingerprint), keys_only=True))[0]:
                    store(etcd, fabric.fingerprint, encode(fabric))
            time.sleep(RECHECK_S)
        time.sleep(RETRY_S)


def from_ledger(etcd: Etcd, fingerprint: int) -> Fabric | None:
    return _fabric(fingerprint, partial(_read, etcd))


def from_archive(archive: Archive, fingerprint: int) -> Fabric | None:
    return _fabric(fingerprint, partial(_read_file, archive))


def store_unstored(etcd: Etcd, path: Path) -> int:
    """Stores the file as an early release numbered it, so that its plans no longer depend on the file. A new ledger has
    none. Returns its fingerprint, or 0."""
    if times_written(etcd.read(get(keys.SEAL_COUNTER))[0]) and (fabric := load_unstored(path)):
        store(etcd, fabric.fingerprint, encode(fabric))
        return fabric.fingerprint
    return 0


def _fabric(fingerprint: int, read: Callable[[int], bytes | None]) -> Fabric | None:
    if not (stored := read(fingerprint)):
        return None
    if not (whole := _against(stored)):
        return decode(stored)
    old = _columns_of(whole, read)
    return differences.fabric_from(differences.patched(old, codec.unpack(stored)["changes"])) if old else None


def _against(stored: bytes) -> int:
    """The fingerprint of the topology from which that is the difference; 0 if it is a whole one."""
    return int(codec.unpack(stored).get("against", 0)) if len(stored) <= LONGEST_DIFFERENCE else 0


def _columns_of(whole: int, read: Callable[[int], bytes | None]) -> Columns | None:
    if not (columns := _last_whole.get(whole)) and (stored := read(whole)) and not _against(stored):
        columns = differences.columns_of(decode(stored))
        _last_whole.clear()
        _last_whole[whole] = columns
    return columns


def _read_file(archive: Archive, fingerprint: int) -> bytes | None:
    """A topology's file; None if it is missing or damaged, so that only the probes of its time go without."""
    try:
        stored = archive.read_file(_file_of(fingerprint))
    except ArchiveUnavailable as trouble:
        if getattr(trouble.__cause__, "errno", None) not in DAMAGE:
            raise
        return None
    return stored if stored and codec.is_intact(stored) else None


def _file_of(fingerprint: int) -> str:
    return f"topologies/{fingerprint}"


def _parts_of(fingerprint: int) -> bytes:
    return keys.numbered(keys.TOPOLOGY_PART, fingerprint) + b"/"


def _read(etcd: Etcd, fingerprint: int) -> bytes | None:
    """A topology's stored bytes, or None. A difference stands in the place of the list of parts."""
    (listed,) = etcd.read(get(keys.numbered(keys.TOPOLOGY, fingerprint)))
    if listed and _against(listed[0].value):
        return bytes(listed[0].value)
    parts = [keys.value_held(*etcd.read(get(part))) for entry in listed for part in codec.unpack(entry.value)["items"]]
    return b"".join(parts) if parts and all(parts) else None


class TopologyArchiver:
    """Copies topologies to the archive. Any number may run at once."""

    def __init__(self, etcd: Etcd, index: ArchiveIndex) -> None:
        self._etcd, self._index = etcd, index
        # By the archive's ID and the revision at which one was stored: the whole that it needs, or 0.
        self._copied: dict[tuple[str, int], int] = {}
        self._reread_at = time.monotonic()

    def step(self) -> None:
        """Moves old topologies to the archive. A topology leaves the ledger only just after its file has been read
        back. Raises LedgerUnavailable."""
        listed, seals, applied = self._etcd.read(
            get_under(keys.TOPOLOGY, keys_only=True), get(keys.SEAL_COUNTER), get(keys.APPLIED)
        )
        last = codec.decode_model(Applied, applied[0].value) if applied else None
        identity = self._index.prove().value.decode() if listed else ""
        known, self._copied, failed = self._copied, {}, dict[int, ArchiveUnavailable]()
        if time.monotonic() >= self._reread_at + REREAD_S:
            known, self._reread_at = {}, time.monotonic()
        for entry in sorted(listed, key=lambda entry: entry.create_revision):  # a whole before its differences
            try:
                if (whole := known.get(copy := (identity, entry.create_revision))) is None:
                    whole = self._copy(identity, keys.number_in(entry.key), failed)
            except ArchiveUnavailable as trouble:  # that may be so for this file alone
                whole, failed[keys.number_in(entry.key)] = None, trouble
                if len(failed) > MOST_FAILED:
                    raise
            if whole is not None:
                self._copied[copy] = whole
        needed = {last.fingerprint, *last.steps} if last else set()  # by nodes that start
        needed.update(self._copied.values())
        for entry in (entry for entry in listed if (identity, entry.create_revision) not in self._copied):
            needed.update(_against(own.value) for own in self._etcd.read(get(entry.key))[0])
        copied = {0, *(keys.number_in(it.key) for it in listed if (identity, it.create_revision) in self._copied)}
        for entry in sorted(listed, key=lambda entry: -entry.mod_revision)[KEPT_IN_LEDGER:]:
            if (fingerprint := keys.number_in(entry.key)) in needed or fingerprint in failed:
                continue
            with suppress(ArchiveUnavailable):  # the next reading of all files reports that
                if self._copy(identity, fingerprint, failed) in {*copied, *failed}:
                    retired = put(
                        keys.numbered(keys.TOPOLOGY_RETIRED, fingerprint), keys.checked_digits(times_written(seals))
                    )
                    drop = [delete(entry.key), delete_under(_parts_of(fingerprint)), retired]
                    self._etcd.txn([as_read(entry.key, [entry])], drop)
        if failed:
            raise failed.popitem()[1]

    def _copy(self, identity: str, fingerprint: int, unfiled: Container[int] = ()) -> int | None:
        """Copies a topology to its file, and returns what `_against` does; None if that failed. A whole file is never
        replaced by a difference: others may need it. A difference from one that is `unfiled` is written whole."""
        archive, stored = self._index.archive, _read(self._etcd, fingerprint)
        if not (stored and codec.is_intact(stored)):
            return None
        filed, whole = _read_file(archive, fingerprint), _against(stored)
        if whole in unfiled:
            if not (fabric := from_ledger(self._etcd, fingerprint)):
                return None
            stored = encode(fabric)
        if filed == stored or (whole and filed and not _against(filed)):
            return whole
        archive.write_file(identity, name := _file_of(fingerprint), stored)
        return whole if archive.read_file(name) == stored else None

    def expire(self) -> None:
        """Drops the files of those that left the ledger well before the oldest outcomes that are kept were sealed."""
        by_age = {"sort_target": rpc.RangeRequest.MOD, "sort_order": rpc.RangeRequest.ASCEND, "limit": EXPIRED_AT_ONCE}
        retired, in_ledger = self._etcd.read(
            get_under(keys.TOPOLOGY_RETIRED, **by_age), get_under(keys.TOPOLOGY, keys_only=True)
        )
        oldest = next(self._index.segments(per_read=1), None) if retired else None
        for entry in retired:
            if oldest and keys.number_held([entry]) + LATE_SEALS < oldest.first:
                self._index.prove()
                if (fingerprint := keys.number_in(entry.key)) not in {keys.number_in(own.key) for own in in_ledger}:
                    self._index.archive.remove_file(_file_of(fingerprint))
                self._etcd.txn([as_read(entry.key, [entry])], [delete(entry.key)])
