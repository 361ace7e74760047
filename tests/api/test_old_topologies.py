"""History that was planned under another topology than today's."""

import errno
import json
import subprocess
import sys
import time
from dataclasses import replace

import httpx
import numpy as np
import pytest

from hopsight.base.config import load_config
from hopsight.base.records import Evidence, Intent, Outcome, Seal, Tally, batch_id
from hopsight.ledger import topologies
from hopsight.ledger.archive.files import Archive, ArchiveUnavailable
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.archiver import Archiver
from hopsight.plan.rounds import NICS, Plan, segment
from hopsight.status.curves import Curves
from hopsight.topology.fabric import Fabric

pytestmark = pytest.mark.cluster


def former(desk, name: str) -> Fabric:
    return replace(desk.fabric, nic_host=[f"{name}-{host}" for host in desk.fabric.nic_host])


def store(desk, fabric: Fabric) -> None:
    topologies.store(desk.ledger.etcd, fabric.fingerprint, topologies.encode(fabric))


def lose_a_probe(desk, fabric: Fabric, switch: str) -> int:
    """Loses a probe to the first host. An alert on that switch lists it, and it is archived."""
    batch, none = batch_id(desk.ledger.new_epoch("prober-0"), 0), np.zeros(0, np.uint32)
    intent = Intent(batch, 1, replace(Plan.of(0, [segment(NICS, 0, 1)]), topology=fabric.fingerprint).encode())
    assert desk.ledger.commit_intent(intent) and desk.ledger.seal(Seal(intent, Outcome.network_timeout, none, none))
    desk.append(switch, evidence=[Evidence(probe_id=str(batch), leg="probe", last_seen=None, next=None, path=[switch])])
    archiver = Archiver(load_config(desk.config_file), desk.ledger)
    desk.until(lambda: ArchiveIndex(load_config(desk.config_file), desk.ledger.etcd).found("api-0"))
    archiver.archive_next()
    return batch


