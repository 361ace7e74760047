"""The places where a fault can be, and how many marked probes cross each.

A place is a set of ports, by which probes enter or leave: one port, a line chip's on one side or on both, all on one
side of a switch, or the whole switch; or it is one way through a switch. A *layer* is a mesh of links between two
levels, such as a pod's leaves and ToRs, and all the ports at one end of its links are a place too.
"""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.base.bundles import Bundle
from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.base.memory import expect
from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.fading import FADED_TOGETHER, fade_counts
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, WAYS, Graph, side_of, sides_of_ports

ENTERING, LEAVING = 0, 1
# A node's places are numbered in a row, and those of its chips and ports follow these. SPREAD is for probes whose port
# was not counted. SIDE and SPREAD come in fours: twice the stage, plus the side.
ALL, WAY, SIDE, SPREAD, OWN = 0, 1, 5, 9, 13
# The places of one hop, from the widest. From BY_SIDE on they come in twos, one for each stage.
BY_ALL, BY_WAY, BY_SIDE, BY_CHIP, BY_WHOLE_CHIP, BY_PORT, BY_LAYER, SLOTS = 0, 1, 2, 4, 6, 8, 10, 12
PROBES, RUNS = 0, 1
AHEAD = 12  # measured: so many crossings before its turn, what one will need is fetched from memory


@dataclass(frozen=True, eq=False)
class Places(Bundle):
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
    cables: np.ndarray  # and its members

    def own(self, node: int) -> np.ndarray:
        return self.total[self.first[node] : self.first[node + 1]]

    def forget(self, node: int) -> None:
        self.own(node)[:] = self.left_out[node] = 0

    def rates(self, places: np.ndarray, now: float) -> np.ndarray:
        """The probes a second that have lately crossed those places, by cell and unit."""
        scales = np.exp((self.updated_at[places] - now) / RECENT_S) / RECENT_S
        return np.asarray(self.recent.take(places, axis=0) * scales[..., None, None])

    def summed_rates(
        self, places: np.ndarray, unit: int, now: float, routed: bool = True, pinned: bool = True
    ) -> np.ndarray:
        """For each place, its `rates` in that unit over all classes and sizes."""
        return np.asarray(_summed_rates(self, places.astype(np.int64, copy=False), unit, float(now), routed, pinned))


