"""Nothing is trimmed that is not in the one shared archive, and what the archive loses is reported as a hole."""

import errno
import json
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pyarrow.fs
import pytest

from hopsight.base.config import Config
from hopsight.ledger import archiver
from hopsight.ledger.archive import files as archive
from hopsight.ledger.archive.files import Archive, ArchiveUnavailable
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.history import History

pytestmark = pytest.mark.cluster


def with_folder(config: Config, folder: Path, apis: int = 1) -> Config:
    """The configuration, on a machine where its archive's path leads to that folder."""
    archive = config.archive.model_copy(update={"path": folder})
    nodes = {f"api-{number}": config.apis["api-0"] for number in range(apis)}
    return config.model_copy(update={"archive": archive, "apis": nodes})


def archive_files(stores, *sizes: int) -> tuple[list[int], list[Path]]:
    sealed = []
    for size in sizes:
        sealed += stores.seal_batches(size)
        assert Archiver(stores.config, stores.ledger).archive_next()
    return sealed, sorted(stores.config.archive.path.rglob("*.parquet"), key=lambda file: int(file.stem.split("-")[1]))


def hole_after(stores, cursor: int) -> tuple[int, int]:
    with pytest.raises(Exception, match="lost from the archive") as raised:
        stores.feed(cursor)
    return raised.value.first, raised.value.last


def test_nothing_is_trimmed_until_two_api_nodes_are_seen_to_share_the_folder(start_stores, tmp_path):
    stores = start_stores(file_seconds=0.06)
    folders = [tmp_path / "one", tmp_path / "another"]
    configs = [with_folder(stores.config, folder, apis=2) for folder in folders]
    # Each is first in its own configuration, and so takes that name.
    configs[1].apis = dict(reversed(configs[1].apis.items()))
    movers = [archiver.start(config, stores.connect()) for config in configs]
    sealed = stores.seal_batches(20)
    time.sleep(0.5)
    assert stores.ledger.room().unarchived_seals == 20
    assert all("share" in stores.eventually(lambda mover=mover: mover.trouble) for mover in movers)

    (tmp_path / "link").symlink_to(folders[0])
    folders[1].rename(tmp_path / "unused")
    while True:  # the archiver makes its folder again whenever it finds none
        try:
            (tmp_path / "link").rename(folders[1])
            break
        except OSError:
            shutil.rmtree(folders[1], ignore_errors=True)
    stores.eventually(lambda: stores.ledger.room().unarchived_seals == 0 and not any(each.trouble for each in movers))
    for mover, config in zip(movers, configs, strict=True):
        mover.stop()
        assert stores.feed(history=History(config, stores.ledger))[0] == sealed


@pytest.mark.parametrize("wrong", ["unmounted", "an old copy"])
def test_a_folder_that_is_not_the_archive_gets_no_file_and_shows_no_hole(stores, tmp_path, wrong):
    folder, mover = stores.config.archive.path, Archiver(stores.config, stores.ledger)
    sealed, _ = archive_files(stores, 5)
    impostor = shutil.copytree(folder, tmp_path / "copy") if wrong == "an old copy" else tmp_path / "mount point"
    impostor.mkdir(exist_ok=True)
    sealed += archive_files(stores, 5)[0] + stores.seal_batches(5)
    folder.rename(tmp_path / "away")
    impostor.rename(folder)
    with pytest.raises(ArchiveUnavailable):
        mover.archive_next()
    with pytest.raises(ArchiveUnavailable):
        stores.feed()

    folder.rename(impostor)
    (tmp_path / "away").rename(folder)
    assert mover.archive_next()
    assert stores.feed()[0] == sealed


