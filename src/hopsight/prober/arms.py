"""Keeps each cell's latest orders for arms, in the fleet's numbers, and picks out those that this prober sends."""

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.experiments import ArmOrders
from hopsight.cluster.messages import Orders
from hopsight.plan.arms import ANY_PROBER, ARM, LONGEST_RUN, NO_ARMS
from hopsight.plan.rounds import (
    EVERY_MS,
    NICS,
    RACKS,
    SELDOM,
    SWITCHES,
    THRIFTY,
    Avoided,
    join,
    route_fits,
    segments_of,
)
from hopsight.plan.site import Site
from hopsight.prober.bonds import with_partners
from hopsight.prober.orders import NO_SEGMENTS, ORDERS_LIFE_S, fair_share
from hopsight.topology.folding import foldings_of
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards, width
from hopsight.topology.numbering import Numbering, in_fleet, rack_of_nic
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.octets import mix

MOST_RATE = 1e7  # chosen: for one arm; far more than any allowance, and far less than a segment can count


class ArmBook:
    def __init__(self, site: Site, numbering: Numbering, number: int) -> None:
        self._site, self._numbering, self._number = site, numbering, number
        self._foldings, self._random = foldings_of(site.fabric, site.graph, site.cells), np.random.default_rng(number)
        self._standing: dict[int, tuple[np.ndarray, float, float]] = {}  # a cell's own arms, its marked rate, and when
        self._avoided: dict[int, tuple[Avoided, Avoided]] = {}  # as each cell said it, and in the fleet's numbers
        self._has_changed = False
        self.arms, self.left_out = NO_ARMS, 0

    def take(self, cell: int, orders: ArmOrders, racks: range, position: int, probers: int, now: float) -> Orders:
        """Returns the rest of the orders, for the `OrderBook`."""
        share = self._number, position, probers, racks.start, racks.stop
        site, arms = self._site, orders.arms if orders.arms.dtype == ARM else NO_ARMS
        if site.fabric.has_bonds:
            arms = with_partners(self._foldings[cell].fabric if self._foldings else site.fabric, arms)
        own, marked, left_out = _own_arms(site.graph, self._numbering, site.classes, cell, arms, *share)
        self._has_changed |= bool(len(own)) or (cell in self._standing and bool(len(self._standing[cell][0])))
        self._standing[cell], self.left_out = (own, marked, now), self.left_out + left_out
        if self._avoided.get(cell, (None,))[0] != orders.avoided:
            self._avoided[cell] = orders.avoided, self._avoided_in_fleet(cell, orders.avoided)
        limits = self._limits_in_fleet(cell, orders.limited_racks)
        return Orders(NO_SEGMENTS, self._avoided[cell][1], limits, orders.deaf, probers=orders.probers)

    def _avoided_in_fleet(self, cell: int, avoided: Avoided) -> Avoided:
        """Only the cell's own switches and their links. It sees too little of the others."""
        if not self._foldings:
            return avoided
        folding = self._foldings[cell]
        graph, owned = folding.graph, folding.owned
        ports = np.array([port for port in avoided.ports if 0 <= port < len(graph.peer)], int)
        ends = np.array([graph.owner[ports], graph.peer[ports]])
        ports, ends = ports[ends[1] < len(owned)], ends[:, ends[1] < len(owned)]
        ports = folding.ports[ports[owned[ends].any(axis=0) & ~folding.is_stand_in[ends].any(axis=0)]]
        lists = ([node for node in nodes if 0 <= node < len(owned) and owned[node]] for nodes in avoided[1:])
        return Avoided(tuple(ports.tolist()), *(tuple(folding.nodes[nodes].tolist()) for nodes in lists))

    def _limits_in_fleet(self, cell: int, limits: tuple[tuple[int, float], ...]) -> tuple[tuple[int, float], ...]:
        numbering = self._numbering
        first_tor, nodes = numbering.node_of[cell, numbering.first_tor], numbering.nodes[cell]
        tors = [(int(nodes[first_tor + rack]), rate) for rack, rate in limits if 0 <= rack < len(nodes) - first_tor]
        own = [(tor, rate) for tor, rate in tors if tor < len(numbering.owner) and numbering.owner[tor] == cell]
        return tuple((tor - numbering.first_tor, rate) for tor, rate in own)

    def changed_streams(self, now: float) -> np.ndarray | None:
        """A segment for each of `arms`, with its `runs` a second; None if they are as they were. The arms of a cell
        that has been silent for too long stop, and the greediest cells' marked ones are cut to the allowance."""
        for cell in [cell for cell, (_, _, at) in self._standing.items() if now - at > ORDERS_LIFE_S]:
            self._has_changed |= bool(len(self._standing.pop(cell)[0]))
        if not self._has_changed:
            return None
        tables, totals = [own for own, _, _ in self._standing.values()], [it[1] for it in self._standing.values()]
        self._has_changed, self.arms, lengths = False, join([NO_ARMS, *tables]), [len(own) for own in tables]
        most = fair_share(totals, self._site.rates.marked)
        shares = np.repeat([min(1.0, most / max(total, 1.0)) for total in totals], lengths)
        streams, rates = segments_of(self.arms), self.arms["rate"] * np.where(self.arms["marked"], shares, 1)
        streams["runs"] = rates / self.arms["run"] + self._random.random(len(streams))
        streams["ordered_by"] = np.repeat([*self._standing], lengths)
        return streams


