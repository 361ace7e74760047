"""The campaigns. Each makes a whole scenario from a seed and nothing else."""

from collections.abc import Callable
from random import Random

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import (
    beside_loud,
    failures,
    families,
    fleets,
    hard_cases,
    innocent,
    lossless,
    operations,
    production,
    real_gear,
    rewired,
)
from hopsight_lab.sim.campaigns.draft import Draft

CAMPAIGNS: dict[str, Callable[[Random], Draft]] = {
    "production": production.production,
    "links": production.links,
    "loud": production.loud,
    "whisper": production.whisper,
    "never-pages": production.never_pages,
    "real-gear": real_gear.real_gear,
    "innocent": innocent.innocent,
    "failures": failures.failures,
    "flickering-mirrors": innocent.flickering_mirrors,
    "neighbours": hard_cases.neighbours,
    "quiet-neighbours": hard_cases.quiet_neighbours,
    "stalled-racks": hard_cases.stalled_racks,
    "loud-above-quiet": hard_cases.loud_above_quiet,
    "blind-spots": hard_cases.blind_spots,
    "beside-loud": beside_loud.beside_loud,
    "bundles": rewired.bundles,
    "bonds": rewired.bonds,
    "empty-racks": rewired.empty_racks,
    "racked-probers": rewired.racked_probers,
    "buildings": fleets.buildings,
    "back-ends": fleets.back_ends,
    "underlay": fleets.underlay,
    "cells": operations.cells,
    "live-changes": operations.live_changes,
    "probing-rules": operations.probing_rules,
    "ipv6": families.ipv6,
    "dual-stack": families.dual_stack,
    "storms": lossless.storms,
}


def draw_scenario(campaign: str, seed: int) -> Scenario:
    return CAMPAIGNS[campaign](Random(f"{campaign} {seed}")).scenario(f"{campaign}-{seed}")
