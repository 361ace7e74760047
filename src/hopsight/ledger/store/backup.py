"""Backups of the whole ledger, as etcd's own snapshots: alerts, the archive's index, and what is not archived yet."""

import contextlib
import hashlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from hopsight.config import Config
from hopsight.inputs import BadInput
from hopsight.ledger import archive_format, keys
from hopsight.ledger.archive import Archive, ArchiveUnavailable, Hole
from hopsight.ledger.disk import sync
from hopsight.ledger.etcd import LedgerUnavailable, Member, rpc
from hopsight.ledger.store import contents
from hopsight.ledger.store.disks import Copy, new_generation
from hopsight.ledger.store.founding import disks_of
from hopsight.ledger.store.node import Node, find_program, peer_urls
from hopsight.ledger.store.reports import ask
from hopsight.ledger.transport import CallFailed, credentials
from hopsight.records import epoch_of
from hopsight.security import tls

READ_S, SNAPSHOT_S, START_S, POLL_S = 2.0, 600.0, 60.0, 0.05
# A backup cannot know how many epochs were taken after it. A restored ledger goes on from a count that grows with
# the calendar faster than probers are restarted, and then some. At this rate the 18 bits of an epoch last to 2070.
EPOCHS_PER_DAY, FIRST_DAY = 16, 20_454  # 1 January 2026
RESTORE_SKIPS_EPOCHS = 1024
NEWEST_FILES = 4  # of the archive: each has a batch of every prober that was running
RESTORES_FILE = "hopsight-restores"  # beside the backups: the last epoch that each restore skipped


def back_up(config: Config, file: Path) -> None:
    """It holds every write that was confirmed before the call. An older file of that name is replaced whole."""
    problems, unfinished = [], file.with_name(f"{file.name}.part")
    for address in config.etcd_endpoints:
        try:
            with contextlib.closing(Member(address, credentials(config.security.tls))) as member:
                _download(member, unfinished)
        except CallFailed as error:
            problems.append(str(error))
            unfinished.unlink(missing_ok=True)
            continue
        unfinished.rename(file)
        return sync(file.parent)
    raise LedgerUnavailable("; ".join(problems))


def _download(member: Member, file: Path) -> None:
    member.call("KV/Range", rpc.RangeRequest(key=keys.NOTHING), READ_S)  # it answers only once it has caught up
    checksum, last = hashlib.sha256(), b""
    with open(file, "wb", opener=lambda path, flags: os.open(path, flags, 0o600)) as output:
        for reply in member.stream("Maintenance/Snapshot", rpc.SnapshotRequest(), SNAPSHOT_S):
            checksum.update(last)
            output.write(last := reply.blob)
    if last != checksum.digest():
        raise CallFailed(f"{member.address}: the snapshot did not end with its checksum")
    sync(file)


def last_archived_probe(config: Config) -> int | None:
    """The highest batch in the archive's newest files. None if this machine can read none."""
    archive, batches = Archive(config.archive), list[int]()
    with contextlib.suppress(ArchiveUnavailable):
        for segment in sorted(archive.segments(), key=lambda segment: segment.archived_at)[-NEWEST_FILES:]:
            with contextlib.suppress(Hole):
                batches += [seal.intent.batch for seal in archive_format.seals_from(archive.read(segment), 0)]
    return max(batches, default=None)


def restore(config: Config, name: str, file: Path, after_probe: int = 0) -> int:
    """Gives this machine's store a copy, from which its guard starts a ledger. Returns that ledger's first epoch."""
    disks, context = disks_of(config, name), tls.calling(config.security.tls)
    for other, store in config.stores.items():
        if (report := ask(store.guard.reach, context)) and report.state != "waiting":
            raise BadInput(f"{other} is running a ledger, and a restore would lose what came after the backup")
    unfinished, restores = disks.folder / "restoring", file.with_name(RESTORES_FILE)
    disks.folder.mkdir(parents=True, exist_ok=True)
    shutil.rmtree(unfinished, ignore_errors=True)
    generation = new_generation()
    _unpack(config, name, file, unfinished, generation)
    try:
        with restores.open("a+") as earlier:
            earlier.seek(0)
            by_calendar = int((time.time() / 86_400 - FIRST_DAY) * EPOCHS_PER_DAY)
            known = max(by_calendar, epoch_of(after_probe), *map(int, earlier))
            last = _skip_epochs(Node(config, name, unfinished), config, known)
            earlier.write(f"{last}\n")
        sync(restores)
    except OSError as error:
        raise BadInput(f"{restores}: {error.strerror}; a restore is noted there, for the next one") from error
    Copy(unfinished).mark_generation(generation)
    shutil.rmtree(disks.restored, ignore_errors=True)
    unfinished.rename(disks.restored)
    sync(disks.folder)
    return last + 1


def _unpack(config: Config, name: str, file: Path, data_dir: Path, generation: int) -> None:
    url = peer_urls(config)[name]
    flags = {"data-dir": data_dir, "name": name, "initial-cluster": f"{name}={url}"}
    flags |= {"initial-advertise-peer-urls": url, "initial-cluster-token": generation}
    command = [find_program("etcdctl"), "snapshot", "restore", str(file), *(f"--{k}={v}" for k, v in flags.items())]
    result = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"ETCDCTL_API": "3"})
    if result.returncode:
        raise BadInput(f"{file}: is not a sound backup: {result.stderr.strip().splitlines()[-1]}")


def _skip_epochs(node: Node, config: Config, last_at_least: int) -> int:
    give_up_at = time.monotonic() + START_S
    node.start(peer_urls(config), hidden=True)
    try:
        while node.is_running and time.monotonic() < give_up_at:
            with contextlib.suppress(CallFailed):
                # The last view of coverage is as old as the backup, and must not pass for the present.
                node.member.call("KV/DeleteRange", rpc.DeleteRangeRequest(key=keys.COVERAGE), READ_S)
                return contents.skip_epochs(node.member, RESTORE_SKIPS_EPOCHS, last_at_least)
            time.sleep(POLL_S)
    finally:
        node.stop()
    raise BadInput("etcd does not start on the backup")