def test_a_folder_that_is_unmounted_at_any_step_of_a_write_loses_nothing(stores, tmp_path, monkeypatch):
    """The folder is mounted whenever the archiver checks. The mount point keeps whatever was written under it."""
    folder, away, mount_point = stores.config.archive.path, tmp_path / "away", tmp_path / "mount point"
    sealed, write, sync = archive_files(stores, 2)[0], Archive.write, archive.sync
    mount_point.mkdir()

    def next_step(synced: Path | None = None) -> None:
        nonlocal steps_left
        if synced:
            sync(synced)
        if (steps_left := steps_left - 1) == 0:
            folder.rename(away)
            mount_point.rename(folder)

    def write_and_mount(*arguments) -> None:
        next_step()
        try:
            write(*arguments)
        finally:
            if away.exists():
                folder.rename(mount_point)
                away.rename(folder)

    monkeypatch.setattr(archive, "sync", next_step)
    monkeypatch.setattr(Archive, "write", write_and_mount)
    for step in 2 * [*range(1, 13)]:
        sealed, steps_left = sealed + stores.seal_batches(2), step
        with suppress(ArchiveUnavailable):
            Archiver(stores.config, stores.ledger).archive_next()
    assert stores.feed()[0] == sealed
    assert not [file for file in mount_point.rglob("*") if file.is_file()]


def test_a_lost_file_is_a_hole_that_a_reader_can_pass_until_it_is_put_back(stores):
    sealed, (_, missing, cut, swapped, last) = archive_files(stores, 5, 5, 5, 5, 5)
    originals = {file: file.read_bytes() for file in (missing, cut, swapped)}
    missing.unlink()
    cut.write_bytes(originals[cut][:-100])
    swapped.write_bytes(last.read_bytes())
    assert [hole_after(stores, cursor) for cursor in (0, 7, 10, 15)] == [(6, 10), (8, 10), (11, 15), (16, 20)]
    assert stores.feed(20)[0] == sealed[20:]
    with pytest.raises(Exception, match="lost from the archive"):
        stores.history().find_seal(sealed[7])

    for file, content in originals.items():
        file.write_bytes(content)
    assert stores.feed()[0] == sealed


def test_damage_is_found_with_no_reader_and_forgotten_once_mended(start_stores):
    stores = start_stores(file_seconds=0.06)
    _, (_, file, _) = archive_files(stores, 5, 5, 5)
    content = file.read_bytes()
    file.write_bytes(content[:-1])
    mover = archiver.start(stores.config, stores.connect())
    assert "positions 6 to 10 are lost" in stores.eventually(lambda: mover.loss)
    file.write_bytes(content)
    stores.eventually(lambda: mover.loss is None)
    mover.stop()


def test_files_that_are_put_back_together_are_forgotten_together(stores):
    mover, files = Archiver(stores.config, stores.ledger), archive_files(stores, *[1] * 6)[1]
    contents = {file: file.read_bytes() for file in files}
    for file in files:
        file.unlink()
    stores.eventually(lambda: mover.check_next() or len(mover.holes) == 6)
    for file, content in contents.items():
        file.write_bytes(content)
    mover.check_next()
    assert not mover.holes


def test_a_file_that_is_lost_halfway_through_its_trimming_costs_only_what_was_trimmed(stores, monkeypatch):
    sealed, trim = stores.seal_batches(10), Archiver._trim
    with monkeypatch.context() as patch:
        patch.setattr(Archiver, "_trim", lambda self, at, entries, *rest: trim(self, at, entries[:4], *rest))
        Archiver(stores.config, stores.ledger).archive_next()
    next(stores.config.archive.path.rglob("*.parquet")).unlink()
    assert hole_after(stores, 0) == (1, 4)
    assert Archiver(stores.config, stores.ledger).archive_next()
    assert stores.ledger.room().unarchived_seals == 0
    assert hole_after(stores, 0) == (1, 4)
    assert stores.feed(4)[0] == sealed[4:]


def test_an_archive_that_is_lost_for_good_is_replaced_only_on_an_operators_word(stores):
    sealed = archive_files(stores, 5)[0] + stores.seal_batches(5)
    shutil.rmtree(stores.config.archive.path)
    with pytest.raises(ArchiveUnavailable):
        Archiver(stores.config, stores.ledger).archive_next()
    assert stores.command("give-up-archive").returncode == 0
    assert Archiver(stores.config, stores.ledger).archive_next()
    assert hole_after(stores, 0) == (1, 5)
    assert stores.feed(5)[0] == sealed[5:]


