"""What is known of each switch and link: where probes can go, how many, and what is known to lose them.

The compiled loops of this folder share these arrays. `links.py`, `policers.py` and `mirrors.py` keep them up to date.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import inner
from hopsight.cluster.experiments import HOST, LONG
from hopsight.plan.site import Site
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import LOWER, NONE, UPPER, Graph, ancestry, port_towards

LOUD = 0.01  # chosen: from here up a fault spoils the probes that cross it
SETTLED_S = 0.3  # derived: news that comes later than this after a change is of probes sent since
SILENT_S = 1.5  # derived: three of the analyzers' reports; a mirror has then stopped

# Each port stands for its link in the direction that leaves by it. Times are those at which the news came.
LINK = np.dtype(
    [
        ("looped_at", "f8"),  # a loopback got over it
        ("intact_at", "f8"),  # several did together, and no run was cut short
        ("routed_at", "f8"),  # a routed probe got over it
        ("dying_at", "f8"),  # since then whole runs of loopbacks have died on it and none has passed; else infinite
        ("blocked_at", "f8"),  # when that had gone on for too long to be chance; else infinite
        ("routed_dying_at", "f8"),  # the same as `dying_at`, for routed probes
        ("deaths", "f4"),  # runs of loopbacks, since `dying_at`
        ("routed_deaths", "f4"),  # single routed probes; fading
        ("routed_share", "f4"),  # and how many it would have been given, if routing uses it
        ("loss", "f4"),  # that a fault on it is known to have, either way
        ("is_dead", "?"),  # routing still uses it, so it is not just shut
    ],
    align=True,
)
NODE = np.dtype(
    [
        ("copied_at", "f8"),
        ("looped_at", "f8"),  # it passed on a loopback
        ("routed_at", "f8"),  # it passed on a routed probe or a reply
        ("changed_at", "f8"),  # one of its links was last blocked or opened
        ("overrun_until", "f8"),  # its policer of IP-in-IP is dropping loopbacks
        ("silenced_at", "f8"),  # since when none of a ToR's hosts has answered; or inf
        ("noisy_until", "f8"),  # a ToR whose unmarked probes are lost for some other reason, and so show nothing
        ("due", "f4", 2),  # its copies of small and of large probes; fading
        ("missed", "f4", 2),
        ("uncopied", "f4"),  # large probes that it has passed since it last copied one on the way down; fading
        ("loss", "f4"),  # that it is known to have, by a fault or a full queue that is not on one link
        ("loss_above", "f4"),  # what a routed probe is known to meet between it and the probers
        ("suspicion", "f4"),  # its highest score in the screen
        ("cost", "f4"),  # of the cleanest way to it from a prober; see `stems.py`
        ("is_slow", "?"),  # a ToR many of whose hosts answer late
        ("is_mute", "?"),  # and one most of whose hosts do not answer at once
        ("copies_only_small", "?"),  # its copies of large probes do not arrive
        ("has_egress", "?"),
        ("has_chips", "?"),
        ("is_stand_in", "?"),
        ("is_tried", "?"),  # this cell may experiment on it
        ("is_away", "?"),  # a prober that is not live
    ],
    align=True,
)
DECAP, COPIES, REPLIES = range(3)  # what a switch, its mirror, or each NIC of its rack may be policed for
POLICER = np.dtype(
    [
        ("met_at", "f8"),
        ("limit", "f4"),  # a second, with `steady`; infinite if none is known
        ("steady", "f4"),  # what the baseline takes of it
        ("counted", "f4"),  # of that, in the reports of this period
        ("growth", "f4"),  # of the limit, a second, while all of it is used
        ("load", "f4"),  # and what arms have lately been ordered to
        ("most", "f4"),  # a second, that it has lately been seen to let through
        ("passed", "f4"),  # these four fade
        ("tried", "f4"),
        ("dropped", "f4"),
        ("signs", "f4"),
    ],
    align=True,
)


class Gear(NamedTuple):
    graph: Graph
    ancestors: np.ndarray  # see `graph.ancestry`
    first_tor: int
    switches: int
    levels: int
    links: np.ndarray  # LINK
    nodes: np.ndarray  # NODE
    policers: np.ndarray  # POLICER, by kind and node
    has_only_census: bool  # the budget leaves next to nothing for arms

    @classmethod
    def of(cls, site: Site, now: float) -> "Gear":
        fabric, graph = site.fabric, site.graph
        links, nodes = np.zeros(len(graph.peer), LINK), np.zeros(site.nodes, NODE)
        policers = np.zeros((REPLIES + 1, site.nodes), POLICER)
        for table in (links, nodes, policers):
            for name in table.dtype.names or ():
                table[name] = -np.inf if name.endswith(("_at", "_until")) else 0
        links["dying_at"] = links["blocked_at"] = links["routed_dying_at"] = policers["limit"] = np.inf
        nodes["copied_at"], nodes["silenced_at"], nodes["is_tried"] = now, np.inf, site.scope.owned
        nodes["has_egress"][: len(fabric)] = fabric.egress != EGRESS_NONE
        nodes["has_chips"] = np.bincount(graph.owner, graph.chip) > 0
        nodes["is_stand_in"] = site.scope.folding.is_stand_in if site.scope.folding else False
        ancestors = ancestry(graph, fabric.first_tor)
        sizes = int(fabric.first_tor), len(fabric), int(fabric.levels)
        return cls(graph, ancestors, *sizes, links, nodes, policers, site.rates.census_run >= LONG)

    def neighbours(self, node: int, side: int) -> np.ndarray:
        graph = self.graph
        return np.asarray(graph.peer[graph.sides[2 * node + side] : graph.sides[2 * node + side + 1]])


@inner
def first_port(gear, node, side):
    """With `side` + 1, the end of that side's ports."""
    return np.int64(gear.graph.sides[2 * node + side])


@inner
def is_of_reply(gear, passage):
    """A probe has as many hops as its own rack is deep."""
    return passage["rack"] != NONE and passage["hop"] > gear.graph.level[gear.first_tor + passage["rack"]]


@inner
def side_towards(gear, node, other):
    return LOWER if other == HOST or gear.graph.level[other] > gear.graph.level[node] else UPPER


@inner
def port_to(gear, node, other):
    """NONE unless both are switches or probers, and linked."""
    if node < 0 or other < 0:
        return np.int64(NONE)
    return np.int64(port_towards(gear.graph, np.int64(node), side_towards(gear, node, other), np.int64(other)))


@inner
def is_blocked(gear, port):
    """Either way."""
    far_port = gear.graph.far_port[port]
    return gear.links[port]["blocked_at"] < np.inf or (far_port != NONE and gear.links[far_port]["blocked_at"] < np.inf)


@inner
def is_heard(gear, node, now):
    return node >= gear.switches or now - gear.nodes[node]["copied_at"] < SILENT_S


@inner
def has_large_copies(gear, node):
    """Whether a switch above the racks, and the next one down, copy a large probe to a host."""
    below = gear.graph.peer[first_port(gear, node, LOWER)]
    return not (gear.nodes[node]["copies_only_small"] or gear.nodes[below]["copies_only_small"])


@inner
def missed_share(gear, node, is_large):
    return gear.nodes[node]["missed"][int(is_large)] / (gear.nodes[node]["due"][int(is_large)] + 10.0)
