"""A recovery reads a log many times. It parses each record once, and still sees every change."""

import os

from hopsight.ledger.store import wal


def entries(first: int, last: int) -> list[wal.Entry]:
    return [wal.Entry(2, at, b"\x08\x00\x10\x02\x18%c\x22\x04data" % at) for at in range(first, last + 1)]


def test_only_new_records_are_parsed_and_damage_to_old_ones_is_found(tmp_path, monkeypatch):
    monkeypatch.setattr(wal, "LOG_BYTES", 20_000)
    wal.begin(tmp_path, member=1, cluster=1)
    wal.append(tmp_path, entries(1, 100))
    assert wal.read_log(tmp_path) == wal.Log((2, 100), None)

    parsed, framed = [], wal._framed
    monkeypatch.setattr(wal, "_framed", lambda data, offset: parsed.append(offset) or framed(data, offset))
    wal.append(tmp_path, entries(101, 102))
    assert wal.read_log(tmp_path) == wal.read_log(tmp_path) == wal.Log((2, 102), None)
    assert len(parsed) < 20
    assert wal.last_entries(tmp_path)[-102:] == entries(1, 102)

    (file,) = tmp_path.glob("member/wal/*.wal")
    before = file.stat()
    file.write_bytes(file.read_bytes().replace(b"data", b"dada", 1))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert wal.read_log(tmp_path).damage
