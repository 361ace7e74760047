"""The copies of the ledger in one store's folder. None is deleted before a quorum has given the store a newer one.

    etcd/       the one that etcd runs on
    aside/      the one that it ran on before, until the store has caught up as a new member
    restored/   made from a backup, until the store starts on it
    former-*/   of a ledger that a restore or a first start has replaced; the operator deletes these

What we know of a copy is in the names of empty files, where no flipped bit can change it.
"""

import shutil
import time
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from hopsight.ledger.disk import sync
from hopsight.ledger.store.wal import Log, LogEnd, read_log

_LEARNER, _GENERATION, _FIRST_START = "learner", "generation.", "first-start."


def new_generation() -> int:
    """Terms start over in a new or restored ledger, so logs compare only within a generation. The later one stands."""
    return time.time_ns() // 1_000_000


def _marked(folder: Path, prefix: str) -> int:
    return max((int(mark.name.removeprefix(prefix)) for mark in folder.glob(f"{prefix}*")), default=0)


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
        return read_log(self.path)

    @property
    def is_blank(self) -> bool:
        return not self.log.end and not self.log.damage

    @property
    def generation(self) -> int:
        return _marked(self.path, _GENERATION)

    @property
    def rank(self) -> tuple[bool, int, LogEnd]:
        return not self.is_blank, self.generation, self.log.end or (0, 0)

    @property
    def is_learner(self) -> bool:
        """Whether it is that of a member which is not known to have a vote: not yet, or no longer."""
        return (self.path / _LEARNER).exists()

    @property
    def has_snapshot(self) -> bool:
        """Whether it holds a snapshot that has been applied."""
        names = [path.name for path in self.path.glob("member/snap/*.snap*")]
        return bool(names) and all(name.endswith(".snap") for name in names)

    @property
    def database_id(self) -> int:
        """Changes when a leader's snapshot takes the place of the database."""
        database = self.path / "member/snap/db"
        return database.stat().st_ino if database.exists() else 0

    def mark_generation(self, generation: int) -> None:
        _mark(self.path, f"{_GENERATION}{generation}")

    def mark_voter(self) -> None:
        (self.path / _LEARNER).unlink(missing_ok=True)
        sync(self.path)


class Disks:
    """Any step may be cut short."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.in_use, self.aside, self.restored = (folder / name for name in ("etcd", "aside", "restored"))

    def newest(self) -> Copy:
        paths = [self.in_use, *(path for path in (self.aside, self.restored) if path.exists())]
        return max(map(Copy, paths), key=lambda copy: copy.rank)

    @property
    def first_start(self) -> int:
        """The generation of the ledger that the operator has allowed to be founded; 0 for none."""
        return _marked(self.folder, _FIRST_START)

    def allow_first_start(self) -> None:
        _mark(self.folder, f"{_FIRST_START}{new_generation()}")

    def make_room(self, generation: int, voter: bool) -> None:
        """Leaves an empty copy in use, for a member of that generation's ledger."""
        for path in (self.in_use, self.aside, self.restored):
            self._retire_unless(Copy(path), generation)
        if self.aside.exists() and Copy(self.aside).rank >= Copy(self.in_use).rank:
            self._delete(self.in_use)
        elif (self.in_use / "member").exists():
            self._set_aside()
        if not voter:
            _mark(self.in_use, _LEARNER)
        Copy(self.in_use).mark_generation(generation)

    def take_into_use(self, copy: Copy) -> None:
        if copy.path != self.in_use:
            self._retire_unless(Copy(self.in_use), copy.generation)
            self._delete(self.in_use)  # it is of the same ledger, and older
            self._move(copy.path, self.in_use)

    def note_serving(self) -> None:
        """The copy in use has a vote and has caught up."""
        self._retire_unless(Copy(self.aside), Copy(self.in_use).generation)
        self._delete(self.aside)
        for mark in self.folder.glob(f"{_FIRST_START}*"):
            mark.unlink()
        sync(self.folder)

    def _set_aside(self) -> None:
        _mark(self.in_use, _LEARNER)
        self._delete(self.aside)
        self._move(self.in_use, self.aside)

    def _retire_unless(self, copy: Copy, generation: int) -> None:
        if copy.generation == generation:
            return
        if copy.is_blank:
            self._delete(copy.path)
        else:
            self._move(copy.path, self.folder / f"former-{new_generation()}-{copy.path.name}")

    def _move(self, old: Path, new: Path) -> None:
        old.rename(new)
        sync(self.folder)

    def _delete(self, path: Path) -> None:
        """Half a copy would pass for a damaged one, so it is renamed first."""
        trash = self.folder / "trash"
        shutil.rmtree(trash, ignore_errors=True)
        if path.exists():
            self._move(path, trash)
            shutil.rmtree(trash)
