"""A cell's core runs on a small fabric of its own (`topology/folding.py`). This is its edge, where
what it hears is put into that fabric's numbers, and what it says is put back into the fleet's."""

import math
from collections.abc import Callable
from dataclasses import fields, replace
from functools import cached_property

import numpy as np

from hopsight.base.records import Coverage
from hopsight.cluster.messages import Evidence, MirrorHealth, Orders
from hopsight.cluster.shadows import Shadowed
from hopsight.cluster.shared import Shared
from hopsight.localizer.budget import between, crowding_of
from hopsight.localizer.cells.sharing import Sharing
from hopsight.localizer.cells.strays import Strays
from hopsight.localizer.cells.true_paths import TruePaths
from hopsight.localizer.tuning import FULL_RATE
from hopsight.localizer.watch import Watch
from hopsight.plan.rounds import BOOST, NICS, RACKS, SWITCHES, Avoided, Routing, join, pick
from hopsight.plan.site import Site
from hopsight.topology.cells import Cells
from hopsight.topology.domains import domains_of
from hopsight.topology.folding import Folding
from hopsight.topology.graph import NONE, UPPER, build_graph
from hopsight.topology.scope import Scope

# Chosen: cells are seldom all busy at once, so each may plan for so many times its even share of a budget. When they
# are, the probers cut the greediest (`prober/orders.py`).
OVERBOOKING = 2.0
REMINDER_S = 0.15  # chosen: a prober that has no probes to send for the cell hears from it only this often


class CellSite(Site):
    @cached_property
    def cells(self) -> Cells:
        """The fleet's. The small fabric would pass for a fleet of one cell, which works in rounds half as long."""
        assert self.scope.folding
        return self.scope.folding.cells


def site_of(site: Site, cell: int, folded: Callable[[int], Folding] | None = None) -> Site:
    """The site on which that cell is decided for. `folded` may have its small fabric ready."""
    if len(site.cells) == 1:
        return site
    folding = folded(cell) if folded else Folding.of(site.fabric, site.graph, site.cells, cell)
    by_size = float(np.mean(site.cells.of_switch == cell))
    even_share = max(by_size, 1 / len(site.cells))
    scope = Scope(folding.owned, folding.switches, site.nodes, min(OVERBOOKING * even_share, 1.0), folding)
    # A crowded fleet's background would use up all that each cell is given: see `Dispatcher._give_reserve`.
    least = min(max(even_share * site.rates.marked, 2 * FULL_RATE), site.rates.marked)
    marked = between(site.rates.marked, least, crowding_of(site.nodes))
    rates = replace(site.rates, marked=marked, most_marked=max(marked, by_size * site.rates.most_marked))
    graph, listed = build_graph(folding.fabric)
    site = CellSite(*(getattr(site, field.name) for field in fields(site)))
    return replace(
        site, fabric=folding.fabric, graph=graph, listed=listed, routing=Routing(graph), rates=rates, scope=scope
    )


class Edge:
    """Translates between a cell's core and the fleet. This one, for a fleet of one cell, changes nothing."""

    def __init__(self, site: Site) -> None:
        self._site = site

    def begin(self, watch: Watch) -> None:
        """Takes the decider's new state. Call it whenever the decider starts afresh."""
        self._watch = watch

    def read(self, received: list[tuple[str, tuple]], now: float) -> list[tuple[str, tuple]]:
        """Returns the messages as the decider is to read them. Call it at every tick."""
        for _, message in received:
            if isinstance(message, Evidence) and len(message.losses):
                self._watch.dispatcher.traced.add(message.losses, message.losses, now)
        return received

    def news(self, now: float) -> list[tuple[Shared, range]]:
        """Messages, each with the cells that it is for."""
        return []

    def unsound(self) -> list[int]:
        """Switches that are not healthy, because of a link to another cell."""
        return []

    def with_others(self, avoided: Avoided) -> Avoided:
        """Adds the switches that other cells have the baseline go round."""
        return avoided

    def hops_of(self, loss: np.void) -> list[str | None]:
        """The names on its path; None where the switch is not known."""
        return [self._site.fabric.names[hop] if hop >= 0 else None for hop in loss["path"][: loss["hops"]].tolist()]

    def host_of(self, loss: np.void) -> str | None:
        """The host that a routed probe was for."""
        return self._site.fabric.nic_host[int(loss["nic"])]

    def orders(self, orders: Orders, now: float) -> dict[str, Orders]:
        """The orders for each prober."""
        return dict.fromkeys(orders.probers, orders)

    def view(self, view: Coverage) -> Coverage:
        return view


