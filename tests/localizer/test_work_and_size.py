"""The work for one message, and the Python that runs in one pass, do not grow with the fleet.

Work is counted, not timed: lines of Python that run, and the most memory that is borrowed. A loop over the fleet shows
in the first, and an array of the fleet's size in the second.
"""

import sys
import tracemalloc
from collections.abc import Callable
from functools import partial

import numpy as np
import pytest

import hopsight
from hopsight.cluster import messages
from hopsight.plan.rounds import Avoided
from hopsight.topology.graph import DOWN, WAYS

PODS = 26, 104  # both are large fleets, so the same rules apply
RACK = "tor-0-1"
PACKAGE = f"{hopsight.__path__[0]}/"  # the checkout, which holds the tests and NumPy too, may have the same name


def lines_run(work: Callable[[], object]) -> int:
    lines = 0

    def count(frame, event, _):
        nonlocal lines
        lines += event == "line"
        return count if frame.f_code.co_filename.startswith(PACKAGE) else None

    before = sys.gettrace()
    sys.settrace(count)
    try:
        work()
    finally:
        sys.settrace(before)
    return lines


def bytes_borrowed(work: Callable[[], object]) -> int:
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def routes_to(tor: str) -> list[list[str]]:
    down = ["border-0", "spine-0-0", f"leaf-{tor.split('-')[1]}-0", tor]
    return [[*down, "host", *down[::-1]]]


def troubled_fleet(new_bench, pods: int):
    """Each pod has lately lost probes on their way to two of its ToRs, and one switch ends no IP-in-IP."""
    bench = new_bench(pods=pods, tors_per_pod=40)
    bench.drop("tor-*", 0.2, behind="leaf-*", eats_copy=True)
    routes = [route for pod in range(pods) for tor in (0, 1) for route in routes_to(f"tor-{pod}-{tor}")]
    bench.probe(routes, seconds=0.25, rate=2000 * pods)
    bench.evidence.can_loop[bench.number["leaf-1-1"]] = False
    return bench


def message_of(bench, kind: str) -> tuple:
    if kind == "boost":
        key = (bench.number[RACK] * WAYS + DOWN) * messages.SORTS * bench.site.classes
        return messages.Boosted(np.array([(key, 100)], messages.COUNT))
    bench.drops, bench.waits_s = [], 1.5 if kind == "late look" else 0.001
    bench.drop(RACK, 1.0, ahead="host", shape="tail")
    bench.send(routes_to(RACK), 3)
    return bench._waiting.pop()[1]


@pytest.mark.parametrize("kind", ["look", "late look", "boost"])
def test_a_message_costs_the_same_in_a_fleet_four_times_the_size(new_bench, kind):
    costs = []
    for pods in PODS:
        bench = troubled_fleet(new_bench, pods)
        read = partial(bench.watch.read, "analyzer-0", message_of(bench, kind), bench.now)
        read()  # which may compile
        costs.append((lines_run(read), bytes_borrowed(read)))
    (lines, borrowed), (more_lines, more_borrowed) = costs
    assert 0 < more_lines <= 1.1 * lines
    assert more_borrowed - borrowed < 4 * (PODS[1] - PODS[0]) * 42, "less than one number for each added switch"


def test_a_pass_with_its_orders_and_its_view_runs_no_python_for_each_switch(new_bench):
    counts = []
    for pods in PODS:
        bench = new_bench(searching=True, pods=pods, tors_per_pod=40)
        routed = np.full((40 * pods, bench.site.classes, 2), 3000.0)

        def second(bench=bench, routed=routed) -> None:
            for _ in bench.rounds(1):
                bench.report_unmarked(bench.unmarked(3000), routed)
            bench.watch.dispatcher.orders([], bench.now)
            bench.watch.surveyor.report([], [], {}, Avoided(), bench.now)

        second()
        counts.append(lines_run(second))
    assert 0 < counts[1] <= 1.1 * counts[0]
