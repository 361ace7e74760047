"""The campaigns. Each makes a whole scenario from a seed and nothing else."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from hopsight.lab.drill.layout import Layout, tier_of
from hopsight.lab.scenario import Event, Garbage, HostTrouble, MirrorTrouble, Scenario, Shape, SwitchFault
from hopsight.lab.sim import draws
from hopsight.lab.sim.draws import draw_fault, draw_switches

OTHER_RATES = (0.0002, 0.0005, 0.002, 0.005, 0.01, 0.05, 0.2, 1.0)
PROMISED_RATE, PROMISED_S, WHISPER_RATE, WHISPER_S = 0.001, 10, 0.0001, 90
FLICKER_S = 20
SURGE_AT_FAULT = 0.1  # how often a faulty ToR's own rack is surging


def _scenario(name: str, seed: int, random: Random, shape: Shape, events: list[Event]) -> Scenario:
    return Scenario(
        name=name,
        seed=seed,
        duration=max(event.at + (event.lasts or 0) for event in events),
        fabric=shape,
        cluster=draws.MACHINES,
        noise=draws.draw_noise(random),
        events=sorted(events, key=lambda event: event.at),
    )


def _moment(random: Random, earliest: float, latest: float) -> float:
    return round(random.uniform(earliest, latest), 2)


def _surges(random: Random, layout: Layout, faults: list[SwitchFault]) -> list[Event]:
    """One or two racks are surging at any time, and now and then the faulty one."""
    tors, end = layout.tiers["tor"], max(fault.at + fault.within for fault in faults)
    surges: list[Event] = [
        draws.draw_surge(random, fault.switch, max(0.0, _moment(random, fault.at - 5, fault.at + 1)), fault.within + 5)
        for fault in faults
        if fault.switch in tors and random.random() < SURGE_AT_FAULT
    ]
    sound = [tor for tor in tors if all(fault.switch != tor for fault in faults)]
    for start in range(0, int(end) - 10, 10):
        surges.append(draws.draw_surge(random, random.choice(sound), _moment(random, start, start + 5), 12))
    return surges


def losses(name: str, rates: tuple[float, ...], most: int, gap_s: float, seed: int) -> Scenario:
    """Loss on up to `most` switches, begun `gap_s` apart on average, so that several are under way at once."""
    random = Random(f"{name} {seed}")
    layout, at, faults = Layout(shape := draws.draw_shape(random)), 1.0, []
    for switch in draw_switches(random, layout, most):
        rate = random.choice(rates)
        within = PROMISED_S if rate >= PROMISED_RATE else min(WHISPER_S, PROMISED_S * PROMISED_RATE / rate)
        faults.append(draw_fault(random, shape, switch=switch, rate=rate, at=at, lasts=within, within=within))
        # Half of a small tier's switches may be dropping everything; a path must be left by which to find the next.
        at = _moment(random, at, at + 2 * gap_s) + (PROMISED_S if rate > 0.1 else 0)
    return _scenario(name, seed, random, shape, [*faults, *_surges(random, layout, faults)])


def stalled(seed: int) -> Scenario:
    """The hardest one in sixty of `quiet`'s faults: at a ToR's host ports, while every host there is stalled."""
    random = Random(f"stalled {seed}")
    layout = Layout(shape := draws.draw_shape(random, largest=3))
    tors, events = layout.tiers["tor"], list[Event]()
    for turn, tor in enumerate(random.sample(tors, 3)):
        at = _moment(random, 5 + 6 * turn, 6 + 6 * turn)
        fields = {"switch": tor, "rate": PROMISED_RATE, "at": at, "lasts": PROMISED_S}
        fault = draw_fault(random, shape, **fields)
        while not draws.at_host_ports(fault):
            fault = draw_fault(random, shape, **fields)
        surge = draws.draw_surge(random, tor, _moment(random, at - 5, at), PROMISED_S + 5)
        events += [fault, surge.model_copy(update={"share": 1.0})]
    return _scenario("stalled", seed, random, shape, events)


def huddle(name: str, rate: float, within: float, seed: int) -> Scenario:
    """Two to four neighbours of one sound switch lose packets on the way to or from it, so that one fault there
    would explain them all. Half of the time its twin is at fault too, and hides the way round it."""
    random = Random(f"{name} {seed}")
    layout, side = Layout(shape := draws.draw_shape(random, largest=4)), list[str]()
    while len(side) < 3:  # one of them stays sound, or nothing could tell the two explanations apart
        sound = random.choice(layout.tiers[random.choice(["leaf", "leaf", "leaf", "tor", "spine", "border"])])
        tier = tier_of(random.choice(layout.neighbours(sound)))
        side = [switch for switch in layout.neighbours(sound) if tier_of(switch) == tier]
    faulty = random.sample(side, random.randint(2, min(4, len(side) - 1)))
    is_above, leaves_it = layout.number[sound] < layout.number[side[0]], random.random() < 0.6
    direction = "down" if is_above == leaves_it else "up"

    def fault(switch: str, at_far_end: bool) -> SwitchFault:
        place = {"stage": "ingress", "eats_mirror": True} if at_far_end else {"stage": "egress"}
        fields = {"switch": switch, "rate": rate, "direction": random.choice([direction, direction, "any"]), **place}
        return draw_fault(random, shape, at=_moment(random, 1, 2), lasts=within, within=within, **fields)

    events: list[Event] = [fault(switch, leaves_it) for switch in faulty]
    twins = [switch for switch in layout.neighbours(side[0]) if tier_of(switch) == tier_of(sound) and switch != sound]
    if twins and random.random() < 0.5:
        events.append(fault(random.choice(twins), not leaves_it))
    return _scenario(name, seed, random, shape, events)


def _odd_fault(random: Random, shape: Shape, switch: str, at: float) -> SwitchFault:
    """Rates are those at which enough matching probes cross the switch for an alert to be due in time."""
    layout = Layout(shape)
    kinds: list[dict[str, Any]] = [
        {"kind": "blackhole", "rate": draws.log_uniform(random, 0.005, 0.3)},
        {"kind": "corruption", "rate": 0.02, "direction": random.choice(["any", "down"]), "eats_mirror": False},
        {"kind": "corruption", "rate": 0.2, "keeps_checksum": True, "direction": "any", "eats_mirror": False},
        {"kind": "switch_down", "direction": "any", "stage": "ingress"},
        {"rate": draws.log_uniform(random, 0.05, 1), "min_bytes": random.choice([500, 1000]), "direction": "down"},
        {"rate": draws.log_uniform(random, 0.01, 0.5), "every": 4, "active": random.choice([1, 2])},
    ]
    peer, stage = random.choice(layout.neighbours(switch)), random.choice(["ingress", "egress"])
    kinds.append({"rate": draws.log_uniform(random, 0.02, 1), "peer": peer, "stage": stage, "direction": "any"})
    if tier_of(switch) == "spine" and shape.spine_chips > 1:
        chip = random.randrange(min(shape.spine_chips, shape.pods))
        kinds += [{"rate": draws.log_uniform(random, 0.01, 1), "chip": chip, "direction": "any"}] * 2
    fields = random.choice(kinds)
    if tier_of(switch) == "tor" and not shape.mirror_egress and fields.get("direction") == "down":
        fields["stage"] = "ingress"
    return draw_fault(random, shape, switch=switch, at=at, lasts=12, **fields)


def mixed(seed: int) -> Scenario:
    """Every other kind of fault one after another, then many at once, with blind spots here and there."""
    random = Random(f"mixed {seed}")
    layout, at, faults = Layout(shape := draws.draw_shape(random)), 1.0, []
    dark, silenced, *switches = draw_switches(random, layout, 12)
    events: list[Event] = []
    for switch in switches[:5]:
        faults.append(_odd_fault(random, shape, switch, at))
        at = _moment(random, at + 12, at + 14)
    for place, switch in enumerate(sorted(switches[5:], key=layout.switches.index)):  # the loud one is furthest up
        rate, start = 0.001 if place else 0.05, _moment(random, at, at + 1)
        faults.append(draw_fault(random, shape, switch=switch, rate=rate, at=start, lasts=12))
    if random.random() < 0.5:
        shape.unmirrored = [dark]
        events.append(MirrorTrouble(at=at + 12, lasts=20, kind="mirror_off", switch=silenced))
        for switch, start in ((dark, at + 14), (silenced, at + 18)):
            rate = draws.log_uniform(random, 0.001, 0.2)
            events.append(draw_fault(random, shape, switch=switch, rate=rate, at=start, lasts=12, expect="either"))
    return _scenario("mixed", seed, random, shape, [*faults, *events, *_surges(random, layout, faults)])


def loud(seed: int) -> Scenario:
    """Three quiet faults, while a switch above them is dead, black-holes flows or drops a large share."""
    random = Random(f"loud {seed}")
    layout = Layout(shape := draws.draw_shape(random))
    above = random.choice(layout.tiers[random.choice(["border", "spine", "leaf"])])
    kinds: list[dict[str, Any]] = [{"kind": "switch_down"}, {"kind": "blackhole", "rate": 0.1}]
    kinds += [{"rate": rate} for rate in (0.01, 0.05, 0.3)]
    events: list[Event] = [
        draw_fault(random, shape, switch=above, at=1, lasts=20, direction="any", **random.choice(kinds))
    ]
    middle = [switch for switch in layout.tiers["spine"] + layout.tiers["leaf"] if switch != above]
    for switch in (*random.sample(layout.tiers["tor"], 2), random.choice(middle)):
        fields = {"switch": switch, "rate": PROMISED_RATE, "direction": random.choice(["down", "up"])}
        events.append(draw_fault(random, shape, at=_moment(random, 3, 10), lasts=11, **fields))
    return _scenario("loud", seed, random, shape, events)


def innocent(seed: int) -> Scenario:
    """No switch is at fault. Racks stall or die, often just as their own mirrors are lost or held up."""
    random = Random(f"innocent {seed}")
    layout = Layout(shape := draws.draw_shape(random, largest=3))
    events: list[Event] = []
    for _ in range(random.randint(2, 4)):
        tor, at, lasts = random.choice(layout.tiers["tor"]), _moment(random, 0, 5), _moment(random, 3, 10)
        racks = random.choice([tor, tor, tor, tor.rpartition("-")[0] + "-*", "tor-*"])
        events.append(draws.draw_host_trouble(random, racks, at, lasts))
        mirrors = random.choice([racks, racks, racks, random.choice(layout.switches), "leaf-*", "spine-*", "*"])
        bursts = random.choice([0, 1, 1, 1, 3])
        for burst in range(bursts):
            start = max(0.0, _moment(random, at - 1, at + 1) + burst * lasts / bursts)
            events.append(draws.draw_mirror_trouble(random, mirrors, start, lasts if bursts == 1 else lasts / 6))
    if random.random() < 0.2:
        events.append(Garbage(at=_moment(random, 0, 5), lasts=5, kind="garbage", per_second=5000))
    return _scenario("innocent", seed, random, shape, events)


def flicker(seed: int) -> Scenario:
    """No switch is at fault. Stalled racks' mirrors fail again and again, for as little as part of one burst, and
    in half of them the hosts drop more at just those moments."""
    random = Random(f"flicker {seed}")
    layout, events = Layout(shape := draws.draw_shape(random, largest=3)), list[Event]()
    for tor in random.sample(layout.tiers["tor"], 4):
        events.append(draws.draw_host_trouble(random, tor, _moment(random, 0, 2), FLICKER_S))
        troubles: list[Event] = [draws.draw_mirror_trouble(random, random.choice([tor, tor, tor, "leaf-*", "*"]), 0, 1)]
        if random.random() < 0.5:
            drop = random.choice([0.05, 0.3, 1])
            troubles.append(HostTrouble(at=0, kind="host_stall", rack=tor, delay_ms=(0, 1), drop=drop))
        at, usual_s = random.uniform(0, 3), random.choice([0.02, 0.05, 0.2, 1])
        while at < FLICKER_S:
            lasts = usual_s * random.uniform(0.5, 1.5)
            events += [trouble.model_copy(update={"at": at, "lasts": lasts}) for trouble in troubles]
            at += lasts + max(0.25, usual_s) * random.uniform(0.5, 2)
    return _scenario("flicker", seed, random, shape, events)


CAMPAIGNS: dict[str, Callable[[int], Scenario]] = {
    "quiet": partial(losses, "quiet", (PROMISED_RATE,), 24, 2.5),
    "whisper": partial(losses, "whisper", (WHISPER_RATE,), 6, 1.0),
    "rates": partial(losses, "rates", OTHER_RATES, 12, 4.0),
    "huddle": partial(huddle, "huddle", PROMISED_RATE, PROMISED_S),
    "murmur": partial(huddle, "murmur", WHISPER_RATE, WHISPER_S),
    "stalled": stalled,
    "loud": loud,
    "mixed": mixed,
    "innocent": innocent,
    "flicker": flicker,
}
