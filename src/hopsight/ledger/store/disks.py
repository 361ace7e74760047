"""The copies of the ledger in one store's folder. None is deleted unless a quorum holds a newer one.

    etcd/       the one that etcd runs on
    aside/      the one that it ran on before, until the store has caught up on a new copy, if there is room for both
    restored/   made from a backup, until the store starts on it
    former-*/   of an earlier generation of the ledger; the operator deletes these

A damaged folder may be impossible to move or delete. Then a mark such as `abandoned.etcd` is left beside it, and
`etcd-2/` takes its place.

What we know of a copy is in the names of empty files, where no flipped bit can change it.
"""

import itertools
import secrets
import shutil
import time
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from hopsight.ledger.disk import UNREADABLE, make_folder, names_in, sync, unless_unreadable
from hopsight.ledger.store.wal import FOUNDING_TERM, NO_LOG, Log, LogEnd, read_log

_NEW, _UNSERVED, _GENERATION, _FIRST_START = "new", "unserved", "generation.", "first-start."
_IN_DOUBT, _SERVED_AT, _RESTORED_AT, _ABANDONED = "in-doubt", "served-at.", "restored-at.", "abandoned."


def new_generation() -> int:
    """A new generation's number, from the clock. Terms start over in a new or restored ledger, so logs compare only
    within a generation. The later one stands."""
    return time.time_ns() // 1_000_000


def _marks(folder: Path) -> list[str]:
    """The names of the marks in a copy's folder. A copy whose marks cannot be read has a damaged log: see
    `Copy.log`."""
    with unless_unreadable():
        return names_in(folder)
    return []


def _marked(folder: Path, prefix: str) -> int:
    return max((int(name.removeprefix(prefix)) for name in _marks(folder) if name.startswith(prefix)), default=0)


def _mark(folder: Path, name: str) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    (folder / name).touch()
    sync(folder)
    sync(folder.parent)


@dataclass(frozen=True)
class Copy:
    """An etcd data directory. Its log is read once."""

    path: Path

    @cached_property
    def log(self) -> Log:
        try:
            return self._read_log()
        except OSError as error:
            if error.errno not in UNREADABLE:
                raise
            return Log(None, f"{error.filename or self.path} cannot be read: {error.strerror}", is_unread=True)

    def _read_log(self) -> Log:
        """Reads how far this copy's log goes. A new copy holds nothing until it belongs to a generation, and a leader
        has written to it."""
        marks = names_in(self.path)
        if _IN_DOUBT in marks:
            return NO_LOG
        if _NEW not in marks:
            return read_log(self.path)
        log = read_log(self.path) if self.generation and (self.path / "member/wal").exists() else NO_LOG
        return log if log.damage or (log.end or (0, 0))[0] > FOUNDING_TERM else NO_LOG

    @property
    def exists(self) -> bool:
        with unless_unreadable():
            return self.path.exists()
        return self.path.name in names_in(self.path.parent)

    @property
    def is_blank(self) -> bool:
        return not self.log.end and not self.log.damage

    @property
    def generation(self) -> int:
        return _marked(self.path, _GENERATION)

    @property
    def rank(self) -> tuple[int, bool, LogEnd]:
        return self.generation, not self.is_blank, self.log.end or (0, 0)

    @property
    def is_unserved(self) -> bool:
        """Whether no client has written to its generation yet."""
        return _UNSERVED in _marks(self.path)

    @property
    def has_snapshot(self) -> bool:
        """Whether the copy holds a snapshot that has been applied."""
        names = [path.name for path in self.path.glob("member/snap/*.snap*")]
        return bool(names) and all(name.endswith(".snap") for name in names)

    @property
    def disk_bytes(self) -> int:
        """The bytes that deleting this copy is sure to free."""
        with unless_unreadable():
            return sum(path.stat().st_blocks * 512 for path in self.path.rglob("*"))
        return 0

    @property
    def database(self) -> Path:
        return self.path / "member/snap/db"

    @property
    def checksums(self) -> Path:
        return self.path / "checksums"

    @property
    def database_id(self) -> int:
        """Changes when a leader's snapshot takes the place of the database."""
        try:
            return self.database.stat().st_ino
        except FileNotFoundError:
            return 0

    def mark_generation(self, generation: int) -> None:
        _mark(self.path, f"{_GENERATION}{generation}")

    def begin_generation(self, generation: int) -> None:
        """Marks a copy of the whole ledger with a generation, which it may be the first to reach."""
        _mark(self.path, _UNSERVED)
        self.mark_generation(generation)

    def mark_in_doubt(self) -> None:
        """Marks a new copy that could come to be made from a damaged store."""
        _mark(self.path, _IN_DOUBT)

    def clear_doubt(self) -> None:
        (self.path / _IN_DOUBT).unlink()
        sync(self.path)

    @property
    def restored_at(self) -> int:
        """When this copy was restored, in milliseconds of Unix time. 0 once it has served."""
        return _marked(self.path, _RESTORED_AT)

    @property
    def served_at(self) -> int:
        return _marked(self.path, _SERVED_AT)

    def mark_restored(self, now_ms: int) -> None:
        _mark(self.path, f"{_RESTORED_AT}{now_ms}")

    def mark_served(self) -> None:
        for mark in (self.path / _UNSERVED, self.path / _NEW, *self.path.glob(f"{_RESTORED_AT}*")):
            mark.unlink(missing_ok=True)
        self.note_time_of_service(new_generation())
        sync(self.path)

    def note_time_of_service(self, at_ms: int) -> None:
        mark = self.path / f"{_SERVED_AT}{at_ms}"
        if earlier := next(self.path.glob(f"{_SERVED_AT}*"), None):
            earlier.rename(mark)
        else:
            mark.touch()


