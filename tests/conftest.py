import time
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import psutil
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.records import batch_id
from hopsight.plan.rounds import Plan
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.rows import SLICE_S, Round
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.load import build_fabric
from hopsight.wire.trains import unpack
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape


@pytest.fixture(scope="session")
def still_running() -> Callable[[list[psutil.Process], float], list[psutil.Process]]:
    """The processes that have not ended after so many seconds. `psutil.wait_procs` raises if one is being reaped just
    then."""

    def runs(process: psutil.Process) -> bool:
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    def still_running(processes: list[psutil.Process], seconds: float) -> list[psutil.Process]:
        deadline = time.monotonic() + seconds
        while (processes := list(filter(runs, processes))) and time.monotonic() < deadline:
            time.sleep(0.02)
        return processes

    return still_running


@pytest.fixture(scope="session")
def small_scenario() -> Scenario:
    shape = Shape(
        pods=2, tors_per_pod=3, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=(2, 9), spine_chips=2
    )
    return Scenario(duration=1, fabric=shape)


@pytest.fixture(scope="session")
def site(small_scenario: Scenario) -> Site:
    return Site.of(build_fabric(topology_of(small_scenario)), Promise(), Probing(max_rate=200_000), b"a test's secret")


class Written(NamedTuple):
    flights: Flights
    round: Round
    packets: list[bytes]  # in order of ID
    times: list[float]  # at which each is to leave


@pytest.fixture(scope="session")
def write(site: Site) -> Callable[..., Written]:
    """A round's packets, as prober 0 would send them from second 100."""

    def write(rows: list[tuple], slices: int = 1, first: int = batch_id(9, 77), **fields: object) -> Written:
        plan, flights, writer = Plan.of(0, rows), Flights(site, 0), Writer(site, 0)
        plan.segments["dscp"] = plan.segments["marked"] * site.probing.marks[0]
        sent, found = flights.claim(first, replace(plan, steps=slices * SLICE_STEPS, **fields)), []
        for number in range(slices):
            flights.sent_at[number] = 100 + (number + 1) * SLICE_S
            for lot, _ in writer.slice([sent], number, flights.ring.rows, 100 + number * SLICE_S):
                found += zip(unpack(lot), np.repeat(lot.trains["arrived_at"], lot.trains["count"]), strict=True)
        found.sort(key=lambda pair: _probe_id_of(pair[0]))
        return Written(flights, sent, [packet for packet, _ in found], [float(at) for _, at in found])

    return write


def _probe_id_of(packet: bytes) -> int:
    return _probe_id_of(packet[20:]) if packet[9] == 4 else int.from_bytes(packet[40:48])
