"""Scenarios of process failures drawn at random, with switch faults and host surges going on throughout."""

import random
from itertools import cycle
from typing import Any

from hopsight_lab.checks.limits import RECOVERY_S
from hopsight_lab.scenario.schema import Machines, Shape

FABRIC = {"pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 20}
NOISE = {
    "loss": 0.000002,
    "mirror_loss": 0.01,
    "mirror_delay_ms": [5, 800],
    "mirror_duplicate": 0.001,
    "clock_skew_ms": 200,
    "busy_hosts": 0.01,
}
FIRST_AT_S = 3
SHORTEST_S, LONGEST_S = 0.5, 12.0  # from a blink to longer than an outcome's deadline
BLACKOUT_CHANCE = 0.02
FAULT_EVERY_S, FAULT_LASTS_S = 12, 15
SURGE, SURGE_LASTS_S = {"delay_ms": [200, 6000], "drop": 0.2}, 20


def draw_scenario(seed: int, failures: int) -> dict[str, Any]:
    """Nodes of different roles fail together, at most one of each role; and now and then all are killed."""
    chance = random.Random(seed)
    events, duration = _failures(chance, failures)
    events += _network_trouble(chance, duration, [event["at"] for event in events if event["process"] == "all"])
    events.sort(key=lambda event: event["at"])
    return {"name": "chaos", "seed": seed, "duration": duration, "fabric": FABRIC, "noise": NOISE, "events": events}


def _failures(chance: random.Random, count: int) -> tuple[list[dict[str, Any]], int]:
    """Random failures of nodes, and the drill's duration. A node counts as failed until it has had its time to recover.
    Also gives the drill's duration."""
    nodes = Machines().names()
    sound_at = {node.partition("-")[0]: float(FIRST_AT_S) for node in nodes}
    events = []
    for _ in range(count):
        role = min(sound_at, key=sound_at.__getitem__)
        event: dict[str, Any]
        if chance.random() < BLACKOUT_CHANCE:
            roles, event = list(sound_at), {"kind": "kill", "process": "all"}
        else:
            victims = [node for node in nodes if node.startswith(role)] + ["store-leader"] * 2 * (role == "store")
            kind = chance.choice(["kill", "kill", "pause", "cut"])
            roles, event = [role], {"kind": kind, "process": chance.choice(victims)}
            if kind == "kill":
                event["disk"] = chance.choice(["kept", "empty", "old"])
        at = round(max(sound_at[role] for role in roles) + chance.uniform(0, 2), 2)
        lasts = round(SHORTEST_S * (LONGEST_S / SHORTEST_S) ** chance.random(), 2)
        events.append({"at": at, "for": lasts} | event)
        sound_at |= dict.fromkeys(roles, at + lasts + RECOVERY_S)
    return events, round(max(sound_at.values()))


def _network_trouble(chance: random.Random, duration: int, blackouts: list[float]) -> list[dict[str, Any]]:
    """Quiet faults one after another, and surges in a rack that has no fault, since its hosts could hide one."""
    switches = Shape.model_validate(FABRIC).switches()
    surging = switches.pop()
    chance.shuffle(switches)
    events: list[dict[str, Any]] = []
    for switch, at in zip(cycle(switches), range(FIRST_AT_S, duration - FAULT_LASTS_S, FAULT_EVERY_S)):
        fault = {"at": at, "for": FAULT_LASTS_S, "kind": "loss", "switch": switch, "rate": 0.001}
        way = {"direction": chance.choice(["down", "up"]), "stage": chance.choice(["ingress", "egress"])}
        # Around a blackout a fault can come and go while nothing is running.
        unseen = any(-FAULT_LASTS_S < at - blackout < LONGEST_S + RECOVERY_S for blackout in blackouts)
        events.append(fault | way | {"expect": "either" if unseen else "alert"})
    for at in range(FIRST_AT_S, duration, 2 * SURGE_LASTS_S):
        events.append({"at": at, "for": SURGE_LASTS_S, "kind": "host_stall", "rack": surging} | SURGE)
    return events
