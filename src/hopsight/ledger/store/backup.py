"""Backups of the whole ledger, as etcd's own snapshots: alerts, the archive's index, and what is not archived yet."""

import contextlib
import hashlib
import os
import secrets
import shutil
import subprocess
import time
from pathlib import Path

from hopsight.base.config import Config, Service
from hopsight.base.inputs import BadInput
from hopsight.base.records import EPOCHS, LostWrites, epoch_of
from hopsight.ledger import epochs, keys
from hopsight.ledger.archive import parquet
from hopsight.ledger.archive.files import Archive, ArchiveUnavailable, Hole
from hopsight.ledger.disk import hand_over, make_folder, sync
from hopsight.ledger.etcd.calls import LedgerUnavailable, Member, rpc, through_the_log
from hopsight.ledger.etcd.channels import CallFailed, credentials
from hopsight.ledger.rollback import note_loss
from hopsight.ledger.store import comparison, contents, database
from hopsight.ledger.store.disks import Copy, Disks, new_generation
from hopsight.ledger.store.founding import disks_of
from hopsight.ledger.store.node import (
    Node,
    etcd_environment,
    find_program,
    initial_cluster,
    peer_url,
    unused_port_beside,
)
from hopsight.ledger.store.reports import ask
from hopsight.ledger.store.rules import Report, heard
from hopsight.ledger.store.wal import LOG_BYTES
from hopsight.security import tls

READ_S, SNAPSHOT_S, START_S, POLL_S = 2.0, 600.0, 60.0, 0.05
FAILED_START_S, RETRY_S = 15.0, 1.0
UNSEEN_GENERATIONS = 1000  # beyond the latest that is known; one that is not known is passed only by the clock
NEWEST_FILES = 4  # of the archive: each has a batch of every prober that was running
RESTORED = "the ledger was restored from a backup, without what was written after that"
NEEDS_ROOT = (
    "etcd gives a snapshot, which has all its users' keys, only to the `root` role: "
    "use a certificate whose name has that, or have etcd's operator save one"
)
RESTORES_FILE = "hopsight-restores"  # beside the backups: the last epoch that each restore skipped


def back_up(config: Config, file: Path) -> None:
    """Writes a backup with every write that was confirmed before the call. An older file of that name is replaced
    whole."""
    if file.is_dir():
        raise BadInput(f"{file}: is a folder; name the backup's file")
    problems, unfinished = list[str](), file.with_name(f"{file.name}.{secrets.token_hex(4)}.part")
    with contextlib.ExitStack() as stack:
        stack.callback(unfinished.unlink, missing_ok=True)
        context = credentials(config.security.tls)
        addresses = zip(config.etcd_endpoints if config.etcd else config.stores, config.etcd_endpoints, strict=True)
        members = {name: stack.enter_context(contextlib.closing(Member(at, context))) for name, at in addresses}
        for name, member in members.items():
            try:
                _refuse_unless_sound(config, members, name)  # afterwards, a damaged store may have been replaced
                _download(member, unfinished)
                if any(map(contents.is_damaged_record, database.entries(unfinished))):
                    raise CallFailed(f"{member.address} holds a damaged record")
                _refuse_unless_sound(config, members, name)
            except (CallFailed, database.Unreadable) as error:
                problems.append(str(error))
                continue
            unfinished.rename(file)
            return sync(file.parent)
    problems += [NEEDS_ROOT for problem in problems if "auth: permission denied" in problem]
    raise LedgerUnavailable("; ".join(dict.fromkeys(problems)))


def _refuse_unless_sound(config: Config, members: dict[str, Member], name: str) -> None:
    """Refuses to back up a store that differs from the others. The snapshot's checksum is made as it is sent, so it
    covers whatever damage the database has."""
    if len(members) > 1 and name not in comparison.sound_stores(members, comparison.from_guards(config)):
        raise CallFailed(f"{members[name].address} does not answer, or differs from the other stores")


