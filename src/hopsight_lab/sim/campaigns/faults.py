"""Random switch faults of every shape, at the rates that make them due."""

import math
from typing import Any

from hopsight_lab.checks.coverage import LOUD_RATE
from hopsight_lab.record.layout import tier_of
from hopsight_lab.scenario.schema import SwitchFault
from hopsight_lab.sim.campaigns import due
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import log_uniform

AT_LEAST_RATE = 0.7  # the share of faults that are only just due; the rest go up from there
SHAPES = {  # each with how often it is tried
    "plain": 5,
    "queue": 3,
    "per_bytes": 2,
    "min_bytes": 2,
    "burst_ms": 2,
    "chip": 6,  # only spines have chips
    "flapping": 1,
    "blackhole": 2,
    "corruption": 2,
    "switch_down": 1,
    "link": 3,
    "port": 2,
}
LOUD_SHAPES = {  # `peer` is plain loss on a link, where `link` may also be bit errors
    **{"plain": 2, "min_bytes": 1, "burst_ms": 1, "blackhole": 1},
    **{"peer": 2, "peer+min_bytes": 1, "peer+burst_ms": 1, "link": 1},
    **{"chip": 24, "chip+min_bytes": 12, "chip+burst_ms": 12},
}


def draw_loss(draft: Draft, **fixed: Any) -> SwitchFault:
    """Steady loss that can be alerted: any direction and stage, with or without eaten copies, unless `fixed` says."""
    while True:
        fault = SwitchFault.model_validate(_anywhere(draft) | fixed)
        if not due.meets_no_probe(fault, draft.shape) and not due.looks_like_the_hosts(fault, draft.shape):
            return fault


def draw_due(draft: Draft, switch: str, shape: str, when: dict[str, float], loud: bool = False) -> SwitchFault | None:
    """Draws a fault that is due an alert; None if that switch cannot have such a one. Shapes may be combined, as in
    `chip+min_bytes`."""
    random, narrowed = draft.random, dict[str, Any]()
    for part in shape.split("+"):
        if (more := _narrowed(draft, switch, part)) is None:
            return None
        narrowed |= more
    if shape == "switch_down":
        return SwitchFault.model_validate(when | {"switch": switch, **narrowed})
    fields = when | {"switch": switch, "rate": 1} | _anywhere(draft) | narrowed
    fault = SwitchFault.model_validate(fields)
    least = due.least_rate(fault, draft.shape, len(draft.hosts.get(switch, ())))
    least = max(least, LOUD_RATE * loud)
    worst = due.WORST_PORT_RATE if shape == "port" else 0.5 if fault.burst_ms else 1
    if least > worst or due.meets_no_probe(fault, draft.shape):
        return None
    louder = worst if random.random() < (0.2 if loud else 0.1) else log_uniform(random, least, worst)
    fields["rate"] = max(math.ceil(round(least * 1e5, 6)) / 1e5, louder * (loud or random.random() > AT_LEAST_RATE))
    if due.looks_like_the_hosts(SwitchFault.model_validate(fields), draft.shape):
        if fault.peer:  # one port's loss need not bring its ToR to the promise's rate
            return None
        fields["expect"] = "not_healthy"
    return SwitchFault.model_validate(fields)


def _anywhere(draft: Draft) -> dict[str, Any]:
    return {
        "kind": "loss",
        "direction": draft.random.choice(["down", "down", "up", "up", "across", "any"]),
        "stage": draft.random.choice(["ingress", "egress"]),
        "eats_mirror": draft.random.random() < 0.4,
    }


def _narrowed(draft: Draft, switch: str, shape: str) -> dict[str, Any] | None:
    random, corruption = draft.random, {"kind": "corruption", "eats_mirror": False}
    match shape:
        case "queue":
            return {"queue": random.choice(draft.classes)}
        case "per_bytes":
            return {"per_bytes": 1500}
        case "min_bytes":
            return {"min_bytes": random.choice([128, 512, 1000, 1400])}
        case "burst_ms":
            return {"burst_ms": random.choice([0.05, 0.2, 1, 2, 5, 20])}
        case "chip":
            chips = draft.shape.spine_chips if tier_of(switch) == "spine" else 1
            return {"chip": random.randrange(chips)} if chips > 1 else None
        case "flapping":
            return {"every": random.choice([2, 4]), "active": random.choice([0.5, 1])}
        case "blackhole" | "switch_down":
            return {"kind": shape}
        case "corruption":
            return corruption | {"keeps_checksum": random.random() < 0.3}
        case "peer":
            peers = draft.layout.neighbours(switch)
            return {"peer": random.choice(peers), "direction": "any"} if peers else None
        case "link" | "port":
            peers = draft.layout.neighbours(switch) if shape == "link" else draft.hosts.get(switch, [])
            how: dict[str, Any] = random.choice([{}, {}, {}, {}, {"per_bytes": 1500}, corruption])
            return how | {"peer": random.choice(peers), "direction": "any"} if peers else None
    return {}
