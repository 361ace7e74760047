"""The lab as real processes, with this test in the place of the probers and analyzers."""

import os
import select
import socket
import subprocess
import sys
import time

import psutil
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from hopsight.base.config import Config, split_address
from hopsight.base.inputs import BadInput
from hopsight.base.lab_socket import LabError
from hopsight.wire.trains import TrainReceiver, TrainSender, pack
from hopsight_lab.cli.lab import app
from hopsight_lab.network import director
from hopsight_lab.network.control import Lab
from hopsight_lab.scenario.schema import parse_event

pytestmark = [pytest.mark.cluster, pytest.mark.cores(8)]


class Outside:
    """The system's sockets."""

    def __init__(self, rig, folder):
        self.rig, self.sockets = rig, {}
        (folder / "topology.json").write_text(rig.topology.model_dump_json())
        self.config = Config(
            topology=folder / "topology.json",
            secret_file=folder / "secret",
            probers={
                name: {"mailbox": 1, "replies": self._bind(name), "gateway": self._bind(f"{name} gateway")}
                for name in rig.network.probers
            },
            analyzers={
                name: {
                    "mailbox": 1,
                    "localizer": 1,
                    "capture": self._bind(name),
                    "health": self._bind(f"{name} health"),
                }
                for name in rig.network.analyzers
            },
            etcd=[1],
            apis={"api-0": {"http": 1}},
        )
        for name in rig.network.probers:
            self.sockets.pop(f"{name} gateway").close()

    def _bind(self, name):
        self.sockets[name] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.sockets[name].bind(("127.0.0.1", 0))
        return self.sockets[name].getsockname()[1]

    def exchange(self, probes=(), seconds=0.3, silent=()):
        """How many packets reach each node. Analyzers answer health checks unless they are `silent`."""
        for probe in probes:
            self.sockets["prober-0"].sendto(probe, split_address(self.config.probers["prober-0"].gateway))
        names, heard = {line: name for name, line in self.sockets.items()}, {}
        deadline = time.monotonic() + seconds
        while (left := deadline - time.monotonic()) > 0:
            for line in select.select(list(names), [], [], left)[0]:
                packet, sender = line.recvfrom(4096)
                node, *health = names[line].split()
                if not health:
                    heard[node] = heard.get(node, 0) + 1
                elif node not in silent:
                    line.sendto(packet, sender)
        return heard


@pytest.fixture
def outside(rig, tmp_path):
    rig.scenario.events.append(parse_event({"at": 0, "kind": "loss", "switch": "tor-0-0", "rate": 1}, "test"))
    rig.scenario.model_fields_set.add("events")
    made = Outside(rig, tmp_path)
    yield made
    for line in made.sockets.values():
        line.close()


@pytest.fixture
def lab(outside, tmp_path):
    with Lab(outside.rig.scenario, outside.config, tmp_path, workers_per_prober=2) as running:
        yield running


def test_a_recording_holds_what_happened_between_its_ends(rig, outside, lab, tmp_path):
    outside.exchange([rig.probe()])
    lab.start_recording()
    started_at = lab.begin(0)
    lab.inject(parse_event({"at": 0, "kind": "host_stall", "rack": "tor-1-0", "delay_ms": [1100, 1200]}, "test"))
    time.sleep(0.02)
    heard = outside.exchange([rig.probe("host-0-0-0"), rig.probe("host-0-1-0"), rig.probe("host-1-0-0"), b"no probe"])
    report = lab.end(0)
    lab.stop_recording()
    recording = lab.write_wire(tmp_path / "wire.parquet")
    assert heard.pop("prober-0") == 1 and sum(heard.values()) == 5 + 12 + 6
    assert (report.started_at, report.matched) == (started_at, 1)
    assert (recording.probes_sent, recording.copies_sent, recording.nics) == (3, 23, 24)
    rows = pq.read_table(tmp_path / "wire.parquet").sort_by("probe_id").to_pylist()
    assert all(recording.started_at <= row.pop("sent_at") <= recording.ended_at <= time.time() for row in rows)
    assert [(row["probe_id"], row["fate"], row["switch"], row["leg"], row["event"]) for row in rows] == [
        (2, "switch_dropped", "tor-0-0", "probe", 0),
        (3, "answered", None, None, None),
        (4, "late", None, None, 1),
    ]
    counters = lab.counters()
    assert (counters.probes_sent, counters.malformed, counters.overflows) == (4, 1, 0)


def test_copies_leave_a_silent_analyzer_after_a_second_and_return_with_it(rig, outside, lab):
    probes = [rig.probe(host) for host in list(rig.topology.hosts)[::3]]
    before = outside.exchange(probes)
    assert outside.exchange(probes, seconds=1.4, silent=["analyzer-1"]) == before
    moved = outside.exchange(probes, silent=["analyzer-1"])
    assert "analyzer-1" in before and "analyzer-1" not in moved and sum(moved.values()) == sum(before.values())
    outside.exchange(seconds=0.5)
    assert outside.exchange(probes) == before