@kernel
def _own_arms(graph, numbering, classes, cell, arms, number, position, probers, first_rack, end_rack):
    """This prober's, in the fleet's numbers; the marked probes a second that all probers are to send; and how many
    arms none can send."""
    own, filled, marked, left_out = np.zeros(len(arms), ARM), 0, 0.0, 0
    for given in arms:
        own[filled] = given
        arm = own[filled]
        if not (_is_well_formed(arm, classes) and _put_in_fleet(graph, numbering, cell, arm)):
            left_out += 1
            continue
        marked += arm["rate"] * arm["marked"]
        if not _starts_at_own_switch(graph, len(numbering.owner), arm, number):
            continue
        if arm["kind"] == SWITCHES:
            filled += arm["prober"] == number or (arm["prober"] == ANY_PROBER and arm["group"] % probers == position)
        else:
            rack = rack_of_nic(graph, numbering, signed(arm["first"])) if arm["kind"] == NICS else signed(arm["first"])
            filled += first_rack <= rack < end_rack
            # The ToR's copies are what tells a silent host from a lost probe.
            arm["unmarked"] &= (1 << min(signed(arm["hops"]), graph.level[numbering.first_tor + rack])) - 1
    return own[:filled], marked, left_out


@inner
def _starts_at_own_switch(graph, switches, arm, number):
    """Where probers are under different switches, a loopback that names none goes to one of its first switch's."""
    if not arm["hops"]:
        return True
    top = signed(arm["route"][0])
    end, linked = signed(arm["route"][arm["hops"] - 1]) if arm["kind"] == SWITCHES else top, width(graph, top, UPPER)
    if arm["kind"] == SWITCHES and arm["prober"] == ANY_PROBER and linked < len(graph.level) - switches:
        arm["prober"] = graph.peer[graph.sides[2 * top + UPPER] + arm["group"] % linked] - switches
    return _is_linked(graph, top, switches + number) and _is_linked(graph, end, switches + number)


@inner
def _is_well_formed(arm, classes):
    is_timed = arm["every"] in (1, 2, EVERY_MS, THRIFTY, SELDOM) and 0 <= arm["rate"] <= MOST_RATE
    is_known = arm["kind"] <= SWITCHES and arm["traffic"] < classes and max(arm["marked"], arm["large"]) <= 1
    return is_timed and is_known and 0 < arm["run"] <= LONGEST_RUN and arm["hops"] <= MAX_HOPS


@inner
def _put_in_fleet(graph, numbering, cell, arm):
    """Whether the fleet has such a way."""
    route, hops = arm["route"], signed(arm["hops"])
    for hop in range(MAX_HOPS):
        route[hop] = in_fleet(numbering.nodes, cell, signed(route[hop])) if hop < hops else 0
    if not route_fits(graph, len(numbering.owner), arm, arm["kind"]):
        return False
    for hop in range(1, hops):
        if not _is_linked(graph, signed(route[hop - 1]), signed(route[hop])):
            return False
    if arm["kind"] == RACKS:
        return _choose_rack(graph, numbering, cell, arm)
    if arm["kind"] == NICS:
        arm["first"] = in_fleet(numbering.nics, cell, signed(arm["first"]))
        return arm["first"] != NONE and _leads_to(graph, arm, signed(graph.owner[graph.nic_port[arm["first"]]]))
    return True


@inner
def _is_linked(graph, node, peer):
    return port_towards(graph, node, LOWER if graph.level[peer] > graph.level[node] else UPPER, peer) != NONE


@inner
def _leads_to(graph, arm, tor):
    """Whether routing takes it straight on down, as far as a route that ends at a leaf or a ToR shows."""
    hops = signed(arm["hops"])
    if hops < graph.level[tor] or not hops:
        return True
    last = signed(arm["route"][hops - 1])
    return last == tor or _is_linked(graph, last, tor)


@inner
def _choose_rack(graph, numbering, cell, arm):
    """Probes for a stand-in's hosts go to one of its racks. The arm's number says which, so all probers agree."""
    first = in_fleet(numbering.first_member, cell, signed(arm["first"]))
    end = in_fleet(numbering.first_member, cell, signed(arm["first"]) + 1)
    for turn in range(end - first if first != NONE and end != NONE else 0):
        rack = signed(numbering.members[cell, first + ((mix(signed(arm["number"])) >> 8) + turn) % (end - first)])
        if _leads_to(graph, arm, numbering.first_tor + rack):
            arm["first"] = rack
            return True
    return False