def _download(member: Member, file: Path) -> None:
    member.call("KV/Txn", rpc.TxnRequest(success=[through_the_log()]), READ_S)  # it answers only once it has caught up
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
                batches += [seal.intent.batch for seal in parquet.seals_from(archive.read(segment), 0)]
    return max(batches, default=None)


def refuse_unless_probe_id(after_probe: int) -> None:
    if epoch_of(after_probe) > epochs.LAST_NAMED:
        raise BadInput(f"--after-probe: no probe has had the ID {after_probe}, and too few would be left after it")


def restore(config: Config, name: str, file: Path, after_probe: int = 0) -> int:
    """Gives this machine's store a copy, from which its guard starts a ledger. Returns that ledger's first epoch."""
    disks = disks_of(config, name)
    reports = _refuse_if_running(config)
    work = disks.folder / "restoring"
    shutil.rmtree(work, ignore_errors=True)
    make_folder(disks.folder)
    work.mkdir()
    hand_over(work)
    try:
        generation = _next_generation(reports, disks, file)
        last = _make_copy(config, name, file, work, generation, after_probe)
        reports = _refuse_if_running(config)  # the store that the others waited for may have come back meanwhile
        served_at = [each.served_at for each in reports] + [Copy(at).served_at for at in (disks.in_use, disks.aside)]
        if (now := new_generation()) >= max(generation, *served_at):  # or this machine's clock is behind
            Copy(work / name).mark_restored(now)
        hand_over(work / name)
        disks.delete_restored()
        (work / name).rename(disks.restored)
        sync(disks.folder)
    finally:
        shutil.rmtree(work)
    return last + 1


def _make_copy(config: Config, name: str, file: Path, work: Path, generation: int, after_probe: int) -> int:
    """Restores the backup into the folder `name` under `work`. Returns the last epoch that will never be given."""
    restores, local = file.with_name(RESTORES_FILE), _with_all_here(config, name)
    nodes = {store: Node(local, store, work / store) for store in _majority(config, name)}
    needed = len(nodes) * ((file.stat().st_size if file.is_file() else 0) + LOG_BYTES)
    if (free := shutil.disk_usage(work).free) < needed:
        raise BadInput(
            f"{work.parent}: a restore needs {(needed >> 20) + 1} MB on this disk, and {free >> 20} are free"
        )
    for member, node in nodes.items():
        _unpack(local, member, file, node.data_dir, generation)
    try:
        with restores.open("a+", errors="replace") as earlier:
            hand_over(restores)
            earlier.seek(0)
            known = max([epoch_of(after_probe), *_epochs_in(notes := earlier.read(), restores)])
            known += epochs.SKIPPED * (known > epochs.by_calendar())  # which then does not cover those taken since
            true_urls = {peer_url(local, store): peer_url(config, store) for store in config.stores}
            last = _amend(nodes, name, true_urls, known)
            earlier.write(f"{last}\n" if notes.endswith("\n") or not notes else f"\n{last}\n")
        sync(restores)
    except OSError as error:
        raise BadInput(f"{restores}: {error.strerror}; a restore is noted there, for the next one") from error
    Copy(work / name).begin_generation(generation)
    return last


def _epochs_in(notes: str, restores: Path) -> list[int]:
    """The epochs in the file of past restores. A line that cannot be read may have held the highest, so it is not
    passed over."""
    lines = [line.strip() for line in notes.splitlines()]
    for number, line in enumerate(lines, 1):
        if line and not (line.isdecimal() and len(line) <= len(str(EPOCHS)) and int(line) <= epochs.LAST_NOTED):
            raise BadInput(f"{restores}: line {number} is not an epoch: mend it, or delete it and give --after-probe")
    return [int(line) for line in lines if line]


