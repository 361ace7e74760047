"""Each of these draws one thing that the `production` campaign keeps apart, on an otherwise calm fabric."""

from random import Random
from typing import Any

from hopsight_lab.checks.limits import CRITICAL_RATE
from hopsight_lab.record.layout import tier_of
from hopsight_lab.scenario.schema import SwitchFault
from hopsight_lab.sim.campaigns import draws, due, routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import moment
from hopsight_lab.sim.campaigns.due import DUE_S
from hopsight_lab.sim.campaigns.faults import draw_loss
from hopsight_lab.sim.campaigns.production import WHISPER_RATE, WHISPER_S


def neighbours(random: Random) -> Draft:
    return _neighbours(random, CRITICAL_RATE, DUE_S)


def quiet_neighbours(random: Random) -> Draft:
    draft = _neighbours(random, WHISPER_RATE, WHISPER_S)
    draft.noise.loss = random.choice(draws.QUIET_BACKGROUNDS)
    return draft


def _neighbours(random: Random, rate: float, within: float) -> Draft:
    """Two to four neighbours of one sound switch lose packets on the way to or from it, so that one fault there
    would explain them all. Half of the time its twin is at fault too, and hides the way round it."""
    draft, side = Draft(random, within + 4, most_pods=3), list[str]()
    layout = draft.layout
    while len(side) < 3:  # one of them stays sound, or nothing could tell the two explanations apart
        sound = draft.pick("leaf", "leaf", *routine.ANY_TIER)
        side = sorted(random.choice(layout.sides(sound)))
    is_above, leaves_it = layout.number[sound] < layout.number[side[0]], random.random() < 0.6
    direction = "down" if is_above == leaves_it else "up"

    def fault(switch: str, at_far_end: bool) -> SwitchFault:
        place = {"stage": "ingress", "eats_mirror": True} if at_far_end else {"stage": "egress"}
        fields = {"switch": switch, "rate": rate, "direction": random.choice([direction, direction, "any"]), **place}
        return draw_loss(draft, at=moment(random, 1, 2), within=within, **fields)

    for switch in random.sample(side, random.randint(2, min(4, len(side) - 1))):
        draft.add(fault(switch, leaves_it))
    twins = [switch for switch in layout.neighbours(side[0]) if tier_of(switch) == tier_of(sound) and switch != sound]
    if twins and random.random() < 0.5:
        draft.add(fault(random.choice(twins), not leaves_it))
    return draft


def stalled_racks(random: Random) -> Draft:
    """0.1% loss at a ToR's host ports, while every host there is stalled."""
    draft = Draft(random, 30, most_pods=2)
    for turn, tor in enumerate(random.sample(draft.layout.tiers["tor"], 3)):
        at = moment(random, 5 + 6 * turn, 6 + 6 * turn)
        fields = {"switch": tor, "rate": CRITICAL_RATE, "at": at, "lasts": DUE_S}
        while not due.at_host_ports(fault := draw_loss(draft, **fields)):
            pass
        draft.add(fault)
        draft.add(draws.draw_surge(random, tor, moment(random, at - 5, at), DUE_S + 5).model_copy(update={"share": 1}))
    return draft


def loud_above_quiet(random: Random) -> Draft:
    """Three quiet faults, while a switch above them is dead, black-holes flows or drops a large share."""
    draft = Draft(random, 22)
    tiers, above = draft.layout.tiers, draft.pick("border", "spine", "leaf")
    kinds: list[dict[str, Any]] = [{"kind": "switch_down"}, {"kind": "blackhole", "rate": 0.1}]
    kinds += [{"rate": rate} for rate in (0.01, 0.05, 0.3)]
    draft.add(draw_loss(draft, switch=above, at=1, direction="any", **random.choice(kinds)))
    middle = [switch for switch in tiers["spine"] + tiers["leaf"] if switch != above]
    for switch in (*random.sample(tiers["tor"], 2), random.choice(middle)):
        fields = {"switch": switch, "rate": CRITICAL_RATE, "direction": random.choice(["down", "up"])}
        draft.add(draw_loss(draft, at=moment(random, 3, 10), lasts=12, **fields))
    return draft


def blind_spots(random: Random) -> Draft:
    """Loss at a switch with no mirror session and at one whose mirror has stopped, and 0.1% on some others."""
    draft = Draft(random, 24)
    for is_declared in (True, False):
        switch, rate = draft.pick(*routine.ANY_TIER), draws.log_uniform(random, CRITICAL_RATE, 0.2)
        if not draft.place(draw_loss(draft, switch=switch, rate=rate, at=moment(random, 2, 6), expect="not_healthy")):
            continue
        if is_declared:
            draft.shape.unmirrored = [switch]
        else:
            draft.add({"at": 0, "kind": "mirror_off", "switch": switch})
    for _ in range(8):
        fields = {"switch": draft.pick(*routine.ANY_TIER), "rate": CRITICAL_RATE, "at": moment(random, 6, 12)}
        draft.place(draw_loss(draft, lasts=12, **fields))
    return draft
