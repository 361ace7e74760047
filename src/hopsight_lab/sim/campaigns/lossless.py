"""PFC storms in a lossless class, amid faults and routine work, while a prober and the analyzers fail."""

from random import Random

from hopsight_lab.record.layout import rack_of
from hopsight_lab.scenario.schema import Machines
from hopsight_lab.sim.campaigns import families, operations, routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import log_uniform, moment
from hopsight_lab.sim.campaigns.faults import SHAPES
from hopsight_lab.sim.campaigns.production import DAY_S, LONG_S, SHORT_S, with_faults

STORM_S, STARTS_S = 14, (2, 26)


def storms(random: Random) -> Draft:
    draft = Draft(random, DAY_S, **operations.SMALL)
    draft.machines, draft.classes, draft.more = (
        Machines(probers=2, analyzers=3),
        ["default", "storage"],
        {"lossless": True},
    )
    routine.add_routine(draft, families.ROUTINE)
    operations.fail_analyzers_in_turn(draft)
    with_faults(draft, SHAPES, (SHORT_S, LONG_S))
    for start in STARTS_S:
        _add_storm(draft, moment(random, start, start + 6))
    return draft


def _add_storm(draft: Draft, at: float) -> None:
    """At a server that answers meanwhile. One that is off, stalled or cut off cannot be timed."""
    random, silent = draft.random, set[str]()
    for event in (
        *draft.of_kind("host_off"),
        *draft.of_kind("host_stall"),
        *draft.of_kind("switch_off"),
        *draft.faults,
    ):
        is_heavy = event.kind == "switch_down" or getattr(event, "rate", 1) > 0.5
        if is_heavy and event.at < at + STORM_S and at < event.ends_at(draft.duration):
            silent |= {host} if (host := getattr(event, "host", None)) else draft.layout.place_of(event)
    if hosts := [host for tor, own in draft.hosts.items() if tor not in silent for host in own if host not in silent]:
        host, extent = random.choice(hosts), {"hops": random.choice([0, 1, 2, 2, 3]), "share": random.choice([0.5, 1])}
        storm = {"kind": "pfc_storm", "switch": rack_of(host), "peer": host, "hold_ms": log_uniform(random, 4, 50)}
        draft.add({"at": at, "for": STORM_S} | storm | extent)