class Disks:
    """Moves a store's copies between their uses. Any step may be cut short."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @property
    def in_use(self) -> Path:
        return self._place("etcd")

    @property
    def aside(self) -> Path:
        return self._place("aside")

    @property
    def restored(self) -> Path:
        return self._place("restored")

    def _place(self, use: str) -> Path:
        marks, names = names_in(self.folder), (f"{use}-{n}" if n > 1 else use for n in itertools.count(1))
        return self.folder / next(name for name in names if _ABANDONED + name not in marks)

    def newest(self) -> Copy:
        copies = [Copy(self.in_use), *(copy for copy in map(Copy, (self.aside, self.restored)) if copy.exists)]
        return max(copies, key=lambda copy: copy.rank) if len(copies) > 1 else copies[0]  # which spares reading a log

    @property
    def first_start(self) -> int:
        """The generation of the ledger that the operator has allowed to be founded; 0 for none."""
        return _marked(self.folder, _FIRST_START)

    def allow_first_start(self) -> None:
        make_folder(self.folder)
        _mark(self.folder, f"{_FIRST_START}{new_generation()}")

    def forbid_first_start(self) -> None:
        for mark in self.folder.glob(f"{_FIRST_START}*"):
            mark.unlink()
        sync(self.folder)

    def make_room(self) -> None:
        """Sets the newest copy aside, whatever its generation, and leaves an empty one in use."""
        kept = self.newest()
        for path in {self.in_use, self.aside, self.restored} - {kept.path}:
            self._retire_unless(Copy(path), kept.generation)
            self._delete(path)
        if kept.path != self.aside:
            self._vacate(kept.path, self.aside)
        _mark(self.in_use, _NEW)

    def take_into_use(self, copy: Copy) -> None:
        if copy.path != self.in_use:
            self._retire_unless(Copy(self.in_use), copy.generation)
            self._delete(self.in_use)  # it is of the same ledger, and older
            self._move(copy.path, self.in_use)
        if copy.is_blank:  # etcd cannot go on from a log that does not yet list the members
            if (member := self.in_use / "member").exists():
                self._move(member, self._new_trash())
            self._empty_trash()

    def note_serving(self) -> None:
        """Notes that the copy in use has caught up, and drops the one that was set aside."""
        Copy(self.in_use).mark_served()
        self._retire_unless(Copy(self.aside), Copy(self.in_use).generation)
        self._delete(self.aside)

    def give_up_copy_in_doubt(self) -> None:
        """Deletes a copy in doubt, with which a damaged store could outvote the sound one. To the others this disk is
        then an old one."""
        if _IN_DOUBT in _marks(self.in_use):
            self._delete(self.in_use)

    def delete_aside(self) -> None:
        self._delete(self.aside)

    def delete_restored(self) -> None:
        self._delete(self.restored)

    def retire_restored(self) -> None:
        """Retires a restored copy that came too late. Left there, it would replace the ledger at the next outage,
        however much later."""
        self._retire_unless(Copy(self.restored), Copy(self.in_use).generation)

    def retire(self, copy: Copy) -> None:
        self._vacate(copy.path, self.folder / f"former-{new_generation()}-{copy.path.name}")

    def _retire_unless(self, copy: Copy, generation: int) -> None:
        if copy.generation == generation:
            return
        if copy.is_blank:
            self._delete(copy.path)
        else:
            self.retire(copy)

    def _move(self, old: Path, new: Path) -> None:
        old.rename(new)
        sync(self.folder)

    def _vacate(self, path: Path, new: Path) -> None:
        if not Copy(path).exists or _ABANDONED + path.name in names_in(self.folder):
            return
        try:
            path.rename(new)
        except OSError as error:
            if error.errno not in UNREADABLE:
                raise
            _mark(self.folder, _ABANDONED + path.name)
        sync(self.folder)

    def _delete(self, path: Path) -> None:
        """Deletes a copy of the ledger. Half a copy would pass for a damaged one, so it is renamed first. What cannot
        be deleted stays."""
        self._vacate(path, self._new_trash())
        self._empty_trash()

    def _new_trash(self) -> Path:
        return self.folder / f"trash-{secrets.token_hex(4)}"

    def _empty_trash(self) -> None:
        for trash in self.folder.glob("trash*"):
            shutil.rmtree(trash, ignore_errors=True)
