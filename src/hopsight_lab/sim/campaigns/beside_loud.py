"""One switch or chip that is dead or very lossy, in large pods, amid what sound gear does right next to it.

Its sound neighbours lose many probes through it, and an error of 1% in explaining those is a whole quiet fault.
"""

from random import Random
from typing import Any

from hopsight_lab.scenario.schema import Machines, SwitchFault
from hopsight_lab.sim.campaigns import draws
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import log_uniform, moment
from hopsight_lab.sim.campaigns.faults import draw_due

DURATION_S = 14  # a lead-in, and just over the time that an alert may take


def beside_loud(random: Random) -> Draft:
    draft = Draft(random, DURATION_S, **_fabric(random))
    draft.machines = Machines(probers=random.choice([1, 2, 2]), analyzers=1)
    draft.place(fault := _loud_fault(draft))
    below = sorted(draft.layout.below(fault.switch) & draft.hosts.keys())
    racks = random.choice(below).rpartition("-")[0] + "-*"
    for add in (_policers, _stalled_racks):
        if random.random() < 0.6:
            add(draft, racks)
    if random.random() < 0.5:
        _planned_work(draft, fault.switch)
    return draft


def _fabric(random: Random) -> dict[str, Any]:
    """A fabric of two pods and small racks, since a run's cost grows with its switches and hosts."""
    links, levels = random.choice([1, 1, 1, 2, 4]), random.choice([2, 4, 4, 4])
    return {
        "levels": levels,
        "parallel_links": links,
        "pods": 2 if levels == 4 else 1,
        "tors_per_pod": round(log_uniform(random, 10, 50)),
        "hosts_per_tor": random.choice([(4, 24), (8, 16), (20, 20)]),
        "spine_chips": random.choice([2, 4]) if (links, levels) == (1, 4) else 1,
    }


def _loud_fault(draft: Draft) -> SwitchFault:
    random, when = draft.random, {"at": moment(draft.random, 2, 3)}
    places = [("leaf", "plain"), ("leaf", "plain"), ("spine", "plain")]
    places += [("spine", "chip")] * 2 * (draft.shape.spine_chips > 1)
    tier, shape = random.choice(places) if draft.shape.levels == 4 else ("border", "plain")
    while not (fault := draw_due(draft, draft.pick(tier), shape, when)):
        pass
    if random.random() > 0.25:
        return fault.model_copy(update={"rate": random.choice([1.0, *[log_uniform(random, 0.1, 1)] * 3])})
    if shape == "chip":
        return fault.model_copy(update={"rate": 1.0, "direction": "any", "eats_mirror": True})
    return SwitchFault.model_validate(when | {"kind": "switch_down", "switch": fault.switch})


def _policers(draft: Draft, racks: str) -> None:
    random = draft.random
    policers: list[tuple[dict[str, Any], list[int], int]] = [
        ({"kind": "decap_limit", "switch": racks}, [300, 1000, 3000, 6000], 10),
        ({"kind": "mirror_limit", "switch": random.choice([racks, "*"])}, [10_000, 20_000, 50_000], 40),
        ({"kind": "host_policer", "rack": racks}, [300, 500, 1000], 5),
    ]
    for fields, rates, bursts_per_s in random.sample(policers, random.choice([1, 1, 2, 3])):
        rate = random.choice(rates)
        draft.add(fields | {"at": 0, "per_second": rate, "burst": rate // bursts_per_s})


def _stalled_racks(draft: Draft, racks: str) -> None:
    random = draft.random
    for tor in random.sample(draft.shape.matching(racks), random.randint(1, 4)):
        draft.add(draws.draw_surge(random, tor, moment(random, 0, 5), moment(random, 6, 12)))


def _planned_work(draft: Draft, loud: str) -> None:
    """Adds work on a neighbour, or on a neighbour's neighbour, if that leaves the loud switch its clear links."""
    random, layout = draft.random, draft.layout
    for _ in range(8):
        near = random.choice(sorted(random.choice(layout.sides(loud))))
        other = random.choice(sorted(random.choice(layout.sides(near))))
        work: dict[str, Any] = {"at": moment(random, 0, 3.5), "switch": random.choice([near, other])}
        kind = random.choice(["link_down", "switch_off", "maintenance"])
        if draft.place(work | {"kind": kind} | ({"switch": near, "peer": other} if kind == "link_down" else {})):
            if kind == "maintenance" and random.random() < 0.7:
                draft.add(work | {"kind": "switch_off", "at": round(work["at"] + 2, 2)})
            return
