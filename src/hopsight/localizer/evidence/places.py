"""The places where a fault can be, and how many marked probes cross each.

A place is a set of ports, by which probes enter or leave: one port, a line chip's on one side or on both, all on one
side of a switch, or the whole switch; or it is one way through a switch. A *layer* is a mesh of links between two
levels, such as a pod's leaves and ToRs, and all the ports at one end of its links are a place too.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.base.memory import expect
from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, WAYS, Graph, side_of

ENTERING, LEAVING = 0, 1
# A node's places are numbered in a row, and those of its chips and ports follow these. SPREAD is for probes whose port
# was not counted. SIDE and SPREAD come in fours: twice the stage, plus the side.
ALL, WAY, SIDE, SPREAD, OWN = 0, 1, 5, 9, 13
# The places of one hop, from the widest. From BY_SIDE on they come in twos, one for each stage.
BY_ALL, BY_WAY, BY_SIDE, BY_CHIP, BY_WHOLE_CHIP, BY_PORT, BY_LAYER, SLOTS = 0, 1, 2, 4, 6, 8, 10, 12
PROBES, RUNS = 0, 1
AHEAD = 6  # measured: so many crossings before its turn, what one will need is fetched from memory


class Places(NamedTuple):
    graph: Graph
    first: np.ndarray  # each node's first place, and after them the layers'
    # For each port: its place, and its chip's on that side and on both; add the stage. A chip may have none.
    of_port: np.ndarray
    of_layer: np.ndarray  # for each node and side, the place at its own end of that layer and at the far end; likewise
    spread: np.ndarray  # for each place, the first of the two SPREADs, one for each side, that it has a `share` of
    share: np.ndarray
    total: np.ndarray  # by place, cell and unit, since the node's trial began; kept only where `is_tried`
    recent: np.ndarray  # the same for all places, fading, as it was at `updated_at`
    updated_at: np.ndarray
    is_tried: np.ndarray
    by_way: np.ndarray  # by node, way, cell and unit, since it was last cleared
    left_out: np.ndarray  # by node and cell: the probes that are not in `total`, since its mirror was not copying
    is_bundle: np.ndarray  # for each port

    def own(self, node: int) -> np.ndarray:
        """That node's part of `total`."""
        return self.total[self.first[node] : self.first[node + 1]]

    def forget(self, node: int) -> None:
        self.own(node)[:] = self.left_out[node] = 0

    def rates(self, places: np.ndarray, now: float) -> np.ndarray:
        """A second, lately, by cell and unit."""
        return self.recent[places] * (np.exp((self.updated_at[places] - now) / RECENT_S) / RECENT_S)[..., None, None]


