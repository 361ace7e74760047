"""The lab's processes on shared rings, with this test in the place of the nodes."""

import time
from collections.abc import Callable

import psutil
import pytest

from hopsight.analyzer.process import open_capture
from hopsight.base.config import Config
from hopsight.plan.rounds import RACKS, SWITCHES, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.process import RingWire
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.load import build_fabric
from hopsight.wire.trains import Packets, TrainSender, pack, unpack
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.control import Lab

pytestmark = pytest.mark.cluster


@pytest.fixture
def config(rig, tmp_path) -> Config:
    return Config(
        topology=tmp_path / "topology.json",
        secret_file=tmp_path / "secret",
        rings=tmp_path,
        probers={"prober-0": {"mailbox": 1, "replies": 2, "gateway": 3}},
        analyzers={"analyzer-0": {"mailbox": 1, "localizer": 1, "capture": 4, "health": Ports().take()}},
        etcd=[1],
        apis={"api-0": {"http": 1}},
    )


def heard(receive: Callable[[], Packets | None], seconds: float = 0.3) -> list[bytes]:
    packets, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        packets += [packet for lot in iter(receive, None) for packet in unpack(lot)]
        time.sleep(0.005)
    return packets


class Prober:
    """Each call sends the same 900 probes, of every shape."""

    def __init__(self, rig, config: Config) -> None:
        self.site = Site.of(build_fabric(rig.topology), config.promise, config.probing, b"")
        self.wire, tor = RingWire(config.rings, config.probers["prober-0"], 0), self.site.fabric.first_tor
        rows = [segment(RACKS, 0, 300, span=2, large=large, marked=False) for large in (False, True)]
        rows += [segment(SWITCHES, tor, 75, span=2, run=4, visits=5, large=True, marked=False)]
        self.flights, self.taken = Flights(self.site, 0), 0  # probes that the wire did not refuse
        self.round = self.flights.claim(1 << 40, Plan(0, Plan.of(0, rows).segments, SLICE_STEPS))

    def send(self) -> bool:
        writer = Writer(self.site, 0, next_room=self.wire.sockets[0].next_room)
        lots = writer.slice([self.round], 0, self.flights.ring.rows, 0.0)
        taken = sum(probes for lot, probes in lots if self.wire.send(lot))
        self.taken += taken
        return taken == 900

    def exchange(self) -> list[bytes]:
        deadline = time.monotonic() + 30
        while heard(self.wire.receive, 0.2) or not self.send():
            assert time.monotonic() < deadline
        replies = []
        while len(replies) < self.round.plan.count and time.monotonic() < deadline:
            replies += heard(self.wire.receive, 0.1)
        return replies


def test_either_end_may_start_first_or_again_and_the_replies_are_those_to_whole_packets(rig, config, tmp_path):
    prober = Prober(rig, config)
    whole = Writer(prober.site, 0).slice([prober.round], 0, prober.flights.ring.rows, 0.0)
    expected = rig.send([packet for lot, _ in whole for packet in unpack(lot)])[0]
    assert len(expected) == 900 and not prober.send()
    with Lab(rig.scenario, config, tmp_path, workers_per_prober=2) as lab:
        assert prober.exchange() == expected
        assert prober.send()  # and it is killed before it reads the replies, which its successor must not get
        time.sleep(0.5)
        assert Prober(rig, config).exchange() == expected
        assert (lab.counters().overflows, lab.counters().malformed) == (0, 0)
    with Lab(rig.scenario, config, tmp_path, workers_per_prober=1):
        assert prober.exchange() == expected


def test_a_prober_that_sends_to_a_new_lab_before_it_listens_there_loses_no_reply(rig, config, tmp_path):
    prober = Prober(rig, config)
    assert not heard(prober.wire.receive, 0.1)
    with Lab(rig.scenario, config, tmp_path, workers_per_prober=1) as lab:
        deadline = time.monotonic() + 30
        while not prober.send():
            assert time.monotonic() < deadline
        while lab.counters().probes_sent < 900:
            assert time.monotonic() < deadline
        assert len(heard(prober.wire.receive, 1)) == 900


def test_a_paused_lab_holds_up_no_prober_and_then_sleeps_when_it_has_caught_up(rig, config, tmp_path):
    with Lab(rig.scenario, config, tmp_path, workers_per_prober=2) as lab:
        prober, workers = Prober(rig, config), [psutil.Process(pid) for pid in lab.pids[1:]]
        prober.exchange()
        for worker in workers:
            worker.suspend()
        while prober.send():
            pass
        for worker in workers:
            worker.resume()
        prober.exchange()
        heard(prober.wire.receive, 1)
        assert lab.counters().probes_sent == prober.taken > 100_000
        before = sum(sum(worker.cpu_times()[:2]) for worker in workers)
        time.sleep(1)
        assert sum(sum(worker.cpu_times()[:2]) for worker in workers) - before < 0.05


def test_an_analyzer_also_takes_udp_where_another_machine_has_a_lab(config):
    far = config.probers["prober-0"].model_copy(update={"gateway": "127.0.0.2:3"})
    config.probers["prober-1"], config.analyzers["analyzer-0"].capture = far, (address := f"127.0.0.1:{Ports().take()}")
    capture = open_capture(config, "analyzer-0")
    TrainSender(address).send(pack([b"a copy"]))
    assert heard(capture.receive) == [b"a copy"] and capture.overflows() == 0
