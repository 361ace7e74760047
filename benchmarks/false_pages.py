"""How often a sound switch is paged where several kinds of harmless trouble meet in one pod.

    python benchmarks/false_pages.py FIRST_SEED LAST_SEED [PROCESSES]

The campaigns keep their events apart, so that each fault is due its alert. Here two to four pile up round one ToR,
mostly beside one fault, and half the runs have a large fleet's rules. Nothing is due: only what is named is judged.
"""

import json
import sys
from contextlib import nullcontext, redirect_stdout
from io import StringIO
from itertools import cycle
from multiprocessing import Pool
from random import Random
from typing import Any
from unittest.mock import patch

from hopsight.topology.schema import TopologyFile
from hopsight_lab.checks.evidence import false_alerts, pages_for_sound_gear
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.large_fleet import every_fleet_is_large

DURATION_S, TOR, LEAF, SPINE, BORDER = 10, "tor-0-0", "leaf-0-0", "spine-0-0", "border-0"
NEAR = [TOR, TOR, LEAF, LEAF, "leaf-0-1", SPINE, BORDER]
SETTINGS = ["any", "unlisted", "flapping", "sprayed", "overload", "deep queue"]  # each has a thousand seeds in turn
Event = dict[str, Any]


def harmless(random: Random, shape: Shape) -> Event:
    pick = random.choice
    one, some, rack = pick(NEAR), pick([*NEAR, "tor-*", "leaf-0-*", "spine-*", "*"]), pick([TOR, TOR, "tor-0-*"])
    events: list[Event] = [
        {"kind": "decap_limit", "switch": some, "per_second": 0},
        {"kind": "decap_limit", "switch": pick([TOR, "*"]), "per_second": 0},
        {"kind": "decap_limit", "switch": some, "per_second": (rate := pick([300, 3000])), "burst": rate // 10},
        {"kind": "mirror_limit", "switch": some, "per_second": (rate := pick([5000, 20000])), "burst": rate // 40},
        {"kind": "mirror_loss", "switch": some, "rate": pick([0.2, 0.5, 0.8])},
        {"kind": "mirror_off", "switch": one},
        {"kind": "mirror_mtu", "switch": some},
        {"kind": "host_policer", "rack": rack, "per_second": 300, "burst": pick([2, 60])},
        {"kind": "host_stall", "rack": rack, "delay_ms": pick([[100, 1500], [200, 6000]]), "drop": pick([0.002, 0.3])},
        {"kind": "host_stall", "rack": rack, "delay_ms": pick([[0, 1], [100, 1500]]), "drop": pick([0.9, 0.99, 1])},
        {"kind": "host_off", "rack": rack},
        {"kind": "link_down", "switch": one, "peer": pick(shape.linked(one))},
        {"kind": "switch_off", "switch": pick(["tor-0-1", "leaf-0-1", "spine-0-1", "border-1"])},
        {"kind": "rebalance", "switch": pick(["*", "*", "tor-*"]), "every_ms": 0},
        {"kind": "prober_loss", "prober": "prober-0", "rate": pick([0.01, 0.05]), "direction": pick(["down", "up"])},
        {"kind": "congestion", "switch": one, "rate": pick([0.002, 0.02]), "drop": pick([0.3, 0.7])},
    ]
    return pick(events) | {"at": pick([0, 0, 2, round(random.uniform(0, 4), 2)])} | pick([{}, {}, {}, {"for": 3}])


def fault(random: Random) -> Event:
    pick = random.choice
    event = {"at": pick([2, round(random.uniform(1, 4), 2)]), "switch": pick(NEAR[1:]), "expect": "either"}
    if random.random() < 0.2:
        return event | {"kind": "switch_down"}
    event |= {"kind": pick(["loss", "loss", "blackhole"]), "rate": pick([0.003, 0.02, 0.2, 0.9])}
    event |= {"direction": pick(["any", "down", "up"]), "stage": pick(["ingress", "egress"])}
    event |= pick([{}, {}, {"burst_ms": 5}, {"min_bytes": 1000}]) if event["kind"] == "loss" else {}
    return event | {"eats_mirror": random.random() < 0.6}


def setting(random: Random, name: str) -> list[Event]:
    """What each run of that setting has, besides its random events."""
    pick = random.choice
    refusal = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    hosts = {"at": pick([0, 2]), "kind": "host_stall", "rack": pick([TOR, "tor-0-*", "tor-*"])}
    hosts |= {"delay_ms": pick([[0, 1], [100, 1500], [200, 6000], [8000, 20000]]), "drop": pick([0.3, 0.9, 0.99, 1])}
    if name == "flapping":
        every, links = pick([0.3, 0.7, 1.3]), [(TOR, LEAF), pick([(TOR, "leaf-0-1"), ("tor-0-1", LEAF)])]
        flap = {"kind": "link_down", "for": every * pick([0.1, 0.25, 0.45])}
        starts = [1 + turn * every / 2 for turn in range(int(2 * (DURATION_S - 1) / every))]
        flaps = [flap | {"at": at, "switch": end, "peer": peer} for at, (end, peer) in zip(starts, cycle(links))]
        return [*flaps, pick([hosts, {"at": 0, "kind": "host_policer", "rack": "tor-*", "per_second": 100}])]
    if name == "sprayed":
        policer = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 10000, "burst": 250}
        prober = {"at": 1, "kind": "prober_loss", "prober": "prober-0", "rate": 0.012, "direction": "up"}
        mirrors = pick([policer, policer, {"at": 1, "kind": "mirror_loss", "switch": "[sl]*", "rate": 0.5}])
        spraying = {"at": 0, "kind": "rebalance", "switch": "*"}
        return [refusal | {"switch": pick(["*", "spine-*"])}, spraying, mirrors, prober]
    if name == "deep queue":
        queue = {"at": 1, "kind": "congestion", "switch": TOR, "direction": pick(["up", "down"])}
        return [refusal | {"switch": pick([TOR, "*"])}, queue | {"rate": pick([0.02, 0.1]), "drop": pick([0.9, 1, 1])}]
    return [hosts] + [refusal] * pick([0, 1]) if name == "overload" else []


def setting_of(seed: int) -> str:
    return SETTINGS[seed % 100_000 // 1000 % len(SETTINGS)]


def as_told(scenario: Scenario) -> TopologyFile:
    """The topology without the switch of the scenario's last event."""
    told, unlisted = topology_of(scenario), scenario.events[-1].model_dump()["switch"]
    told.switches = [switch for switch in told.switches if switch.name != unlisted]
    for switch in told.switches:
        switch.ports = [peer for peer in switch.ports if peer != unlisted]
        switch.chips = switch.chips[: len(switch.ports)]
    return told


def draw(seed: int) -> Scenario:
    random = Random(seed)
    pick = random.choice
    fabric: Event = {"pods": 2, "hosts_per_tor": 10, "erspan": pick([1, 2, 3]), "mirror_egress": random.random() < 0.6}
    fabric |= {size: pick([2, 2, 3]) for size in ("tors_per_pod", "leaves_per_pod", "spines_per_plane", "borders")}
    name = setting_of(seed)
    counts, faulty = ([2, 3, 4], 0.7) if name == "any" else ([0, 1], 0.2 * (name != "unlisted"))
    events = [harmless(random, Shape.model_validate(fabric)) for _ in range(pick(counts))]
    events += [fault(random)] if random.random() < faulty else []
    events += [] if name == "any" else setting(random, name)
    events += [fault(random) | {"switch": pick([LEAF, SPINE])}] if name == "unlisted" else []
    noise = {"loss": 2e-6, "mirror_loss": pick([0, 0.01]), "mirror_delay_ms": pick([[2, 100], [5, 800]])}
    fields = {"seed": seed, "duration": DURATION_S, "fabric": fabric, "noise": noise, "events": events}
    if name == "unlisted":  # the simulator asks for the topology as told only if that has a mistake
        fields["topology_mistakes"] = [{"kind": "hosts_swapped", "name": "host-0-0-0", "other": "host-0-0-1"}]
    return Scenario.model_validate(fields | {"cluster": {"analyzers": 1}})


def judge(seed: int) -> Event:
    rules = every_fleet_is_large() if seed % 2 else nullcontext()
    with rules, redirect_stdout(StringIO()), patch("hopsight_lab.sim.simulation.topology_as_told", as_told):
        record = Simulation(draw(seed)).run()
    false, for_gear = false_alerts(record), pages_for_sound_gear(record)
    true = [alert for alert in record.firing if alert not in false + for_gear and alert.kind != "congestion"]
    after_s = round(true[0].seen_at - record.faults[0].start, 1) if true else None
    return {"seed": seed, "false": [*map(str, false)], "for_gear": [*map(str, for_gear)], "named_after_s": after_s}


if __name__ == "__main__":
    first, last, *processes = map(int, sys.argv[1:])
    with Pool(processes[0] if processes else None) as pool:
        for result in pool.imap_unordered(judge, range(first, last + 1)):
            print(json.dumps(result), flush=True)