def test_after_a_restore_a_query_counts_each_batch_once_and_every_file_expires(stores, tmp_path):
    sealed = archive_files(stores, 5)[0] + stores.seal_batches(5)
    assert stores.command("backup-ledger", tmp_path / "backup").returncode == 0
    sealed += archive_files(stores, 3, 3)[0]
    stores.supervisor.kill()
    assert stores.command("restore-ledger", "store-0", tmp_path / "backup").returncode == 0
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    sealed += archive_files(stores, 2)[0]
    result = stores.command("query", "SELECT first_probe_id FROM batches ORDER BY 1", "--json")
    assert [int(json.loads(row)["first_probe_id"]) for row in result.stdout.splitlines()] == sealed
    assert (result.returncode, result.stderr) == (0, "")
    Archiver(stores.config, stores.ledger).expire(time.time() + 8 * 86_400)
    assert not list(stores.config.archive.path.rglob("*.parquet"))


@pytest.mark.parametrize("lost", [0, 1])
def test_a_lost_file_from_between_a_backup_and_its_restore_is_told_too(stores, tmp_path, lost):
    archive_files(stores, 5)
    assert stores.command("backup-ledger", tmp_path / "backup").returncode == 0
    unlisted = archive_files(stores, 3, 3, 3)[1][1:]
    stores.supervisor.kill()
    time.sleep(1)  # files are dated to the second
    assert stores.command("restore-ledger", "store-0", tmp_path / "backup").returncode == 0
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    archive_files(stores, 10)
    unlisted[lost].unlink()
    assert stores.command("query", "SELECT count(*) FROM batches").returncode == 3


def test_a_file_that_the_file_system_has_damaged_is_a_hole_and_holds_up_no_expiry(stores, monkeypatch):
    _, files = archive_files(stores, 5, 5, 5)

    def failing(name: str):
        def call(system, path, *more):
            if path == str(files[1]):
                raise OSError(errno.EUCLEAN, "Structure needs cleaning")
            return getattr(real, name)(path, *more)

        return call

    real = pyarrow.fs.LocalFileSystem()
    damaged = type("Damaged", (type(real),), {name: failing(name) for name in ("open_input_file", "delete_file")})
    monkeypatch.setattr(Archive, "_store", (damaged(), str(stores.config.archive.path)))
    assert hole_after(stores, 5) == (6, 10)
    Archiver(stores.config, stores.ledger).expire(time.time() + 8 * 86_400)
    assert list(stores.config.archive.path.rglob("*.parquet")) == [files[1]]


def test_an_archiver_that_meets_a_bug_or_hangs_says_so_and_carries_on(start_stores, monkeypatch):
    stores = start_stores(file_seconds=0.06)
    mover = archiver.start(stores.config, stores.connect())
    for mishap, told in ((lambda *_: 1 / 0, "ZeroDivisionError"), (lambda *_: time.sleep(1) or 1 / 0, "done nothing")):
        with monkeypatch.context() as patch:
            patch.setattr(Archive, "write", mishap)
            patch.setattr(archiver, "STUCK_S", 0.3, raising=False)
            stores.seal_batches(3)
            stores.eventually(lambda told=told: told in (mover.trouble or ""))
        stores.eventually(lambda: stores.ledger.room().unarchived_seals == 0 and not mover.trouble)
    mover.stop()


def test_flipped_bits_give_no_wrong_answer_and_no_silent_loss():
    script = Path(__file__).parents[3] / "benchmarks" / "archive_flips.py"
    result = subprocess.run([sys.executable, script, "--flips", "30"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_the_loss_of_the_last_files_from_before_a_restore_is_told(start_stores, tmp_path):
    stores = start_stores(how_many=1)
    archive_files(stores, 2)
    assert stores.command("backup-ledger", tmp_path / "backup").returncode == 0
    archive_files(stores, 2, 2, 2)
    stores.supervisor.kill()
    assert stores.command("restore-ledger", "store-0", tmp_path / "backup").returncode == 0
    stores.supervisor.start(*stores.names)
    stores.eventually(lambda: stores.ledger.rollbacks.check().last_loss)
    Archiver(stores.config, stores.ledger)._work()
    count = "query", "SELECT count(*) FROM batches"
    assert stores.command(*count).stderr == ""
    for positions in ("5-6", "7-8"):
        next(stores.config.archive.path.rglob(f"*-{positions}.*")).unlink()
    result = stores.command(*count)
    assert result.returncode == 3 and "5 to 6" in result.stderr and "7 to 8" in result.stderr