def edge_of(site: Site) -> Edge:
    return CellEdge(site, site.scope.folding) if site.scope.folding else Edge(site)


class CellEdge(Edge):
    def __init__(self, site: Site, folding: Folding) -> None:
        self._site, self._folding, self._random = site, folding, np.random.default_rng(folding.cell)
        self._ports = np.append(folding.ports, NONE)  # so that NONE stays NONE
        rack_of = folding.node_of[folding.fleet.first_tor : len(folding.fleet)] - site.fabric.first_tor
        self._racks = np.argsort(rack_of, kind="stable")  # the fleet's; `_first_rack` has the first of each rack here
        self._first_rack = np.append(0, np.cumsum(np.bincount(rack_of)))
        self._reminded: tuple[Avoided, float] = Avoided(), -math.inf
        self._strays = Strays(folding)
        self._paths = TruePaths(folding, site.promise.loss)

    def begin(self, watch: Watch) -> None:
        self._watch, self._sharing = watch, Sharing(watch, self._folding, self._paths.faults)

    def read(self, received: list[tuple[str, tuple]], now: float) -> list[tuple[str, tuple]]:
        found = []
        for sender, message in received:
            match message:
                case Evidence(losses) if len(losses):
                    message = Evidence(self._paths.fold(losses), *message[1:])
                    self._watch.dispatcher.traced.add(message.losses, losses, now)
                case MirrorHealth() if message.moved:
                    message = self._strays.folded(message)
                case Shadowed(rows):
                    rows = rows if message.fits(self._folding.fleet, self._site.classes) else rows[:0]
                    message = message._replace(rows=self._paths.fold_shadows(rows))
                case Shared():
                    self._sharing.hear(message, now)
            found.append((sender, message))
        self._sharing.forget_old(now)
        return found

    def news(self, now: float) -> list[tuple[Shared, range]]:
        return self._sharing.news(self._watch.surveyor.far_ends, now)

    def unsound(self) -> list[int]:
        return self._sharing.unsound()

    def with_others(self, avoided: Avoided) -> Avoided:
        return avoided._replace(spared=(*avoided.spared, *self._sharing.spared()))

    def hops_of(self, loss: np.void) -> list[str | None]:
        return self._paths.names(loss)

    def host_of(self, loss: np.void) -> str | None:
        return self._paths.host(loss)

    def orders(self, orders: Orders, now: float) -> dict[str, Orders]:
        """The orders for each prober. Only the probers of the cell's racks send its probes. While some racks have none,
        any may be taking them over. Among several fabrics, loopbacks are shared by all that can send them, and some are
        for another building."""
        owned_racks = self._folding.owned[self._site.fabric.first_tor : len(self._site.fabric)]
        limits = ((rack, rate) for rack, rate in orders.limited_racks if owned_racks[rack])
        each = 1.0 * orders.streams["run"] * (orders.streams["purpose"] != BOOST)
        orders = orders._replace(
            streams=self._in_fleet(join([self._sharing.link_tests(), orders.streams])),
            avoided=self._avoided(orders.avoided),
            limited_racks=tuple((int(self._racks[self._first_rack[rack]]), rate) for rack, rate in limits),
            boosts=self._in_fleet(self._own_boosts(orders.boosts)),
            shadows=self._in_fleet(orders.shadows),
            total=float(orders.streams["runs"] @ each),
        )
        baselines = self._watch.evidence.baselines.fresh(now)
        racks = {name: len(baselines[name].own_racks()) for name in orders.probers if name in baselines}
        if not 0 < np.count_nonzero(owned_racks) <= sum(racks.values()) or len(domains_of(self._folding.fleet)) > 1:
            racks = {}
        found = {name: orders for name in orders.probers if racks.get(name) != 0}
        if orders.avoided != self._reminded[0] or now >= self._reminded[1] + REMINDER_S:
            self._reminded = orders.avoided, now
            reminder = orders._replace(streams=orders.streams[:0], boosts=orders.boosts[:0], shadows=orders.shadows[:0])
            found = dict.fromkeys(orders.probers, reminder) | found
        return found

    def _in_fleet(self, rows: np.ndarray) -> np.ndarray:
        """The cell's orders in the fleet's numbers. Probes for a stand-in's hosts go to any of its racks, and loopbacks
        to its first member. Those for one traced flow name the fleet's NIC already."""
        if not len(rows):
            return rows
        rows = rows.view(np.uint8).copy().view(rows.dtype)
        first, (to_nics, to_racks, looped) = rows["first"], (rows["kind"] == kind for kind in (NICS, RACKS, SWITCHES))
        to_nics &= rows["stride"] > 0
        lowest, end = self._first_rack[first[to_racks]], self._first_rack[first[to_racks] + 1]
        first[to_racks] = self._racks[lowest + (self._random.random(len(lowest)) * (end - lowest)).astype(int)]
        first[to_nics], first[looped] = self._folding.nics[first[to_nics]], self._folding.nodes[first[looped]]
        rows["via"], rows["ordered_by"] = self._ports[rows["via"]], self._folding.cell
        return rows

    def _own_boosts(self, boosts: np.ndarray) -> np.ndarray:
        """The boosts that are this cell's to order. Every cell on a lost loopback's route hears of it. It is boosted by
        that of the switches at which it turns down again, which alone has no stand-in on the route."""
        if not len(boosts):
            return boosts
        graph, is_loopback = self._site.graph, boosts["kind"] == SWITCHES
        above = graph.peer[graph.sides[2 * boosts["first"] * is_loopback + UPPER]]
        tors = self._site.fabric.first_tor + self._site.racks_of(boosts)
        return pick(boosts, self._folding.owned[np.where(is_loopback, above, tors)])

    def _avoided(self, avoided: Avoided) -> Avoided:
        """What to avoid among the cell's own and tried switches and their links. It sees too little of others."""
        graph, owned, ports = self._site.graph, self._watch.trials.may_try, np.array(avoided.ports, int)
        ends = np.array([graph.owner[ports], graph.peer[ports]])
        ports = ports[owned[ends].any(axis=0) & ~self._folding.is_stand_in[ends].any(axis=0)]
        lists = ([node for node in nodes if owned[node]] for nodes in (avoided.switches, avoided.spared))
        return Avoided(tuple(self._ports[ports].tolist()), *(tuple(self._folding.nodes[it].tolist()) for it in lists))

    def view(self, view: Coverage) -> Coverage:
        """The view of the cell's own switches alone."""
        fabric, owned = self._site.fabric, self._folding.owned
        arrays = {name: it for name, it in vars(view).items() if isinstance(it, np.ndarray) and len(it) == len(fabric)}
        # A notice that names no switch here is a prober's, and the probers are the last nodes.
        notices = [it for it in view.notices if it.kind == "blind" or owned[fabric.number.get(it.switch, -1)]]
        changes: dict = {name: array[owned[: len(fabric)]] for name, array in arrays.items()}
        changes["suspects"] = [suspect for suspect in view.suspects if owned[fabric.number[suspect.switch]]]
        return replace(view, notices=self._strays.named(notices), topology=self._folding.fleet.fingerprint, **changes)
