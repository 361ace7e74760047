"""Writing a file whole."""

import errno
import os

import pytest

from hopsight.security.files import PRIVATE, write_whole


def test_a_full_disk_leaves_the_old_file_and_no_draft(tmp_path, monkeypatch):
    def refuse(_: int) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    write_whole(file := tmp_path / "reached", b"old", PRIVATE)
    monkeypatch.setattr(os, "fsync", refuse)
    with pytest.raises(OSError, match="No space"):
        write_whole(file, b"new", PRIVATE)
    assert [*tmp_path.iterdir()] == [file] and file.read_bytes() == b"old"
