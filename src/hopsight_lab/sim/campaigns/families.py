"""Faults on fabrics with IPv6, amid routine work, while a prober and the analyzers fail."""

from random import Random
from typing import Any

from hopsight_lab.scenario.schema import Machines
from hopsight_lab.sim.campaigns import operations, routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.faults import SHAPES
from hopsight_lab.sim.campaigns.production import DAY_S, LONG_S, SHORT_S, with_faults

ROUTINE = [*operations.ROUTINE, routine.hosts_off, routine.surges, routine.switch_away, routine.prober_fails]
OF_ONE_FAMILY = 0.6  # the share of the faults on dual stack


def ipv6(random: Random) -> Draft:
    return _day(random, families=[6])


def dual_stack(random: Random) -> Draft:
    """A fault of one family is due from the same rate, of that family's packets."""
    draft = _day(random, families=[4, 6])
    for fault in draft.faults:
        if fault.kind != "switch_down" and random.random() < OF_ONE_FAMILY:
            fault.family = random.choice([4, 6, 6])
    return draft


def _day(random: Random, **shape: Any) -> Draft:
    draft = Draft(random, DAY_S, **operations.SMALL, **shape)
    draft.machines = Machines(probers=2, analyzers=3)
    routine.add_routine(draft, ROUTINE)
    operations.fail_analyzers_in_turn(draft)
    return with_faults(draft, SHAPES, (SHORT_S, LONG_S))
