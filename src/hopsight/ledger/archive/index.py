"""What the ledger knows of the archive: which place it is, which files it should have, and which of them are lost."""

import contextlib
import time
from collections.abc import Iterator, Sequence

from hopsight.base.config import Config
from hopsight.ledger import codec, keys
from hopsight.ledger.archive import clock, owners
from hopsight.ledger.archive.files import Archive, ArchiveUnavailable, Hole, Segment
from hopsight.ledger.etcd.calls import (
    Etcd,
    LedgerUnavailable,
    Message,
    delete,
    get,
    get_under,
    holds_more_than,
    put,
    rpc,
    written,
)

SEGMENTS_PER_READ = 2000
QUIET_FILES = 3  # chosen: a ledger that has missed its turn for so many files no longer archives there


class Expired(Exception):
    """The file was dropped just now, for its age."""


def as_read(key: bytes, stored: Sequence[Message]) -> Message:
    """A condition that holds while the key is as it was read. Once it has been put again, this is never true again."""
    revision = stored[0].mod_revision if stored else 0
    return rpc.Compare(key=key, target=rpc.Compare.MOD, result=rpc.Compare.EQUAL, mod_revision=revision)


def _ends_in(stored: Sequence[Message]) -> list[Segment]:
    return [Segment.decode(end) for entry in stored for end in codec.unpack(entry.value)["items"]]