def _refuse_if_running(config: Config) -> list[Report]:
    """Refuses a restore while any store runs a ledger. Waits for a store that is starting: on a damaged disk it tries
    now and then, and soon stops again."""
    context, give_up_at = tls.calling(config.security.tls), time.monotonic() + FAILED_START_S
    while True:
        reports = heard({name: ask(store.guard.reach, context) for name, store in config.stores.items()})
        running = [name for name, report in reports.items() if report.state != "waiting"]
        if not running:
            return list(reports.values())
        if time.monotonic() > give_up_at or any(report.state == "serving" for report in reports.values()):
            raise BadInput(f"{running[0]} is running a ledger, and a restore would lose what came after the backup")
        time.sleep(POLL_S)


def _next_generation(reports: list[Report], disks: Disks, file: Path) -> int:
    """The generation for a restored ledger. It is later than any that we can learn of, since this machine's clock may
    be behind."""
    known = [max(report.generation, report.committed[0]) for report in reports]
    known += [Copy(path).generation for path in (disks.in_use, disks.aside, disks.restored)]
    with contextlib.suppress(database.Unreadable):  # unpacking will say what is wrong with it
        known += [contents.generation_in(entry) for entry in database.entries(file) if entry.key == keys.RECOVERED]
    return max(new_generation(), max(known) + UNSEEN_GENERATIONS)


def _majority(config: Config, name: str) -> list[str]:
    return [name, *(other for other in config.stores if other != name)][: len(config.stores) // 2 + 1]


def _with_all_here(config: Config, name: str) -> Config:
    """The configuration with the other stores' peer ports on this machine. Empty stores cannot join a ledger that has
    never had a leader. So the backup first runs on this machine. That leader calls every member, and would wait for
    ever for one that hangs."""
    own = config.stores[name]
    moved = {
        other: own.model_copy(update={"peer": Service.model_validate(unused_port_beside(own.peer.local))})
        for other in config.stores
        if other != name
    }
    return config.model_copy(update={"stores": config.stores | moved})


def _unpack(config: Config, name: str, file: Path, data_dir: Path, generation: int) -> None:
    flags = {"data-dir": data_dir, "name": name, "initial-cluster": initial_cluster(config)}
    flags |= {"initial-advertise-peer-urls": peer_url(config, name), "initial-cluster-token": generation}
    program = find_program("etcdutl", "etcdctl")  # etcd 3.4 has only the second, and from 3.6 only the first restores
    command = [program, "snapshot", "restore", *(f"--{k}={v}" for k, v in flags.items())]
    command += ["--", str(file)]
    result = subprocess.run(command, capture_output=True, text=True, env=etcd_environment() | {"ETCDCTL_API": "3"})
    if result.returncode:
        raise BadInput(f"{file}: is not a sound backup: {result.stderr.strip().splitlines()[-1]}")


def _amend(nodes: dict[str, Node], name: str, true_urls: dict[str, str], last_epoch_at_least: int) -> int:
    """Gives the members their true addresses, and notes the loss. Returns the last epoch that will never be given."""
    give_up_at, loss = time.monotonic() + START_S, LostWrites(text=RESTORED, by_operator=True)
    retry_until = time.monotonic() + FAILED_START_S  # the guard may be trying its own disk, at the same peer address
    with contextlib.ExitStack() as stack:
        for node in nodes.values():
            stack.callback(node.stop)
            node.start(hidden=True)
        while time.monotonic() < give_up_at:
            if exited := [node for node in nodes.values() if not node.is_running]:
                if time.monotonic() > retry_until:
                    break
                time.sleep(RETRY_S)
                exited[0].start(hidden=True)
            if not nodes[name].has_cluster_version():
                time.sleep(POLL_S)
                continue
            with contextlib.suppress(LedgerUnavailable), nodes[name].client() as etcd:
                for member in etcd.call("Cluster/MemberList", rpc.MemberListRequest()).members:
                    if url := true_urls.get(member.peerURLs[0]):
                        etcd.call("Cluster/MemberUpdate", rpc.MemberUpdateRequest(ID=member.ID, peerURLs=[url]))
                # Last, since etcd saves that an entry is committed only along with a later one.
                return note_loss(etcd, loss, last_epoch_at_least)
    raise BadInput("etcd does not start on the backup")
