"""Replacing a file of the user's."""

import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hopsight.base.inputs import BadInput


@contextmanager
def draft_of(path: Path, like: Path) -> Iterator[Path]:
    """A file to write, which takes the place of `path` unless the block raises. A link stays one.

    It gets the owner and mode of `like`, if that exists: whoever reads it may be another user.
    """
    target, old = Path(os.path.realpath(path)), like.stat() if like.exists() else None
    if target.exists() and not target.is_file():
        raise BadInput(f"{path}: is not a regular file")
    draft = target.with_name(f".{os.getpid()}.{path.name}")
    try:
        draft.touch(0o600 if old else 0o666)
        yield draft
        if old:
            with suppress(PermissionError):
                os.chown(draft, old.st_uid, old.st_gid)
            draft.chmod(stat.S_IMODE(old.st_mode))
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)