class ArchiveIndex:
    """The ledger's index of the archive. Thread-safe. Any method may raise LedgerUnavailable."""

    def __init__(self, config: Config, etcd: Etcd) -> None:
        self.archive = Archive(config.archive)
        self._etcd, self._retention_days = etcd, config.archive.retention_days
        self._config = config
        self.quiet_s = QUIET_FILES * config.archive.file_seconds
        is_folder = (config.archive.url or "file:").startswith("file:")
        self._needs_two = is_folder and len(config.apis) > 1  # a path can mean another disk on each machine

    def found(self, api: str) -> bool:
        """Whether the ledger has an archive. It adopts a folder only once two api nodes, or its only one, have it.

        Each node leaves a new ID in its folder and offers it in the ledger. One that finds another's adopts it.
        """
        self.owned_ids(api)
        adopted, floor, offers = self._etcd.read(get(keys.ARCHIVE), get(keys.TRIMMED), get_under(keys.ARCHIVE_OFFER))
        if adopted:
            return True
        own_key, trimmed, none_adopted = (
            keys.named(keys.ARCHIVE_OFFER, api),
            keys.number_held(floor),
            written(keys.ARCHIVE, 0),
        )
        visible = [offer for offer in offers if self.archive.reaches(offer.value.decode(), trimmed)]
        for offer in visible:
            if offer.key != own_key or not self._needs_two:
                self._etcd.txn([none_adopted, as_read(offer.key, [offer])], [put(keys.ARCHIVE, offer.value)])
                return self.found(api)
        if visible:
            return False
        self._refuse_if_in_use()
        own, identity = [offer for offer in offers if offer.key == own_key], self.archive.new_identity(trimmed)
        self._etcd.txn([none_adopted, as_read(own_key, own)], [put(own_key, identity.encode())])
        return not self._needs_two and self.found(api)

    def _refuse_if_in_use(self) -> None:
        """Refuses an archive to which another ledger has just written. Two ledgers keep their files apart, but a reader
        of the folder itself would count both."""
        if any(self._etcd.read(get(keys.LAST_SEGMENT, keys_only=True), get(keys.LOST, keys_only=True))):
            return  # the files may be its own
        if any(abs(time.time() - file.archived_at) < self.quiet_s for file in self.archive.segments()):
            raise ArchiveUnavailable(
                f"another ledger has written to {self.archive.location} in the last {self.quiet_s:g} s. "
                "If its cluster still runs, give this one an archive of its own"
            )

    def twins_files(self) -> list[Segment]:
        """The files of the last minutes that are signed as ours, and that a ledger which has gone back does not list.
        Those that are named after it went back are of a cluster which still runs on the ledger of the backup."""
        own, loss = self._etcd.read(get(keys.LEDGER_ID), get(keys.LOST, keys_only=True))
        now, twins = time.time(), list[Segment]()
        for file in self.archive.segments(now - self.quiet_s, now) if own and loss else ():
            if (
                file.owner.encode() == keys.without_checksum(own[0].value)
                and abs(now - file.archived_at) < self.quiet_s
            ):
                (listed,) = self._etcd.read(get_under(keys.SEGMENT, keys.numbered(keys.SEGMENT, file.first), limit=1))
                twins += [file] * all(Segment.decode(entry.value).file != file.file for entry in listed)
        return twins

    def note_unlisted(self, api: str, now: float) -> None:
        """After a loss of writes, records where the files from before it end, so that their own loss shows. Those that
        have expired by `now` are forgotten."""
        stored, loss = self._etcd.read(get(keys.UNLISTED_ENDS), get(keys.LOST, keys_only=True))
        if not loss:
            return
        ends, is_new = _ends_in(stored), not stored or stored[0].mod_revision < loss[0].mod_revision
        kept = [end for end in ends if not end.is_older_than(self._retention_days, now)]
        if is_new:
            present, owned = self.archive.segments(), self.owned_ids(api)  # first: a new file is listed already
            in_hand = (Segment.decode(entry.value) for entry in self._etcd.read(get(keys.LAST_SEGMENT))[0])
            listed = {segment.file for segment in (*in_hand, *self.segments())}
            unlisted = [file for file in present if file.owner in owned and file.file not in listed]
            firsts = {file.first for file in unlisted}
            kept += [file for file in unlisted if file.last + 1 not in firsts and file not in kept]
        if is_new or kept != ends:
            record = put(keys.UNLISTED_ENDS, codec.pack(items=[end.encode() for end in kept]))
            self._etcd.txn([as_read(keys.UNLISTED_ENDS, stored), as_read(keys.LOST, loss)], [record])

    def unlisted_ends(self) -> list[Segment]:
        """The files that `note_unlisted` has recorded. They may be gone."""
        return _ends_in(*self._etcd.read(get(keys.UNLISTED_ENDS)))

    def forked(self, present: Sequence[Segment]) -> set[str]:
        """The names of those files that a copy of this ledger has written, which a restore made in another cluster.
        They are signed as ours, and not listed. So are the files that this ledger has lost, but those are from before
        its present generation: by their names, or, whatever the clock said, by where `note_unlisted` found them to end.
        """
        wanted = keys.LEDGER_ID, keys.GENERATION, keys.LOST, keys.UNLISTED_ENDS, keys.LAST_SEGMENT
        own, generation, loss, stored, newest = self._etcd.read(*map(get, wanted))
        if not own or (loss and not (stored and stored[0].mod_revision > loss[0].mod_revision)):
            return set()
        owner, began_at = keys.without_checksum(own[0].value).decode(), keys.number_held(generation) / 1000
        lost_to = max((end.last for end in _ends_in(stored)), default=0)
        later = {it.file for it in present if it.owner == owner and it.archived_at > began_at and it.last > lost_to}
        return later - {Segment.decode(entry.value).file for entry in newest} - {it.file for it in self.segments()}

    def own_id(self) -> str:
        """This ledger's ID, for the name of a new file."""
        return owners.own_id(self._etcd)

    def owned_ids(self, api: str) -> set[str]:
        """The IDs in the names of this ledger's files. That node's folder and the ledger then both have them all."""
        return owners.reconcile(self._config, self._etcd, api)

    def give_up(self) -> None:
        """Lets the api nodes adopt the place that they now share. The files that it lacks become holes."""
        adopted, offers = self._etcd.read(get(keys.ARCHIVE), get_under(keys.ARCHIVE_OFFER))
        self._etcd.txn([as_read(keys.ARCHIVE, adopted)], [delete(entry.key) for entry in (*adopted, *offers)])

    def prove(self) -> Message:
        """The ledger's entry for the archive. Raises ArchiveUnavailable unless this node has that one, up to date."""
        adopted, floor = self._etcd.read(get(keys.ARCHIVE), get(keys.TRIMMED))
        where = self.archive.location
        if not adopted:
            raise ArchiveUnavailable(f"no two api nodes have been seen to share the archive at {where}")
        if not self.archive.reaches(adopted[0].value.decode(), keys.number_held(floor)):
            raise ArchiveUnavailable(f"{where} is not the ledger's archive: it is unmounted, unshared or an old copy")
        return adopted[0]

    def noted_clock(self) -> float:
        """The time by which files have been dropped. Raises ArchiveUnavailable, as `prove` does."""
        return self.archive.noted_clock(self.prove().value.decode())

    def segments(self, start: int = 0, per_read: int = SEGMENTS_PER_READ) -> Iterator[Segment]:
        """The files that have been written, from the one that holds or follows position `start`."""
        while True:
            page = get_under(keys.SEGMENT, keys.numbered(keys.SEGMENT, start), limit=per_read)
            stored, floor = self._etcd.read(page, get(keys.TRIMMED))
            segments = (Segment.decode(entry.value) for entry in stored)
            yield from (segment for segment in segments if segment.first <= keys.number_held(floor))
            if len(stored) < per_read:
                return
            start = keys.number_in(stored[-1].key) + 1

    def read(self, segment: Segment) -> bytes:
        """The file, exactly as it was written. Raises Expired, or Hole, which it also records.

        A reader goes past a hole for good, so a file is called lost only with the true archive in view on both sides.
        """
        with contextlib.suppress(Hole):
            return self.archive.read(segment)
        self.prove()
        try:
            return self.archive.read(segment)
        except Hole as hole:
            now = max(clock.read(self._etcd) or time.time(), self.noted_clock())
            if segment.is_older_than(self._retention_days, now):
                raise Expired from hole
            with contextlib.suppress(LedgerUnavailable):  # the archivers' own checks will come to it
                self._record(segment, hole)
            raise

    def holes(self) -> list[Message]:
        """The records of lost files, oldest first. Each value is a sentence."""
        return list(self._etcd.read(get_under(keys.HOLE))[0])

    def forget(self, hole: Message) -> None:
        self._etcd.txn([as_read(hole.key, [hole])], [delete(hole.key)])

    def _record(self, segment: Segment, hole: Hole) -> None:
        key, indexed = keys.numbered(keys.HOLE, segment.last), keys.numbered(keys.SEGMENT, segment.last)
        self._etcd.txn([holds_more_than(indexed, b""), written(key, 0)], [put(key, str(hole).encode())])
