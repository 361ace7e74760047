"""What a prober's own loops cost for each probe, without its sockets.

    python benchmarks/prober_throughput.py

One of Larkfield's eight probers sends its baseline rounds into the lab's network and hears the replies. The lab's turn
between the two empties the caches much as a real wait does.
"""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

import numpy as np
from lab_throughput import LARKFIELD

from hopsight.base.config import Probing, Promise
from hopsight.base.records import batch_id
from hopsight.plan.rounds import Avoided, Plan
from hopsight.plan.site import Site
from hopsight.prober.baseline import BASELINE_S, BaselinePlanner
from hopsight.prober.flight import Flights
from hopsight.prober.losses import LossDetector
from hopsight.prober.rows import SLICE_S, SLICES_KEPT, Round, unanswered
from hopsight.prober.tuning import BASELINE_SLICES, SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.model import Network

WARM_UP_ROUNDS, ROUNDS = 2, 8
spent_s: Counter[str] = Counter()


@contextmanager
def timing(stage: str) -> Iterator[None]:
    began_s = time.perf_counter()
    yield
    spent_s[stage] += time.perf_counter() - began_s  # type: ignore[assignment]


def fly(sent: Round, flights: Flights, writer: Writer, losses: LossDetector, network: Network) -> None:
    for number in range(sent.first_slice, sent.first_slice + BASELINE_SLICES):
        now = flights.sent_at[number % SLICES_KEPT] = 1 + number * SLICE_S
        buffers = writer.slice([sent], number, flights.ring.rows, now)
        while True:
            with timing("write"):
                written = next(buffers, None)
            if not written:
                break
            network.carry(network.probers[0], written[0], now)
        for receiver, packets in network.due(now + SLICE_S):
            if receiver == network.probers[0]:
                with timing("hear"):
                    flights.hear(packets, number + 1)
        with timing("look over"):
            losses.look_over(sent)
            losses.settle(now, Avoided())
    with timing("report"):
        unanswered(sent.rows)


def main() -> None:
    fabric = build_fabric(topology_of(LARKFIELD))
    site, network = Site.of(fabric, Promise(), Probing(), b"a benchmark's secret"), Network(LARKFIELD, fabric)
    flights, writer, planner = Flights(site, 0), Writer(site, 0), BaselinePlanner(site, Random(0))
    losses = LossDetector(site, flights)
    probes = 0
    for number in range(WARM_UP_ROUNDS + ROUNDS):
        if number == WARM_UP_ROUNDS:
            spent_s.clear()
            probes = 0
        plan = Plan(0, planner.segments(0, len(network.probers), Avoided(), 1.0), BASELINE_SLICES * SLICE_STEPS)
        traffic = site.probing.classes["default"]
        plan.segments["dscp"] = np.where(plan.segments["marked"], traffic.mark, traffic.dscp)
        with timing("write"):
            sent = flights.claim(batch_id(1, number), plan)
        assert sent is not None
        sent.first_slice, sent.is_baseline = number * BASELINE_SLICES, True
        fly(sent, flights, writer, losses, network)
        flights.ring.release(sent.first)
        probes += plan.count
    stages = ", ".join(f"{stage} {1e9 * seconds / probes:.1f}" for stage, seconds in spent_s.items())
    rate, total_ns = probes / ROUNDS / BASELINE_S, 1e9 * spent_s.total() / probes
    print(f"{rate:,.0f} probes/s; ns a probe: {stages}; {total_ns:.1f} in all")


if __name__ == "__main__":
    main()
