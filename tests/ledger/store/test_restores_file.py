"""The note of earlier restores lies beside the backups, where a person may edit it."""

import re

import pytest

from hopsight.ledger import epochs
from hopsight.ledger.store.backup import RESTORES_FILE

pytestmark = pytest.mark.cluster


def test_blank_lines_do_no_harm_and_a_line_that_is_no_epoch_is_named(start_stores, tmp_path):
    stores, backup, notes = start_stores(how_many=1), tmp_path / "backup", tmp_path / RESTORES_FILE
    assert stores.command("backup-ledger", backup).returncode == 0
    stores.supervisor.kill()
    for spoilt in (b"twelve", b"\xff\0", b"9" * 30):
        notes.write_bytes(b"1\n" + spoilt + b"\n")
        result = stores.restore("store-0", backup)
        assert (result.returncode, result.stderr.count("\n")) == (2, 1), result.stderr
        assert f"{RESTORES_FILE}: line 2" in result.stderr

    ahead = epochs.by_calendar() + 100_000
    notes.write_text(f"\n1\r\n  \n{ahead}")  # and the last line has no end
    result = stores.restore("store-0", backup)
    assert result.returncode == 0, result.stderr
    first = int(re.search(r"epoch (\d+)", result.stdout)[1])
    assert first > ahead
    assert [int(word) for word in notes.read_text().split()] == [1, ahead, first - 1]