def build_places(site: Site) -> Places:
    graph, ports = site.graph, np.arange(len(site.graph.peer))
    sides, widths = sides_of_ports(graph), np.diff(graph.sides)
    is_drawn = ports < graph.sides[-1]  # no probe takes a side link by chance
    chips, chip_of, sizes = np.unique(sides * 256 + graph.chip, return_inverse=True, return_counts=True)
    has_place = (sizes > 1) & (
        sizes < np.bincount(sides)[chips // 256]
    )  # or it is only a port, or a side, by another name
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
    on_chip = np.bincount(chip_of, is_drawn)[chip_of]
    for places, size in zip(of_port.T, (is_drawn, on_chip, on_chip), strict=True):
        for stage in (ENTERING, LEAVING):
            at = places != NONE
            spread[places[at] + stage] = (first[graph.owner] + SPREAD + 2 * stage)[at]
            share[places[at] + stage, sides[at] % 2] = (size / widths[sides])[at]
    cells = SORTS * site.classes
    total, recent = np.zeros((2, count, cells, 2), np.float32)
    return Places(
        graph, first, of_port, of_layer.reshape(-1, 2, 2), spread, share, total, recent, np.zeros(count),
        np.zeros(site.nodes, bool), np.zeros((site.nodes, WAYS, cells, 2), np.float32),
        np.zeros((site.nodes, cells), np.float32), site.cables > 1, site.cables,
    )  # fmt: skip


def _layers(graph: Graph, sides: np.ndarray) -> np.ndarray:
    """A number for each side of each node, the same for sides that links join; NONE for those without a link."""
    links, label = np.flatnonzero(graph.far_port[: graph.sides[-1]] != NONE), np.arange(len(graph.sides) - 1)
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
def _at_stage(place, stage):
    return NONE if place == NONE else place + stage


@inner
def place_of(places, node, way, port, slot):
    """A hop's place in that slot, or NONE if it has none. `port` is that of the slot's stage."""
    stage, kind = slot & 1, slot & ~1
    if slot < BY_SIDE:
        return places.first[node] + slot * (WAY + way)
    if kind == BY_SIDE:
        return places.first[node] + SIDE + 2 * stage + side_at(way, stage)
    if kind == BY_LAYER:
        place = places.of_layer[node, side_at(way, stage), 0]
    else:
        place = NONE if port == NONE else places.of_port[port, (kind == BY_CHIP) + 2 * (kind == BY_WHOLE_CHIP)]
    return _at_stage(place, stage)


@inner
def _add(places, place, cell, probes, runs, kept, now, faded):
    """Counts probes at one place. `faded` is the last time and factor of fading, which a node's places mostly share."""
    if place == NONE:
        return faded
    (faded_from, fade), updated_at = faded, places.updated_at[np.uint64(place)]
    if updated_at < now - RECENT_S / 16:
        if updated_at != faded_from:
            faded_from, fade = updated_at, np.float32(math.exp(max(updated_at - now, -20) / RECENT_S))
        places.updated_at[np.uint64(place)], counts = now, 2 * places.recent.shape[1]
        for at in range(place * counts, (place + 1) * counts, FADED_TOGETHER):
            fade_counts(places.recent, at, fade)
    places.recent[np.uint64(place), np.uint64(cell), PROBES] += probes
    places.recent[np.uint64(place), np.uint64(cell), RUNS] += runs
    if kept:
        places.total[place, cell, PROBES] += kept * probes
        places.total[place, cell, RUNS] += kept * runs
    return faded_from, fade


@inner
def add_at(places, node, way, stage, port, cell, probes, runs, kept, now):
    """Counts probes at each place by which they entered, or left. The share `kept` counts for the node's trial."""
    faded, kept = (np.inf, np.float32(1)), kept * places.is_tried[node]
    first, side = places.first[node], side_at(way, stage)
    own = first + SPREAD + 2 * stage + side if port == NONE else _at_stage(places.of_port[port, 0], stage)
    layer = _at_stage(places.of_layer[node, side, 0], stage)
    for place in (
        NONE if stage == LEAVING else first + ALL,
        NONE if stage == LEAVING else first + WAY + way,
        first + SIDE + 2 * stage + side,
        NONE if port == NONE else _at_stage(places.of_port[port, 1], stage),
        NONE if port == NONE else _at_stage(places.of_port[port, 2], stage),
        own,
        layer,
    ):
        faded = _add(places, place, cell, probes, runs, kept * (place != layer), now, faded)


@inner
def add_at_port(places, stage, port, cell, probes, runs, now):
    """Adds probes to that port's recent counts alone."""
    if port != NONE:
        _add(places, places.of_port[port, 0] + stage, cell, probes, runs, 0.0, now, (np.inf, np.float32(1)))


@inner
def _read_key(places, crossing):
    """A crossing's node, way, stage, port and cell. The port is NONE if not counted, and the node if there is none."""
    graph, key, cells = places.graph, np.uint32(crossing["key"]), np.uint32(places.total.shape[1])
    rest, cell = signed(key // cells), signed(key % cells)
    port, stage, other = rest >> 2, rest >> 1 & 1, rest & 1
    if port < len(graph.peer):
        side = side_of(graph, port)
        return signed(graph.owner[port]), 2 * other + side if stage else 2 * side + other, stage, port, cell
    node = port - len(graph.peer)
    return node if node < len(graph.level) else NONE, 2 * stage + other, stage, signed(NONE), cell


@inner
def _expect_counts(places, place):
    counts = 2 * places.recent.shape[1]
    expect(places.recent, place * counts)
    expect(places.recent, (place + 1) * counts - 1)
    expect(places.updated_at, place)


@inner
def _fetch_ahead(places, crossings, number):
    """Prefetches the counts of the crossings that come next. A large fleet's counts do not fit a core's cache, and
    waiting for them would be most of a localizer's work."""
    last, cells = len(crossings) - 1, places.total.shape[1]
    far = signed(np.uint32(crossings[min(number + 2 * AHEAD, last)]["key"]) // np.uint32(4 * cells))
    expect(places.graph.owner, far)
    expect(places.of_port, 3 * far)
    node, way, stage, port, cell = _read_key(places, crossings[min(number + AHEAD, last)])
    if node == NONE:
        return
    if port != NONE:
        _expect_counts(places, places.of_port[port, 0] + stage)
    _expect_counts(places, places.first[node] + SIDE + 2 * stage + side_at(way, stage))
    if stage == ENTERING or port == NONE:
        _expect_counts(places, places.first[node] + ALL)
        _expect_counts(places, places.first[node] + WAY + way)
        expect(places.by_way, 2 * ((node * WAYS + way) * cells + cell))


@hot
def add_crossings(places, crossings, in_view, now):
    """Counts a look's probes. `in_view` is the share of each node's, by size, whose loss its mirror would place."""
    for number, crossing in enumerate(crossings):
        _fetch_ahead(places, crossings, number)
        node, way, own_stage, port, cell = _read_key(places, crossing)
        if node == NONE:
            continue
        probes, runs = crossing["probes"], crossing["runs"]
        for stage in range(2) if port == NONE else range(own_stage, own_stage + 1):
            add_at(places, node, way, stage, port, cell, probes, runs, in_view[node, cell & LARGE], now)
            if stage == ENTERING:
                places.by_way[node, way, cell, PROBES] += probes
                places.by_way[node, way, cell, RUNS] += runs
            if stage == ENTERING and places.is_tried[node]:
                places.left_out[node, cell] += probes * (1 - in_view[node, cell & LARGE])


@kernel
def _summed_rates(places, which, unit, now, routed, pinned):
    rates = np.zeros(len(which))
    for number, place in enumerate(which):
        _expect_counts(places, which[min(number + AHEAD, len(which) - 1)])
        scale = math.exp((places.updated_at[place] - now) / RECENT_S) / RECENT_S
        for cell in range(places.recent.shape[1]):
            rates[number] += scale * places.recent[place, cell, unit] * (pinned if cell & PINNED else routed)
    return rates


@inner
def total_at(places, place, cell, unit):
    """A place's `total`, with its even share of the probes that were not counted by port."""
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
