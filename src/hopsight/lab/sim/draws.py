"""Random fabrics, faults and innocent trouble, from which the campaigns put their scenarios together."""

import math
from random import Random
from typing import Any, Literal

from hopsight.lab.drill.layout import Layout, tier_of
from hopsight.lab.scenario import HostTrouble, Machines, MirrorTrouble, Noise, Shape, SwitchFault

MACHINES = Machines(probers=2, analyzers=1)  # more analyzers share the same evidence, and only take longer to simulate
MIRRORS: list[tuple[Literal[1, 2, 3], bool]] = [(3, True), (3, True), (2, True), (1, True), (1, False), (3, False)]


def undecidable(fault: SwitchFault, shape: Shape) -> str | None:
    """Why no probe can tell this fault from its hosts' silence, if none can. Campaigns leave out only these."""
    if tier_of(fault.switch) != "tor":
        return None
    if fault.direction == "across":
        return "only packets between two hosts of the rack cross a ToR, and probers are not among them"
    if (fault.direction, fault.stage) == ("up", "ingress") and fault.eats_mirror:
        return "the ToR eats a reply and its copy at a host's port"
    if (fault.direction, fault.stage) == ("down", "egress") and not shape.mirror_egress and not fault.eats_mirror:
        return "the ToR's last hop has no egress copy"
    return None


def at_host_ports(fault: SwitchFault) -> bool:
    """For a ToR's fault: whether no tour meets it."""
    return (fault.direction, fault.stage) in (("down", "egress"), ("up", "ingress"))


def log_uniform(random: Random, low: float, high: float) -> float:
    return float(f"{math.exp(random.uniform(math.log(low), math.log(high))):.2g}")


def draw_shape(random: Random, largest: int = 5) -> Shape:
    erspan, mirror_egress = random.choice(MIRRORS)
    return Shape(
        pods=random.randint(2, largest - 1),
        tors_per_pod=random.randint(3, largest + 1),
        leaves_per_pod=random.randint(2, largest - 1),
        spines_per_plane=random.randint(2, 3),
        borders=random.randint(2, 4),
        hosts_per_tor=random.choice([(4, 24), (12, 40), (8, 48), (20, 20)]),
        nics_per_host=random.choice([1, 1, 2]),
        spine_chips=random.choice([1, 2, 4]),
        erspan=erspan,
        mirror_egress=mirror_egress,
    )


def draw_noise(random: Random) -> Noise:
    return Noise(
        loss=2e-6,
        mirror_loss=random.choice([0.002, 0.01, 0.01, 0.02]),
        mirror_delay_ms=random.choice([(2, 100), (5, 800), (5, 800)]),
        mirror_duplicate=0.001,
        clock_skew_ms=200,
        busy_hosts=random.choice([0.005, 0.01, 0.02]),
    )


def draw_switches(random: Random, layout: Layout, count: int) -> list[str]:
    """Different ones, and at most half of any tier. ToRs are drawn twice as often as each other tier."""
    left = {tier: random.sample(names, len(names) // 2) for tier, names in layout.tiers.items()}
    drawn: list[str] = []
    while len(drawn) < count and (tiers := [tier for tier in (*left, "tor") if left[tier]]):
        drawn.append(left[random.choice(tiers)].pop())
    random.shuffle(drawn)
    return drawn


def draw_fault(random: Random, shape: Shape, **fixed: Any) -> SwitchFault:
    """Any direction and stage, with or without eaten copies, unless `fixed` says which."""
    while True:
        drawn = {
            "kind": "loss",
            "direction": random.choice(["down", "up", "across", "any"]),
            "stage": random.choice(["ingress", "egress"]),
            "eats_mirror": random.random() < 0.5,
        }
        if not undecidable(fault := SwitchFault.model_validate(drawn | fixed), shape):
            return fault


def draw_surge(random: Random, rack: str, at: float, lasts: float) -> HostTrouble:
    return HostTrouble(
        at=at,
        lasts=lasts,
        kind="host_stall",
        rack=rack,
        share=random.choice([0.3, 1, 1]),
        delay_ms=random.choice([(0, 50), (100, 1500), (200, 6000), (500, 12000)]),
        drop=random.choice([0, 0.002, 0.05, 0.2, 0.5]),
    )


def draw_host_trouble(random: Random, racks: str, at: float, lasts: float) -> HostTrouble:
    if random.random() < 0.25:
        return HostTrouble(at=at, lasts=lasts, kind="host_down", rack=racks, share=random.choice([0.1, 0.5, 1, 1]))
    return draw_surge(random, racks, at, lasts)


def draw_mirror_trouble(random: Random, switches: str, at: float, lasts: float) -> MirrorTrouble:
    troubles: list[dict[str, Any]] = [
        {"kind": "mirror_loss", "rate": random.choice([0.05, 0.2, 0.3, 0.5, 0.8, 0.95])},
        {"kind": "mirror_loss", "rate": log_uniform(random, 0.02, 0.99)},
        {"kind": "mirror_delay", "delay_ms": random.choice([(0, 200), (50, 1500), (300, 400), (3000, 9000)])},
        {"kind": "mirror_off"},
    ]
    return MirrorTrouble.model_validate({"at": at, "for": lasts, "switch": switches, **random.choice(troubles)})
