"""Scenarios in which no switch is at fault."""

from random import Random

from hopsight_lab.scenario.schema import Event, HostTrouble
from hopsight_lab.sim.campaigns import draws, routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import moment

INNOCENT_S, FLICKER_S = 30, 20


def innocent(random: Random) -> Draft:
    """Every condition, and harsher ones than a fault could be found beside. In half of the scenarios racks also
    stall or die, often just as their own mirrors are lost or held up."""
    draft = Draft(random, INNOCENT_S, most_pods=3)
    draft.clear_links = 1
    routine.add_routine(draft, [*routine.EVERYTHING, _many_hosts_off, _harsh_policer, _tier_without_decap])
    for _ in range(random.choice([0, 0, 1, 3])):
        tor, at, lasts = draft.pick("tor"), moment(random, 0, 15), moment(random, 3, 10)
        racks = random.choice([tor, tor, tor, tor.rpartition("-")[0] + "-*", "tor-*"])
        draft.add(draws.draw_host_trouble(random, racks, at, lasts))
        mirrors = random.choice([racks, racks, racks, random.choice(draft.layout.switches), "leaf-*", "spine-*", "*"])
        bursts = random.choice([0, 1, 1, 1, 3])
        for burst in range(bursts):
            start = moment(random, at - 1, at + 1) + burst * lasts / bursts
            draft.add(draws.draw_mirror_trouble(random, mirrors, start, lasts if bursts == 1 else lasts / 6))
    return draft


def flickering_mirrors(random: Random) -> Draft:
    """Stalled racks' mirrors fail again and again, for as little as 10 ms, and in half of them the hosts drop more
    at just those moments."""
    draft = Draft(random, FLICKER_S + 2, most_pods=2)
    for tor in random.sample(draft.layout.tiers["tor"], 4):
        draft.add(draws.draw_host_trouble(random, tor, moment(random, 0, 2), FLICKER_S))
        troubles: list[Event] = [draws.draw_mirror_trouble(random, random.choice([tor, tor, tor, "leaf-*", "*"]), 0, 1)]
        if random.random() < 0.5:
            drop = random.choice([0.05, 0.3, 1])
            troubles.append(HostTrouble(at=0, kind="host_stall", rack=tor, delay_ms=(0, 1), drop=drop))
        at, usual_s = random.uniform(0, 3), random.choice([0.02, 0.05, 0.2, 1])
        while at < FLICKER_S:
            lasts = usual_s * random.uniform(0.5, 1.5)
            for trouble in troubles:
                draft.add(trouble.model_copy(update={"at": at, "lasts": lasts}))
            at += lasts + max(0.25, usual_s) * random.uniform(0.5, 2)
    return draft


def _many_hosts_off(draft: Draft) -> None:
    share = draws.log_uniform(draft.random, 0.01, 0.1)
    draft.add(draft.span(12, INNOCENT_S) | {"kind": "host_off", "rack": "tor-*", "share": share})


def _harsh_policer(draft: Draft) -> None:
    rate = draft.random.choice([100, 1000])
    fields = {"kind": "decap_limit", "switch": draft.pick(*routine.ANY_TIER), "per_second": rate, "burst": rate // 10}
    draft.add(draft.span(12, INNOCENT_S) | fields)


def _tier_without_decap(draft: Draft) -> None:
    if draft.random.random() < 0.3:
        draft.add(
            {"at": 0, "kind": "decap_limit", "switch": f"{draft.random.choice(routine.ANY_TIER)}-*", "per_second": 0}
        )