def host_of(desk, probe_id: int, column: str = "host") -> subprocess.CompletedProcess[str]:
    sql = f"SELECT {column} FROM unanswered WHERE probe_id = {probe_id}"
    command = [sys.executable, "-m", "hopsight", "query", sql, "--config", desk.config_file, "--json"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def capture(desk, switch: str) -> httpx.Response:
    url = f"http://{desk.addresses[1]}/console/alert.pcapng"
    return httpx.get(url, params={"switch": switch, "seq": 1}, timeout=60)


def test_an_old_probe_is_read_with_its_own_topology_from_the_ledger_and_then_from_the_archive(
    desk, client, monkeypatch
):
    monkeypatch.setattr(topologies, "PART_BYTES", 100)
    old = [former(desk, f"era{n}") for n in range(topologies.KEPT_IN_LEDGER + 1)]
    for fabric in old:
        store(desk, fabric)
    probes = {lose_a_probe(desk, fabric, f"tor-0-{n}"): fabric for n, fabric in enumerate([old[0], old[-1]])}
    etcd = desk.ledger.etcd
    topologies.TopologyArchiver(etcd, ArchiveIndex(load_config(desk.config_file), etcd)).step()
    assert [bool(topologies.from_ledger(etcd, fabric.fingerprint)) for fabric in probes.values()] == [False, True]
    for n, (probe_id, fabric) in enumerate(probes.items()):
        answer = host_of(desk, probe_id)
        assert (answer.returncode, json.loads(answer.stdout)) == (0, {"host": fabric.nic_host[0]}), answer.stderr
        assert client.probe(probe_id).target == fabric.nic_host[0]
        assert capture(desk, f"tor-0-{n}").status_code == 200


def test_a_small_step_takes_little_room_and_outlasts_the_whole_that_it_was_told_by(desk):
    etcd, fabrics = desk.ledger.etcd, [former(desk, "whole")]
    index = ArchiveIndex(load_config(desk.config_file), etcd)
    desk.until(lambda: index.found("api-0"))
    store(desk, fabrics[0])
    for step in range(2 * topologies.KEPT_IN_LEDGER):
        fabrics.append(replace(fabrics[0], nic_host=[f"step-{step}", *fabrics[0].nic_host[1:]]))
        topologies.store_step(etcd, fabrics[-1], fabrics[-2].fingerprint)
        topologies.TopologyArchiver(etcd, index).step()
        topologies._last_whole.clear()
        assert topologies.from_ledger(etcd, fabrics[-1].fingerprint).nic_host == fabrics[-1].nic_host
    for number in range(topologies.KEPT_IN_LEDGER):
        store(desk, other := former(desk, f"other{number}"))
        topologies.TopologyArchiver(etcd, index).step()
    topologies.TopologyArchiver(etcd, index).step()
    assert not any(desk.ledger.has_topology(fabric.fingerprint) for fabric in fabrics)

    topologies.store_step(etcd, fabrics[0], other.fingerprint)  # it comes back, and is now itself a difference
    topologies.TopologyArchiver(etcd, index).step()
    for fabric in fabrics:
        topologies._last_whole.clear()
        assert topologies.from_archive(index.archive, fabric.fingerprint).fingerprint == fabric.fingerprint
    assert all(len(index.archive.read_file(f"topologies/{fabric.fingerprint}")) < 600 for fabric in fabrics[1:])


def test_a_topology_leaves_the_archive_only_after_the_outcomes_of_its_time(desk, monkeypatch):
    monkeypatch.setattr(topologies, "LATE_SEALS", 0)
    config, etcd, old = load_config(desk.config_file), desk.ledger.etcd, former(desk, "oldest")
    index, archiver = ArchiveIndex(config, etcd), Archiver(config, desk.ledger)
    store(desk, old)
    lose_a_probe(desk, old, "tor-0-4")
    for number in range(topologies.KEPT_IN_LEDGER):
        store(desk, newest := former(desk, f"later{number}"))
    (mover := topologies.TopologyArchiver(etcd, index)).step()
    mover.expire()
    assert topologies.from_archive(index.archive, old.fingerprint)
    archiver.expire(time.time() + 8 * 86_400)
    lose_a_probe(desk, newest, "tor-0-5")
    mover.expire()
    assert [bool(topologies.from_archive(index.archive, each.fingerprint)) for each in (old, newest)] == [False, True]


def test_every_reader_is_told_if_a_probes_topology_was_never_stored(desk, client):
    probe_id = lose_a_probe(desk, former(desk, "unstored"), "tor-1-0")
    answer = host_of(desk, probe_id)
    assert (answer.returncode, json.loads(answer.stdout)) == (3, {"host": None})
    assert topologies.NOT_STORED in answer.stderr and topologies.NOT_STORED in capture(desk, "tor-1-0").text
    assert host_of(desk, probe_id, "outcome").returncode == 0, "it needs no topology"
    assert client.probe(probe_id).topology_missing


def test_a_damaged_copy_costs_only_its_own_probes_their_hosts(desk):
    index, damaged = ArchiveIndex(load_config(desk.config_file), desk.ledger.etcd), former(desk, "damaged")
    probes = lose_a_probe(desk, damaged, "tor-1-1"), lose_a_probe(desk, desk.fabric, "tor-1-2")
    name, identity = f"topologies/{damaged.fingerprint}", index.prove().value.decode()
    index.archive.write_file(identity, name, topologies.encode(damaged)[:-9])
    answer = host_of(desk, f"{probes[0]} OR probe_id = {probes[1]} ORDER BY probe_id")
    assert [json.loads(row)["host"] for row in answer.stdout.splitlines()] == [None, desk.fabric.nic_host[0]]
    assert answer.returncode == 3 and topologies.NOT_STORED in answer.stderr


def test_a_damaged_copy_of_one_that_the_ledger_has_costs_nothing_and_is_mended(desk, monkeypatch, request):
    desk.supervisor.kill("api-0", "api-1")  # or their archivers might mend it first
    request.addfinalizer(desk.await_ready)
    index, kept = ArchiveIndex(load_config(desk.config_file), desk.ledger.etcd), former(desk, "kept")
    store(desk, kept)
    probe_id = lose_a_probe(desk, kept, "tor-1-3")
    (mover := topologies.TopologyArchiver(desk.ledger.etcd, index)).step()
    index.archive.write_file(index.prove().value.decode(), f"topologies/{kept.fingerprint}", b"damaged")
    answer = host_of(desk, probe_id)
    assert (answer.returncode, json.loads(answer.stdout)) == (0, {"host": kept.nic_host[0]}), answer.stderr
    monkeypatch.setattr(topologies, "REREAD_S", 0, raising=False)
    mover.step()
    assert topologies.from_archive(index.archive, kept.fingerprint).fingerprint == kept.fingerprint


def test_a_node_that_starts_later_has_the_whole_curve_of_an_alert(desk):
    def watch(curves: Curves, seconds: range) -> Curves:
        for second in seconds:
            curves.add(replace(desk.healthy_view(), rechecks={"tor": Tally(second, 1000 * second)}), {"tor": 4}, second)
            curves.save(desk.ledger.etcd, desk.ledger.rollbacks.check().current.id)
        return curves

    behind = watch(Curves(), range(100, 111))
    watch(Curves(), range(100, 201))
    restarted = watch(Curves(), range(210, 241))
    watch(behind, range(111, 121))
    (reader := Curves()).load(desk.ledger.etcd, "tor", 4)
    for curves in (restarted, reader):
        points = curves.points("tor", 4)
        assert points[0].start == 100 and 130 - 10 <= sum(point.own.lost for point in points) <= 130
    reader.load(desk.ledger.etcd, "tor", 9)
    assert reader.points("tor", 9) == []


def test_a_topology_that_the_disk_can_neither_read_nor_replace_keeps_no_later_one_out(desk, monkeypatch):
    def failing(real):
        def call(archive: Archive, *arguments: object) -> object:
            if f"topologies/{whole.fingerprint}" in arguments:
                raise ArchiveUnavailable from OSError(errno.EUCLEAN, "a bad inode")
            return real(archive, *arguments)

        return call

    etcd, whole = desk.ledger.etcd, former(desk, "unreadable")
    index, step = ArchiveIndex(load_config(desk.config_file), etcd), replace(whole, nic_host=["a", *whole.nic_host[1:]])
    desk.until(lambda: index.found("api-0"))
    desk.supervisor.kill("api-0", "api-1")
    for method in ("read_file", "write_file"):
        monkeypatch.setattr(Archive, method, failing(getattr(Archive, method)))
    store(desk, whole)
    topologies.store_step(etcd, step, whole.fingerprint)
    with pytest.raises(ArchiveUnavailable):
        topologies.TopologyArchiver(etcd, index).step()
    topologies._last_whole.clear()
    assert [bool(topologies.from_archive(index.archive, each.fingerprint)) for each in (step, whole)] == [True, False]
