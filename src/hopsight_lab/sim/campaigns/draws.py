"""Random fabrics, noise and trouble with hosts and mirrors, from which the campaigns put their scenarios together."""

import math
from random import Random
from typing import Any, Literal

from hopsight_lab.scenario.schema import HostTrouble, MirrorTrouble, Noise, Shape

MIRRORS: list[tuple[Literal[1, 2, 3], bool]] = [(3, True), (3, True), (2, True), (1, True), (1, False), (3, False)]
QUIET_BACKGROUNDS: list[float | tuple[float, float]] = [0, 2e-6, (2e-7, 2e-6)]
BACKGROUNDS: list[float | tuple[float, float]] = [*QUIET_BACKGROUNDS, 2e-5, *[(2e-7, 2e-5)] * 3]


def log_uniform(random: Random, low: float, high: float) -> float:
    return float(f"{math.exp(random.uniform(math.log(low), math.log(high))):.2g}")


def moment(random: Random, earliest: float, latest: float) -> float:
    return round(max(0.0, random.uniform(earliest, latest)), 2)


def draw_shape(random: Random, most_pods: int) -> Shape:
    erspan, mirror_egress = random.choice(MIRRORS)
    return Shape(
        pods=random.randint(2, most_pods),
        tors_per_pod=random.randint(3, 2 * most_pods),
        leaves_per_pod=random.choice([2, 3, 4, 4]),
        spines_per_plane=random.choice([2, 3, 3, 4]),
        borders=random.randint(2, 4),
        hosts_per_tor=random.choice([(4, 24), (12, 40), (8, 48), (20, 20)]),
        nics_per_host=random.choice([1, 1, 2]),
        spine_chips=random.choice([1, 2, 4]),
        erspan=erspan,
        mirror_egress=mirror_egress,
    )


def draw_noise(random: Random) -> Noise:
    return Noise(
        loss=random.choice(BACKGROUNDS),
        mirror_loss=random.choice([0, 0.01, log_uniform(random, 0.001, 0.03), log_uniform(random, 0.001, 0.03)]),
        mirror_delay_ms=random.choice([(1, 5), (2, 100), (5, 800), (5, 800), (20, 1500)]),
        mirror_duplicate=random.choice([0, 0.001, 0.01]),
        clock_skew_ms=random.choice([0, 200, 2000]),
        busy_hosts=random.choice([0, 0.005, 0.01, 0.01, 0.03]),
    )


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
