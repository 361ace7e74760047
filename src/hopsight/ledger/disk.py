"""Making what was written to a disk survive a loss of power."""

import errno
import mmap
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

UNREADABLE = errno.EIO, errno.EUCLEAN, errno.EBADMSG  # the disk or its file system has lost what was there
CHUNK_BYTES = 1 << 20
CHECK_S, HUNG_S = 2.0, 10.0


def sync(path: Path) -> None:
    """Makes a file's contents durable, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def hand_over(path: Path) -> None:
    """Gives what root has made to the owner of the folder that it is in: an operator may be root, and no node is."""
    if os.geteuid() == 0 and path.lstat().st_uid == 0 and (owner := path.parent.stat()).st_uid != 0:
        for _, folders, files, descriptor in os.fwalk(path, topdown=False) if path.is_dir() else ():
            for name in (*folders, *files):
                os.chown(name, owner.st_uid, owner.st_gid, dir_fd=descriptor, follow_symlinks=False)
        os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)


def make_folder(path: Path) -> None:
    """Makes the folder and any missing parents, and hands each over to its owner."""
    for folder in (*reversed(path.parents), path):
        if not folder.exists():
            folder.mkdir(0o700 if folder == path else 0o777, exist_ok=True)
            hand_over(folder)


@contextmanager
def unless_unreadable() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in UNREADABLE:
            raise


def names_in(folder: Path) -> list[str]:
    """The names in a folder, or none if it does not exist. A name is listed even if its file is damaged, and
    `Path.exists` would raise."""
    try:
        return os.listdir(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []


@contextmanager
def in_memory(path: Path) -> Iterator[mmap.mmap]:
    """A copy, whose unwritten parts take no room. If the file itself were mapped, a bad sector would be a signal."""
    with path.open("rb") as file:
        offset, size = 0, os.fstat(file.fileno()).st_size
        with mmap.mmap(-1, size, mmap.MAP_PRIVATE) as data:
            while offset < size:
                try:
                    offset = os.lseek(file.fileno(), offset, os.SEEK_DATA)
                except OSError as error:
                    if error.errno == errno.ENXIO:  # the rest was never written
                        break
                    raise
                if not (chunk := os.pread(file.fileno(), max(0, min(CHUNK_BYTES, size - offset)), offset)):
                    break
                data[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
            yield data


class Pulse:
    """Writes a byte to a file now and then, from a thread, until the process ends. An error is an answer too."""

    def __init__(self, path: Path) -> None:
        self._path, self._asked_at = path, float("inf")
        self.has_failed = False  # the last write
        threading.Thread(target=self._run, name="disk", daemon=True).start()

    @property
    def has_stopped(self) -> bool:
        return time.monotonic() - self._asked_at > HUNG_S

    def _run(self) -> None:
        while True:
            time.sleep(CHECK_S)
            self._asked_at = time.monotonic()
            try:
                with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file:
                    file.write(b"\0")
                    os.fdatasync(file)
                self.has_failed = False
            except OSError:
                self.has_failed = True
            self._asked_at = float("inf")
