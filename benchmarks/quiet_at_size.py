"""How long twelve faults of 0.01% take to get their warnings, at 1,200 simulated switches on a quiet background.

    python benchmarks/quiet_at_size.py SEED

A run takes about three minutes of one core.
"""

import argparse
import logging
import math
from random import Random

import structlog

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

PODS, DUE_S = 20, 60
FABRIC: dict[str, object] = {"pods": PODS, "tors_per_pod": 50, "leaves_per_pod": 8, "spines_per_plane": 4, "borders": 8}
FABRIC |= {"hosts_per_tor": [8, 32], "spine_chips": 4}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "mirror_duplicate": 0.001, "busy_hosts": 0.01}
TIERS = ["tor", "tor", "leaf", "tor", "spine", "tor"] * 2


def faults_of(random: Random) -> list[dict]:
    """No two are in one pod, or in one plane of spines."""
    faults = []
    for number, (pod, tier) in enumerate(zip(random.sample(range(PODS), PODS), TIERS, strict=False)):
        tor, leaf, spine = random.randrange(50), random.randrange(8), random.randrange(4)
        switch = {"tor": f"tor-{pod}-{tor}", "leaf": f"leaf-{pod}-{leaf}", "spine": f"spine-{number // 6 * 2}-{spine}"}
        fault = {"at": 2 + random.random(), "kind": "loss", "switch": switch[tier], "rate": 1e-4, "within": DUE_S}
        faults.append(
            fault | {"direction": random.choice(["up", "down"]), "stage": random.choice(["ingress", "egress"])}
        )
    return faults


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    seed = parser.parse_args().seed
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    faults = faults_of(Random(seed))
    fields = {"seed": seed, "duration": DUE_S + 4, "fabric": FABRIC, "noise": NOISE, "events": faults}
    fields |= {"cluster": {"probers": 2, "analyzers": 2}, "record": {"sample": 1009}}
    record = Simulation(Scenario.model_validate(fields)).run(until=DUE_S + 3)
    told_at = {alert.switch: alert.seen_at for alert in reversed(record.alerts)}
    for fault in faults:
        print(f"{fault['switch']:12} {told_at.pop(fault['switch'], math.inf) - fault['at']:5.1f} s")
    print("alerts for sound switches:", len(told_at))


if __name__ == "__main__":
    main()
