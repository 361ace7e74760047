"""A scenario whose fabric and faults grow in step with its machines."""

import random
from typing import Any

from hopsight_lab.drill.chaos import NOISE, SURGE, SURGE_LASTS_S
from hopsight_lab.scenario.schema import Shape

FABRIC = {"tors_per_pod": 50, "leaves_per_pod": 4, "spines_per_plane": 4, "borders": 4, "spine_chips": 4}
FIRST_AT_S = 3
SAMPLE = 499


def grown_scenario(
    edges: int, pods_each: int, hosts_per_tor: int, duration: float, faults_each: int, fault_lasts_s: float, seed: int
) -> dict[str, Any]:
    """Quiet faults on ToRs and leaves, evenly spread over the drill, and a surging rack for each machine."""
    chance = random.Random(seed)
    fabric = {"pods": pods_each * edges, "hosts_per_tor": hosts_per_tor} | FABRIC
    shape, last_at = Shape.model_validate(fabric), duration - fault_lasts_s
    surging = chance.sample(shape.matching("tor-*"), edges)
    switches = [name for name in shape.matching("[lt]*") if name not in surging]
    events: list[dict[str, Any]] = []
    for number, switch in enumerate(chance.sample(switches, faults_each * edges)):
        at = round(FIRST_AT_S + (last_at - FIRST_AT_S) * number / (faults_each * edges), 2)
        way = {"direction": chance.choice(["down", "up"]), "stage": chance.choice(["ingress", "egress"])}
        events.append({"at": at, "for": fault_lasts_s, "kind": "loss", "switch": switch, "rate": 0.001} | way)
    for rack in surging:
        at = round(chance.uniform(FIRST_AT_S, last_at), 2)
        events.append({"at": at, "for": SURGE_LASTS_S, "kind": "host_stall", "rack": rack} | SURGE)
    return {
        "name": f"fleet-{edges}",
        "seed": seed,
        "duration": duration,
        "fabric": fabric,
        "cluster": {"probers": edges, "analyzers": edges},
        "noise": NOISE,
        "record": {"sample": SAMPLE},
        "events": sorted(events, key=lambda event: event["at"]),
    }
