"""What a sweep runs: `CAMPAIGN[/VARIANT...]:FIRST-LAST`, or `FILE.yaml:FIRST-LAST`.

A variant takes part of a campaign's scenario away, which shows what a miss or a false alert depends on:

    alone       only faults that do not overlap in time
    calm        only faults
    sound       no fault
    no-KIND     no event of that kind
    only-KIND   only faults, and events of that kind

These take nothing away:

    cells-SIZE   the fabric is divided into cells of that size
    large-fleet  the localizers have the budget of a fleet of 1,000 switches or more
    stated       the topology gives each policed mirror's limit
    uniform      as they end IP-in-IP, switches copy the outer DSCP inward: all, all but the leaves, or one tier
    unanswering  no switch answers a probe for its own address
"""

from pathlib import Path
from random import Random
from typing import NamedTuple

from hopsight.base.inputs import BadInput
from hopsight_lab.network.event_rows import KINDS
from hopsight_lab.record.record import PROBING_RULES
from hopsight_lab.scenario.conditions import ProcessorLimit, UniformDscp
from hopsight_lab.scenario.schema import Event, Scenario, SwitchFault, load_scenario
from hopsight_lab.sim.campaigns import CAMPAIGNS, draw_scenario

EVENT_KINDS = {*KINDS, "host_off", "link_down", "switch_off", "maintenance", "garbage", "kill", "pause", "cut", "flaky"}
EVENT_KINDS |= {*PROBING_RULES}
VARIANTS = "alone, calm, sound, no-KIND, only-KIND, cells-SIZE, large-fleet, stated, uniform and unanswering"
# SONiC on Broadcom chips is the first of these.
UNIFORM = [("border-*", "spine-*", "tor-*"), ("border-*", "spine-*", "tor-*"), ("*",), ("spine-*",), ("leaf-*",)]
APART_S = 1  # between two faults that are `alone`


class Job(NamedTuple):
    name: str
    seed: int

    def __str__(self) -> str:
        return f"{self.name}:{self.seed}"

    @property
    def is_as_large_fleet(self) -> bool:
        return "large-fleet" in self.name.split("/")


def parse_jobs(specs: list[str]) -> list[Job]:
    jobs = []
    for spec in specs:
        name, _, seeds = spec.rpartition(":")
        first, _, last = seeds.partition("-")
        if not (name and first.isdigit() and (last or first).isdigit() and int(first) <= int(last or first)):
            raise BadInput(f"{spec}: expected CAMPAIGN[/VARIANT...]:FIRST-LAST, such as production/calm:100-131")
        scenario_of(Job(name, int(first)))  # a wrong name is told now, not after an hour
        jobs += [Job(name, seed) for seed in range(int(first), int(last or first) + 1)]
    return jobs


def share_of(jobs: list[Job], shard: str) -> list[Job]:
    """`I/N` is one of N equal shares. I may count from 0 or from 1."""
    index, _, count = shard.partition("/")
    if not (index.isdigit() and count.isdigit() and int(count)):
        raise BadInput(f"--shard {shard}: expected I/N, such as 0/4")
    return Random(0).sample(jobs, len(jobs))[int(index) % int(count) :: int(count)]


def scenario_of(job: Job) -> Scenario:
    if job.name.endswith(".yaml"):
        scenario = load_scenario(Path(job.name))
        scenario.seed = job.seed
        return scenario
    campaign, *variants = job.name.split("/")
    if campaign not in CAMPAIGNS:
        raise BadInput(f"no campaign {campaign}: there are {', '.join(CAMPAIGNS)}")
    scenario = draw_scenario(campaign, job.seed)
    for variant in variants:
        _apply(variant, scenario, Random(job.seed))
    return scenario


def _apply(variant: str, scenario: Scenario, random: Random) -> None:
    faults = [event for event in scenario.events if isinstance(event, SwitchFault)]
    others = [event for event in scenario.events if not isinstance(event, SwitchFault)]
    how, _, kind = variant.partition("-")
    kept: list[Event]
    if how == "cells" and kind.isdigit() and int(kind):
        kept, scenario.probing = scenario.events, scenario.probing.model_copy(update={"cell_size": int(kind)})
    elif variant == "large-fleet":
        kept = scenario.events
    elif variant == "stated":
        kept, scenario.states_limits = scenario.events, True
    elif variant == "uniform":
        designs = [UniformDscp(at=0, kind="uniform_dscp", switch=switches) for switches in random.choice(UNIFORM)]
        kept = scenario.events = [*scenario.events, *designs]
    elif variant == "unanswering":
        filters = ProcessorLimit(at=0, kind="processor_limit", switch="*", per_second=0)
        kept = scenario.events = [*scenario.events, filters]
    elif variant == "alone":
        kept = [*_apart(random.sample(faults, len(faults)), scenario.duration), *others]
    elif variant == "sound":
        kept = [*others]
    elif variant == "calm" or (how == "only" and kind in EVENT_KINDS):
        kept, scenario.topology_mistakes = [*faults, *(event for event in others if event.kind == kind)], []
    elif how == "no" and kind in EVENT_KINDS:
        kept = [event for event in scenario.events if event.kind != kind]
    else:
        raise BadInput(f"no variant {variant}: there are {VARIANTS}")
    scenario.events = [event for event in scenario.events if any(event is other for other in kept)]


def _apart(faults: list[SwitchFault], duration: float) -> list[SwitchFault]:
    """As many faults as do not overlap in time, taking the shortest first."""
    kept: list[SwitchFault] = []
    for fault in sorted(faults, key=lambda fault: fault.lasts or duration):
        if all(max(fault.at, k.at) > min(fault.ends_at(duration), k.ends_at(duration)) + APART_S for k in kept):
            kept.append(fault)
    return kept
