"""Faults while operators change hopsight's topology and rules, or while the owners of its cells fail."""

from random import Random
from typing import Any

from hopsight.base.config import Probing
from hopsight_lab.scenario.schema import Churn, Machines
from hopsight_lab.sim.campaigns import routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import moment
from hopsight_lab.sim.campaigns.due import DUE_S
from hopsight_lab.sim.campaigns.faults import SHAPES, draw_due
from hopsight_lab.sim.campaigns.production import DAY_S, LONG_S, SHORT_S, TIERS, with_faults

SMALL: dict[str, Any] = {"pods": 3, "tors_per_pod": 4, "leaves_per_pod": 3, "spines_per_plane": 3}
ROUTINE = [routine.links_shut, routine.light_congestion, routine.spraying]


def cells(random: Random) -> Draft:
    """Faults in a fabric of several cells. Each pod is a cell. One analyzer's machine after another fails, which
    excuses no deadline."""
    draft = Draft(random, DAY_S, **SMALL)
    draft.machines, draft.more = Machines(probers=2, analyzers=3), {"probing": Probing(cell_size=8)}
    routine.add_routine(draft, [*ROUTINE, routine.hosts_off, routine.surges, routine.switch_away])
    fail_analyzers_in_turn(draft)
    return with_faults(draft, SHAPES, (SHORT_S, LONG_S))


def fail_analyzers_in_turn(draft: Draft) -> None:
    random = draft.random
    for start in (0, 18, 36):
        failure = {"kind": random.choice(["kill", "pause", "cut"]), "process": f"analyzer-{random.randrange(3)}"}
        draft.add({"at": moment(random, start, start + 4), "for": moment(random, 1, 6), **failure})


def live_changes(random: Random) -> Draft:
    draft = Draft(random, DAY_S, **SMALL)
    churn = Churn(host_every=random.choice([None, 2, 7]), switch_every=random.choice([3, 8, 20]))
    draft.more = {"topology_churn": churn}
    routine.add_routine(draft, [routine.spraying])
    return _with_few_faults(draft, (1, 10, 20, 30), lasts=LONG_S)


def probing_rules(random: Random) -> Draft:
    """Faults are paged, and last while their racks are excluded or all probes are paused."""
    draft = Draft(random, 70, **SMALL)
    routine.add_routine(draft, ROUTINE)
    _with_few_faults(draft, (1, 1, 1, 1), lasts=66)
    when = {"at": moment(random, 4 + DUE_S, 24), "for": random.choice([3, 12, 36])}
    faulty = [end for fault in draft.faults for end in (fault.switch, fault.peer) if end in draft.layout.tiers["tor"]]
    if random.random() < 0.3:
        draft.add({**when, "kind": "probing_paused"})
    else:
        for rack in dict.fromkeys([*faulty, draft.pick("tor")]):
            draft.add({**when, "kind": "rack_excluded", "switch": rack})
    return draft


def _with_few_faults(draft: Draft, starts: tuple[int, ...], lasts: float) -> Draft:
    random = draft.random
    for start in starts:
        for _ in range(20):
            [shape] = random.choices(list(SHAPES), list(SHAPES.values()))
            when = {"at": moment(random, start, start + 2), "for": lasts}
            fault = draw_due(draft, draft.pick(*TIERS), shape, when, loud=random.random() < 0.5)
            if fault and draft.place(fault):
                break
    return draft
