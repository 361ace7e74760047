"""The file system has lost one day's folder of the archive: every call that leads through it fails."""

import errno
import os
import time
from pathlib import Path
from types import SimpleNamespace

import pyarrow.fs
import pytest

from hopsight.api.sql import Query
from hopsight.base.inputs import BadInput
from hopsight.ledger.archive import files as archive
from hopsight.ledger.archive.files import SECONDS_PER_DAY, Archive, Hole
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.archiver import Archiver

pytestmark = pytest.mark.cluster


@pytest.fixture(params=[errno.EUCLEAN, errno.EIO], ids=["a bad inode", "a bad sector"])
def spoil(request, monkeypatch):
    def spoil_folder(folder: Path) -> None:
        def failing(real, place: int):
            def call(*arguments, **options):
                if str(arguments[place]).startswith(str(folder)):
                    raise OSError(request.param, os.strerror(request.param), str(arguments[place]))
                return real(*arguments, **options)

            return call

        local = pyarrow.fs.LocalFileSystem
        calls = {name: failing(getattr(local, name), 1) for name in ("open_input_file", "delete_file")}
        monkeypatch.setattr(Archive, "_store", (type("Damaged", (local,), calls)(), str(folder.parents[1])))
        monkeypatch.setattr(os, "scandir", failing(os.scandir, 0))
        monkeypatch.setattr(Path, "mkdir", failing(Path.mkdir, 0))

    return spoil_folder


@pytest.fixture
def archive_at(monkeypatch):
    """Archives three batches at noon, so many days ago. Gives them, and that day's folder."""
    noon = (time.time() // SECONDS_PER_DAY + 0.5) * SECONDS_PER_DAY

    def archive_three(stores, days_ago: int) -> tuple[list[int], Path]:
        sealed, at = stores.seal_batches(3), noon - days_ago * SECONDS_PER_DAY
        with monkeypatch.context() as patch:
            patch.setattr(archive, "time", SimpleNamespace(**vars(time) | {"time": lambda: at}))
            assert Archiver(stores.config, stores.ledger).archive_next()
        return sealed, stores.config.archive.path / time.strftime("outcomes/%Y-%m-%d", time.gmtime(at))

    return archive_three


def ask(stores, where: str = "true") -> tuple[list[int], list[tuple[int, int]], list[str]]:
    query = Query(stores.config, f"SELECT first_probe_id FROM batches WHERE {where} ORDER BY 1", [])
    batches = [int(row["first_probe_id"]) for row in query.rows()]
    return batches, [(hole.first, hole.last) for hole in query.holes], query.damaged_folders


def test_a_query_answers_from_the_other_days_and_tells_of_the_loss(start_stores, archive_at, spoil):
    stores = start_stores(how_many=1)
    (sound, _), (_, folder) = archive_at(stores, 3), archive_at(stores, 1)
    spoil(folder)
    assert ask(stores) == (sound, [(4, 6)], [f"outcomes/{folder.name}"])
    assert ask(stores, f"archived_at < TIMESTAMPTZ '{folder.name} 00:00:00+00' - INTERVAL 1 HOUR") == (sound, [], [])
    stores.supervisor.kill()  # and nothing else shows that the newest files are gone
    assert ask(stores) == (sound, [], [f"outcomes/{folder.name}"])


def test_archiving_and_expiry_go_on_though_it_is_todays_folder(start_stores, archive_at, spoil):
    stores = start_stores(how_many=1)
    _, folder = archive_at(stores, 0)
    spoil(folder)
    later, _ = archive_at(stores, 0)
    assert stores.ledger.room().unarchived_seals == 0
    with pytest.raises(Hole):
        stores.feed()
    assert stores.feed(3)[0] == ask(stores)[0] == later
    Archiver(stores.config, stores.ledger).expire(time.time() + 9 * SECONDS_PER_DAY)
    assert Archive(stores.config.archive).segments() == []


def test_a_damaged_folder_that_is_past_its_retention_is_no_loss(start_stores, archive_at, spoil):
    stores = start_stores(how_many=1)
    (_, folder), (kept, _) = archive_at(stores, 10), archive_at(stores, 0)
    spoil(folder)
    Archiver(stores.config, stores.ledger).expire(time.time())
    assert ask(stores) == (kept, [], [])


def test_a_folder_that_has_become_a_file_is_a_hole_and_stops_nothing(start_stores, archive_at, tmp_path):
    stores = start_stores(how_many=1)
    first, folder = archive_at(stores, 0)
    folder.rename(tmp_path / "copy")
    folder.touch()
    later, _ = archive_at(stores, 0)
    assert ask(stores) == (later, [(1, 3)], [])
    folder.unlink()
    (tmp_path / "copy").rename(folder)
    assert stores.feed()[0] == ask(stores)[0] == first + later


def test_a_damaged_folder_of_marks_names_the_command_that_cures_it(start_stores, archive_at, spoil):
    stores = start_stores(how_many=1)
    (first, _), index = archive_at(stores, 0), ArchiveIndex(stores.config, stores.ledger.etcd)
    spoil(stores.config.archive.path / "identity" / index.prove().value.decode())
    with pytest.raises(BadInput, match="hopsight give-up-archive"):
        ask(stores)
    index.give_up()
    assert any([index.found(api) for api in stores.config.apis])
    later, _ = archive_at(stores, 0)
    Archiver(stores.config, stores.ledger).expire(time.time())
    assert ask(stores) == (first + later, [], [])


def test_give_up_archive_cures_damage_to_the_folder_of_all_marks(start_stores, archive_at, spoil, monkeypatch):
    stores = start_stores(how_many=1)
    (first, _), index = archive_at(stores, 0), ArchiveIndex(stores.config, stores.ledger.etcd)
    spoil(stores.config.archive.path / "identity")
    monkeypatch.setattr(Archive, "_store", (Archive._store[0], str(stores.config.archive.path)))
    with pytest.raises(BadInput, match="hopsight give-up-archive"):
        ask(stores)
    index.give_up()
    assert any([index.found(api) for api in stores.config.apis])
    later, _ = archive_at(stores, 0)
    assert ask(stores) == (first + later, [], [])
    Archiver(stores.config, stores.ledger).expire(time.time() + 9 * SECONDS_PER_DAY)
    assert index.noted_clock() > 0