def test_a_cut_prober_reaches_nothing(rig, outside, lab):
    lab.cut("prober-0")
    assert outside.exchange([rig.probe()]) == {}
    lab.reconnect("prober-0")
    assert outside.exchange([rig.probe()])["prober-0"] == 1


def test_the_lab_s_own_overflows_are_counted_and_never_enter_the_fabric(rig, outside, lab):
    probe, workers = rig.probe(marked=False, payload_bytes=1460), [psutil.Process(pid) for pid in lab.pids[1:]]
    sender, flood = TrainSender(outside.config.probers["prober-0"].gateway), pack([probe] * 40)
    flood.trains["count"] = [40] + [0] * 39
    for worker in workers:
        worker.suspend()
    for _ in range(5000):
        sender.send(flood)
    sender.close()
    for worker in workers:
        worker.resume()
    outside.exchange(seconds=1.5)
    counters = lab.counters()
    assert counters.overflows > 0 and 0 < counters.slow_probes <= counters.probes_sent < 5000 * 40


def test_the_command_line_injects_an_event_that_ends_by_itself(rig, outside, lab, tmp_path):
    folder = ["--folder", str(tmp_path)]
    result = CliRunner().invoke(app, ["inject", "switch_down", "switch=tor-0-0", "--for", "1", *folder])
    assert result.exit_code == 0
    assert "switch_down" in CliRunner().invoke(app, ["events", *folder]).output
    assert "prober-0" not in outside.exchange([rig.probe()], seconds=1.3)
    assert outside.exchange([rig.probe()])["prober-0"] == 1
    with pytest.raises(BadInput, match="switch: no switch tor-9-9"):
        lab.inject(parse_event({"at": 0, "kind": "switch_down", "switch": "tor-9-9"}, "test"))


def test_on_a_full_machine_each_worker_has_the_claim_of_a_node(lab):
    """Linux may share the cores out by session, and each node has its own."""
    deadline = time.monotonic() + 30
    while [os.getsid(pid) for pid in lab.pids] != lab.pids:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_an_idle_lab_sleeps_and_a_stopped_one_is_gone(lab):
    processes = [psutil.Process(pid) for pid in lab.pids]
    time.sleep(0.3)
    before = sum(sum(process.cpu_times()[:2]) for process in processes)
    time.sleep(1)
    assert sum(sum(process.cpu_times()[:2]) for process in processes) - before < 0.1
    lab.stop()
    assert not any(process.is_running() for process in processes)
    with pytest.raises(LabError, match="no lab is running"):
        lab.counters()


def test_the_lab_dies_with_its_parent(rig, outside, tmp_path, still_running):
    script = (
        "import pathlib, sys, time; from hopsight.base.config import Config;"
        "from hopsight_lab.scenario.schema import Scenario;"
        "from hopsight_lab.network.control import Lab; scenario, config, folder = sys.argv[1:];"
        "lab = Lab(Scenario.model_validate_json(scenario), Config.model_validate_json(config),"
        " pathlib.Path(folder), 1);"
        "lab.start(); print(*lab.pids, flush=True); time.sleep(60)"
    )
    arguments = [rig.scenario.model_dump_json(), outside.config.model_dump_json(), str(tmp_path)]
    with subprocess.Popen([sys.executable, "-c", script, *arguments], stdout=subprocess.PIPE) as parent:
        processes = [psutil.Process(int(pid)) for pid in parent.stdout.readline().split()]
        parent.kill()
    assert len(processes) == 3
    assert still_running(processes, 5) == []


@pytest.mark.parametrize("workers", [1, 2], ids=["one worker", "two workers"])
def test_without_privilege_no_probe_is_lost_while_the_workers_wait_for_a_core(outside, tmp_path, monkeypatch, workers):
    """Such a loss would look like the prober's own. The burst is three times what one socket is given here."""
    start = TrainReceiver.__init__
    monkeypatch.setattr(
        TrainReceiver, "__init__", lambda own, at, _, *more, **named: start(own, at, 200_000, *more, **named)
    )
    monkeypatch.setattr(director, "fork_worker", lambda *_: None)
    lab = director.Director(outside.rig.scenario, outside.config, tmp_path, workers)
    for _ in range(500):
        outside.sockets["prober-0"].sendto(bytes(1400), split_address(outside.config.probers["prober-0"].gateway))
    assert lab.counters()["overflows"] == 0


def test_a_fault_that_is_injected_on_one_link_drops_packets_there_or_is_refused(rig, outside, lab):
    on_link = {"at": 0, "kind": "loss", "rate": 1, "switch": "leaf-0-0", "peer": "tor-0-0", "direction": "down"}
    for wrong, why in (({"peer": "tor-1-0"}, "has no link to tor-1-0"), ({"stage": "ingress"}, "only at egress")):
        with pytest.raises(BadInput, match=why):
            lab.inject(parse_event(on_link | wrong, "test"))
    lab.inject(parse_event(on_link, "test"))
    assert "prober-0" not in outside.exchange([rig.probe(via=["leaf-0-0"])])
    assert outside.exchange([rig.probe(via=["leaf-0-1"])])["prober-0"] == 1
