"""The bursts that would best tell a clue's suspects apart: cross each of them without the others."""

from random import Random

from hopsight.localizer.boundaries import FIRST_NIC, LIKELY, PROBER_END, UNKNOWN, Clue, Hop, Symptom
from hopsight.plan import LOWEST_PORT, Flow
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import climb

MOST_SUSPECTS, VARIANTS, FRESH_FLOWS, MANY_FLOWS = 3, 3, 8, 96


def cross_checks(fabric: Fabric, clue: Clue, accused: int, random: Random) -> list[Flow]:
    flow, hops = clue.path.trail.flow, clue.path.hops
    suspects = sorted({place.hop for place in clue.places if place.weight >= LIKELY and hops[place.hop].switch >= 0})
    flows = []
    for at in suspects[:MOST_SUSPECTS] if len(suspects) > 1 else []:
        hop = hops[at]
        sources = _others(fabric, hop, hop.source, hop.from_below, random) if at - 1 in suspects else []
        followers = _others(fabric, hop, hop.following, hop.to_below, random) if at + 1 in suspects else []
        for variant in range(VARIANTS if sources or followers else 0):
            source = sources[variant % len(sources)] if sources else hop.source
            following = followers[variant % len(followers)] if followers else hop.following
            flows.append(_through(fabric, hop._replace(source=source, following=following), flow, random))
        if sources and hop.following <= FIRST_NIC and not fabric.egress[hop.switch]:
            # One lost copy makes an eaten reply look like an eaten probe. A bounce leaves no doubt of its leg.
            flows.append(_through(fabric, hop._replace(source=sources[0], following=sources[0]), flow, random))
    if clue.symptom is Symptom.DEAD_FLOW and suspects:  # is it the link that is dead, or only this 5-tuple?
        hop = next((hops[at] for at in suspects if hops[at].switch == accused), hops[suspects[0]])
        for port in random.sample(range(LOWEST_PORT, 65536), FRESH_FLOWS):
            flows.append(_through(fabric, hop, flow._replace(port=port), random))
        # Or the whole ToR? No tour tries the way to its hosts.
        tors = {hops[at].switch for at in suspects if hops[at].switch >= fabric.first_tor}
        flows += [flow._replace(nic=int(fabric.rack_start[tor - fabric.first_tor]), waypoints=()) for tor in tors]
    return list(dict.fromkeys(flows))


def flows_like(flow: Flow, random: Random) -> list[Flow]:
    """To the same NIC. Behind stalled hosts no scout finds a black hole's other flows, so these have to."""
    return [flow._replace(port=port, waypoints=()) for port in random.sample(range(LOWEST_PORT, 65536), MANY_FLOWS)]


def _others(fabric: Fabric, hop: Hop, usual: int, below: bool, random: Random) -> list[int]:
    others = [other for other in (fabric.below if below else fabric.above)[hop.switch] if other != usual]
    return random.sample(others, min(VARIANTS, len(others)))


def _through(fabric: Fabric, hop: Hop, like: Flow, random: Random) -> Flow:
    """A flow that makes this hop. A reply cannot be steered, so for one that leaves a host it is left to chance."""
    if hop.source <= FIRST_NIC:
        return Flow(random.randrange(LOWEST_PORT, 65536), like.payload, FIRST_NIC - hop.source)
    source, following = hop.source, hop.following
    if source == UNKNOWN:
        source = random.choice((fabric.below if hop.from_below else fabric.above)[hop.switch])
    if following == UNKNOWN:
        following = random.choice((fabric.below if hop.to_below else fabric.above)[hop.switch])
    way_in = [] if source == PROBER_END else climb(fabric, source, random)[::-1]
    if hop.from_below:  # come down some other way than through the switch itself, if there is one
        for _ in range(4):
            way_in = climb(fabric, source, random)[::-1] if hop.switch in way_in else way_in
    way_out = [] if following < 0 else climb(fabric, following, random)
    nic = FIRST_NIC - following if following <= FIRST_NIC else -1
    return Flow(like.port, like.payload, nic, (*way_in, hop.switch, *way_out))
