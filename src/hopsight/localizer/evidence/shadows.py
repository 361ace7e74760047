"""The last few seconds of shadows (`cluster/shadows.py`): how many crossed each place, and the places of each loss.

No copy shows where a shadow was lost, nor which way a routed one took. So that crosses each switch above its ToR with
the share that hashing gives the switch, and each ToR of a bonded server half of the time.
"""

import math

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.shadows import PASSED, SENT, SHADOW, WHOLE, Shadowed
from hopsight.localizer.evidence.places import (
    BY_LAYER,
    BY_PORT,
    ENTERING,
    PROBES,
    RUNS,
    SLOTS,
    Places,
    place_of,
)
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, NONE, UP, UPPER
from hopsight.topology.routes import ports_of_hop, way_of_hop

SPANS = 8  # chosen: of RECENT_S each, that are kept
PASSING_S = 0.15  # derived: a policer's limit is read in the review after it was met
LEAST_SHARE = 1 / 33  # chosen: a switch that has less of a rack's probes is counted only as a part of its layer
MOST_VISITS = 1024  # derived: of one probe, with that
# A probe's visit to a place, `weight` times on average. `loss` is its number among those of its span.
VISIT = np.dtype([("place", "i4"), ("loss", "i4"), ("weight", "f4"), ("large", "i4")])


class Span:
    def __init__(self, places: Places, classes: int) -> None:
        self.crossed = np.zeros((len(places.total), classes, 2, 2), np.float32)  # by place, class, size and unit
        self.losses, self.visits = [np.zeros(0, SHADOW)], [np.zeros(0, VISIT)]
        self.count = 0


class Shadows:
    def __init__(self, site: Site, places: Places) -> None:
        self._site, self._places = site, places
        self.spans: dict[int, Span] = {}  # by their number since the clock began
        self._passed, self._passed_at = np.zeros((2, site.nodes)), -math.inf

    def hear(self, prober: int, message: Shadowed, now: float) -> None:
        """`prober` is its node."""
        self.forget_old(now)
        if (number := int((now - message.age_s) / RECENT_S)) <= int(now / RECENT_S) - SPANS:
            return
        span = self.spans[number] = self.spans.get(number) or Span(self._places, self._site.classes)
        self._passed, self._passed_at = self.passing(now) * PASSING_S, now
        visits = _add(self._places, prober, message.rows, span.count, span.crossed, self._passed)
        if len(losses := message.rows.compress(message.rows["fate"] != SENT)):
            span.losses.append(losses)
            span.visits.append(visits)
            span.count += len(losses)

    def forget_old(self, now: float) -> None:
        self.spans = {number: span for number, span in self.spans.items() if number > int(now / RECENT_S) - SPANS}

    def passing(self, now: float) -> np.ndarray:
        """A second, for each node: the loopbacks that got through it, and the replies of its hosts."""
        return np.asarray(self._passed.clip(0) * math.exp((self._passed_at - now) / PASSING_S) / PASSING_S)


@inner
def _visit(places, node, way, entered, left, weight, large, first_slot, visits, filled):
    """Notes the places of one hop. A link is counted only at the port by which it is left."""
    for slot in range(first_slot, SLOTS):
        port = left if slot & 1 else entered
        place = place_of(places, node, way, port, slot)
        is_far_end = slot == BY_PORT + ENTERING and port != NONE and places.graph.far_port[port] != NONE
        if place != NONE and not is_far_end and filled < len(visits):
            visit, filled = visits[filled], filled + 1
            visit["place"], visit["weight"], visit["large"] = place, weight, large
    return filled


@kernel
def _visits_of_routed(places, prober, row, visits):
    graph, large, none = places.graph, signed(row["large"]), signed(NONE)
    host, mate = signed(graph.nic_port[row["nic"]]), signed(graph.nic_port[graph.bond_mate[row["nic"]]])
    tor, partner, filled = signed(graph.owner[host]), signed(graph.owner[mate]), 0
    layer = {tor: 0.5}
    layer[partner] = layer.get(partner, 0.0) + 0.5
    while len(layer):
        above = {tor: 0.0}
        above.clear()
        for node, share in layer.items():
            port = host if node == tor else mate if node == partner else none
            ports = range(graph.sides[2 * node + UPPER], graph.sides[2 * node + 1])
            weight, first_slot = (share, 0) if share > LEAST_SHARE else (1.0, BY_LAYER)
            filled = _visit(places, node, DOWN, none, port, weight, large, first_slot, visits, filled)
            filled = _visit(places, node, UP, port, none, weight, 0, first_slot, visits, filled)
            for up in ports if graph.level[node] > 0 else range(ports.start, ports.start):
                peer = signed(graph.peer[up])
                above[peer] = above.get(peer, 0.0) + share / len(ports)
                for end, size in ((signed(up), 0), (signed(graph.far_port[up]), large)):
                    if port != NONE and filled < len(visits):
                        visit, filled = visits[filled], filled + 1
                        visit["place"], visit["weight"] = places.of_port[end, 0] + 1, share / len(ports)
                        visit["large"] = size
            if share <= LEAST_SHARE:
                break
        layer = above
    filled = _visit(places, prober, DOWN, none, none, 1.0, large, 0, visits, filled)
    return _visit(places, prober, UP, none, none, 1.0, 0, 0, visits, filled)


@kernel
def _visits_of_loopback(places, prober, row, visits):
    graph, hops, filled = places.graph, signed(row["hops"]), 0
    for at in range(-1, hops + 1):
        node = signed(row["path"][at]) if 0 <= at < hops else prober
        way = way_of_hop(graph, row["path"], hops, hops, at)
        entered, left = ports_of_hop(graph, row["path"], hops, hops, at, node, way, prober, NONE)
        filled = _visit(places, node, way, signed(entered), signed(left), 1.0, signed(row["large"]), 0, visits, filled)
    return filled


@kernel
def _add(places, prober, rows, first_loss, crossed, passed):
    """Counts those that were sent, and returns the visits of the lost."""
    visits, found, lost = np.zeros(MOST_VISITS, VISIT), np.zeros(0, VISIT), 0
    for row in rows:
        is_routed, probes = row["nic"] >= 0, row["runs"] * row["run"]
        if is_routed:
            filled = _visits_of_routed(places, prober, row, visits)
        else:
            filled = _visits_of_loopback(places, prober, row, visits)
        through = probes * (int(row["fate"] == SENT or row["fate"] == PASSED) - int(row["fate"] == WHOLE))
        if is_routed:
            passed[1, places.graph.owner[places.graph.nic_port[row["nic"]]]] += through
        for node in row["path"][: row["hops"]]:
            passed[0, node] += through
        telling = probes - row["runs"] * is_routed  # the loss of a run's last probe may be its host's doing
        for visit in visits[: filled * (row["fate"] == SENT)]:
            crossed[visit["place"], row["traffic"], visit["large"], PROBES] += visit["weight"] * telling
            crossed[visit["place"], row["traffic"], visit["large"], RUNS] += visit["weight"] * row["runs"]
        if row["fate"] != SENT:
            if lost + filled > len(found):
                found = np.concatenate((found, np.zeros(lost + 4 * filled, VISIT)))
            for visit in visits[:filled]:
                visit["loss"] = first_loss
                found[lost], lost = visit, lost + 1
            first_loss += 1
    return found[:lost].copy()