def build_places(site: Site) -> Places:
    graph, ports = site.graph, np.arange(len(site.graph.peer))
    sides, widths = np.searchsorted(graph.sides, ports, "right") - 1, np.diff(graph.sides)
    chips, chip_of, sizes = np.unique(sides * 256 + graph.chip, return_inverse=True, return_counts=True)
    has_place = (sizes > 1) & (sizes < widths[chips // 256])  # or it is only a port, or a side, by another name
    wholes, whole_of, totals = np.unique(sides // 2 * 256 + graph.chip, return_inverse=True, return_counts=True)
    has_whole = np.bincount(whole_of, totals[whole_of] > sizes[chip_of]) > 0  # it has ports on both sides
    has_whole &= totals < np.bincount(graph.owner)[wholes // 256]
    owners = np.concatenate([chips[has_place] // 512, wholes[has_whole] // 256, graph.owner])
    numbers = np.empty(len(owners), np.int64)
    numbers[np.argsort(owners, kind="stable")] = 2 * np.arange(len(owners))
    numbers += OWN * (owners + 1)
    of_chip, of_whole = np.full(len(chips), NONE), np.full(len(wholes), NONE)
    of_chip[has_place], of_whole[has_whole], own = np.split(numbers, [has_place.sum(), len(owners) - len(ports)])
    of_port = np.stack([own, of_chip[chip_of], of_whole[whole_of]], axis=1)
    first = np.append(0, np.cumsum(OWN + 2 * np.bincount(owners, minlength=site.nodes)))
    layers = _layers(graph, sides)
    ends = (np.arange(len(widths)) % 2)[:, None] ^ np.arange(2)
    of_layer = np.where(layers[:, None] == NONE, NONE, first[-1] + 4 * layers[:, None] + 2 * ends)
    count = first[-1] + 4 * (layers.max() + 1)
    spread, share = np.zeros(count, np.int32), np.zeros((count, 2), np.float32)
    for places, size in zip(of_port.T, (1, sizes[chip_of], sizes[chip_of]), strict=True):
        for stage in (ENTERING, LEAVING):
            at = places != NONE
            spread[places[at] + stage] = (first[graph.owner] + SPREAD + 2 * stage)[at]
            share[places[at] + stage, sides[at] % 2] = (size / widths[sides])[at]
    cells = SORTS * site.classes
    total, recent = np.zeros((2, count, cells, 2), np.float32)
    return Places(
        graph, first, of_port, of_layer.reshape(-1, 2, 2), spread, share, total, recent, np.zeros(count),
        np.zeros(site.nodes, bool), np.zeros((site.nodes, WAYS, cells, 2), np.float32),
        np.zeros((site.nodes, cells), np.float32), site.cables > 1,
    )  # fmt: skip


def _layers(graph: Graph, sides: np.ndarray) -> np.ndarray:
    """A number for each side of each node, the same for sides that links join; NONE for those without a link."""
    links, label = np.flatnonzero(graph.far_port != NONE), np.arange(len(graph.sides) - 1)
    near, far = sides[links], sides[graph.far_port[links]]
    while (label[near] != label[far]).any():
        np.minimum.at(label, near, label[far])
    layers = np.full(len(label), NONE)
    layers[near] = np.unique(label[near], return_inverse=True)[1]
    return layers


@inner
def side_at(way, stage):
    return way & 1 if stage else way >> 1


@inner
def place_of(places, node, way, port, slot):
    """NONE if it has none. `port` is that of the slot's stage."""
    stage, kind = slot & 1, slot & ~1
    if slot < BY_SIDE:
        return places.first[node] + slot * (WAY + way)
    if kind == BY_SIDE:
        return places.first[node] + SIDE + 2 * stage + side_at(way, stage)
    if kind == BY_LAYER:
        place = places.of_layer[node, side_at(way, stage), 0]
    else:
        place = NONE if port == NONE else places.of_port[port, (kind == BY_CHIP) + 2 * (kind == BY_WHOLE_CHIP)]
    return NONE if place == NONE else place + stage


@inner
def _add(places, place, cell, probes, runs, kept, now, faded):
    """`faded` is the last time from which a place was faded, and by how much: a node's places mostly share that."""
    if place == NONE:
        return faded
    (faded_from, fade), updated_at = faded, places.updated_at[np.uint64(place)]
    if updated_at < now - RECENT_S / 16:
        if updated_at != faded_from:
            faded_from, fade = updated_at, np.float32(math.exp(max(updated_at - now, -20) / RECENT_S))
        places.updated_at[np.uint64(place)], counts = now, places.recent[np.uint64(place)]
        for traffic in range(len(counts) // SORTS):
            for sort in range(SORTS):
                for unit in range(2):
                    count = counts[np.uint64(SORTS * traffic + sort), unit]
                    counts[np.uint64(SORTS * traffic + sort), unit] = (
                        count * fade * np.float32(count > np.float32(1e-6))
                    )
    places.recent[place, cell, PROBES] += probes
    places.recent[place, cell, RUNS] += runs
    if kept:
        places.total[place, cell, PROBES] += kept * probes
        places.total[place, cell, RUNS] += kept * runs
    return faded_from, fade


@inner
def add_at(places, node, way, stage, port, cell, probes, runs, kept, now):
    """To each place by which they entered, or left. `kept` is the share of them that counts for the node's trial."""
    faded, kept = (np.inf, np.float32(1)), kept * places.is_tried[node]
    for kind in range(0, SLOTS, 2):
        slot = kind + stage * (kind > BY_ALL)
        for each in range(slot, slot + (1 if kind else 2 - 2 * stage)):
            place = place_of(places, node, way, port, each)
            if port == NONE and kind == BY_PORT:
                place = places.first[node] + SPREAD + 2 * stage + side_at(way, stage)
            faded = _add(places, place, cell, probes, runs, kept * (kind < BY_LAYER), now, faded)


@inner
def add_at_port(places, stage, port, cell, probes, runs, now):
    """To that port's recent counts alone."""
    if port != NONE:
        _add(places, places.of_port[port, 0] + stage, cell, probes, runs, 0.0, now, (np.inf, np.float32(1)))


@inner
def _port_of(places, crossing):
    """Beyond the last port, these stand for nodes."""
    return signed(np.uint32(crossing["key"]) // np.uint32(4 * places.total.shape[1]))


@inner
def _expect_counts(places, place, count):
    cells = 2 * places.total.shape[1]
    for at in range(place * cells, (place + count) * cells + 15, 16):
        expect(places.recent, at)
    expect(places.updated_at, place)
    expect(places.updated_at, place + count - 1)


@inner
def _fetch_ahead(places, crossings, number):
    """A large fleet's counts do not fit a core's cache, and waiting for them would be most of a localizer's work."""
    graph, last = places.graph, len(crossings) - 1
    far, port = (
        _port_of(places, crossings[min(number + 2 * AHEAD, last)]),
        _port_of(places, crossings[min(number + AHEAD, last)]),
    )
    expect(graph.owner, far)
    expect(places.of_port, 3 * far)
    node = port - len(graph.peer)
    if node < 0:
        node = signed(graph.owner[port])
        _expect_counts(places, places.of_port[port, 0], 2)
    if node >= len(graph.level):
        return
    _expect_counts(places, places.first[node], OWN)
    size = 2 * WAYS * places.total.shape[1]
    for at in range(node * size, (node + 1) * size + 15, 16):
        expect(places.by_way, at)


@hot
def add_crossings(places, crossings, in_view, now):
    """`in_view` is the share of each node's probes, by size, whose loss its mirror would have placed."""
    graph, cells = places.graph, places.total.shape[1]
    for number, crossing in enumerate(crossings):
        _fetch_ahead(places, crossings, number)
        rest, cell = divmod(signed(crossing["key"]), cells)
        port, stage, other = rest >> 2, rest >> 1 & 1, rest & 1
        if 0 <= port < len(graph.peer):
            node, stages, side = signed(graph.owner[port]), range(stage, stage + 1), side_of(graph, port)
            way = 2 * other + side if stage else 2 * side + other
        elif 0 <= port - len(graph.peer) < len(graph.level):
            node, stages, way, port = port - len(graph.peer), range(2), 2 * stage + other, NONE
        else:
            continue
        probes, runs = crossing["probes"], crossing["runs"]
        for stage in stages:
            add_at(places, node, way, stage, port, cell, probes, runs, in_view[node, cell & LARGE], now)
            if places.is_tried[node] and stage == ENTERING:
                places.left_out[node, cell] += probes * (1 - in_view[node, cell & LARGE])
            places.by_way[node, way, cell, PROBES] += probes * (stage == ENTERING)
            places.by_way[node, way, cell, RUNS] += runs * (stage == ENTERING)


@inner
def total_at(places, place, cell, unit):
    """With its even share of the probes that were not counted by port."""
    total = places.total[place, cell, unit]
    for side in range(2):
        total += places.share[place, side] * places.total[places.spread[place] + side, cell, unit]
    return total


@inner
def note_recent(places, place, cell, counts, now):
    """Adds to `counts`, by whether they were pinned and by unit, those of that cell's class and at least its size."""
    if place == NONE:
        return
    for side in range(-1, 2):
        each = signed(place) if side < 0 else signed(places.spread[place]) + side
        share = 1.0 if side < 0 else np.float64(places.share[place, side])
        fade = share * math.exp((places.updated_at[each] - now) / RECENT_S) if share else 0.0
        for sort in range(cell & LARGE, SORTS if fade else 0, 1 + (cell & LARGE)):
            for unit in (PROBES, RUNS):
                counts[sort // PINNED, unit] += fade * places.recent[each, cell - cell % SORTS + sort, unit]
