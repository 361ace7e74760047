"""What a prober's own loops cost for each probe, without its sockets.

    python benchmarks/prober_throughput.py

One of Larkfield's eight probers sends its watch rounds into the lab's network and hears the replies. The lab's turn
between the two empties the caches much as a real wait does.
"""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
from lab_throughput import LARKFIELD

from hopsight.config import Probing, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.network.model import Network
from hopsight.plan import Plan
from hopsight.prober.flight import Flights
from hopsight.prober.lookout import Lookout
from hopsight.prober.rows import Round, unanswered
from hopsight.prober.watch import WATCH_S, WatchPlanner
from hopsight.records import MAX_BATCH, batch_id
from hopsight.site import Site
from hopsight.topology.load import build_fabric
from hopsight.wire.tokens import slot_of

SLICES, WARM_UP_ROUNDS, ROUNDS = 50, 2, 8
spent_s: Counter[str] = Counter()


@contextmanager
def timing(stage: str) -> Iterator[None]:
    began_s = time.perf_counter()
    yield
    spent_s[stage] += time.perf_counter() - began_s  # type: ignore[assignment]


def fly(sent: Round, flights: Flights, lookout: Lookout, network: Network) -> None:
    for part in range(SLICES):
        now, buffers = sent.starts_at + part * WATCH_S / SLICES, flights.write(sent)
        flights.sent_at[slot_of(sent.first), part] = now
        while True:
            with timing("write"):
                written = next(buffers, None)
            if not written:
                break
            network.carry(network.probers[0], written[0], now)
        sent.slices_sent += 1
        for receiver, packets in network.due(now):
            if receiver == network.probers[0]:
                with timing("hear"):
                    flights.hear(packets)
        with timing("look over"):
            lookout.look_over(sent, now)
        sent.looked_over += 1
    with timing("report"):
        unanswered(sent.rows)


def main() -> None:
    fabric = build_fabric(topology_of(LARKFIELD))
    site, network = Site.of(fabric, Promise(), Probing(), b"a benchmark's secret"), Network(LARKFIELD, fabric)
    flights = Flights(fabric, site.tours.table, site.probing, site.tokens, 0)
    lookout, planner = Lookout(fabric, site.tours.table, flights), WatchPlanner(fabric, site.tours, site.rates)
    probes = 0
    for number in range(WARM_UP_ROUNDS + ROUNDS):
        if number == WARM_UP_ROUNDS:
            spent_s.clear()
            probes = 0
        plan = Plan(0, number, planner.segments(0, len(network.probers), np.zeros(len(fabric)), MAX_BATCH, 1.0))
        with timing("write"):
            rows = flights.claim(first := batch_id(1, number), plan)
        assert rows is not None
        fly(Round(first, plan, SLICES, rows, starts_at=(number + 1) * WATCH_S), flights, lookout, network)
        flights.ring.release(first)
        probes += plan.count
    stages = ", ".join(f"{stage} {1e9 * seconds / probes:.1f}" for stage, seconds in spent_s.items())
    print(
        f"{probes / ROUNDS / WATCH_S:,.0f} probes/s; ns a probe: {stages}; {1e9 * spent_s.total() / probes:.1f} in all"
    )


if __name__ == "__main__":
    main()
