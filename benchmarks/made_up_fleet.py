"""The messages that a localizer would get from a fleet with nothing broken, made without packets.

The probers' own planners choose the probes, and the analyzers' own Summarizer makes the evidence. Every marked probe
of the follow-up gets a path, a fate and copies. Of the steady probes only those that come to harm are drawn, and the
rest are counts. Unmarked and census probes meet full queues independently; the follow-up's meet them in bursts.
"""

import math
from collections import Counter
from collections.abc import Mapping
from fnmatch import fnmatch
from random import Random
from typing import Any, NamedTuple

import numpy as np

from hopsight.analyzer.by_cell import EvidenceByCell
from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import TRACE
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster import messages
from hopsight.cluster.messages import COUNT, LOST, OVERDUE, PROMPT, QUEUED
from hopsight.plan.racks import share_of
from hopsight.plan.rounds import (
    NICS,
    RACKS,
    SEGMENT,
    STEP_S,
    Avoided,
    Plan,
    aim,
    item_of,
    key_of,
    port_of,
    step_of,
)
from hopsight.plan.site import Site
from hopsight.prober.baseline import BASELINE_S, BaselinePlanner
from hopsight.prober.boosts import crossings_of
from hopsight.prober.by_cell import ReportsByCell
from hopsight.prober.caps import FOLLOW_UP_S, NicCaps
from hopsight.prober.followup import FollowUpPlanner
from hopsight.prober.losses import HOST_COLUMNS
from hopsight.prober.orders import OrderBook
from hopsight.topology.fabric import mirrors_egress
from hopsight.topology.graph import NONE, UPPER, WAYS, Graph, width
from hopsight.topology.routes import MAX_HOPS, way_at
from hopsight.wire.octets import mix
from hopsight_lab.scenario.conditions import Congestion
from hopsight_lab.scenario.schema import Scenario

LATE_COPIES, OFF_HOSTS, STALL_S = 0.08, 0.01, 2.5  # the first is at the first look, and is added to `mirror_loss`
BURST_S, DROP, HELD_TICKS = 0.002, 0.3, 10  # a full queue, as the lab has it
LOOK_S = 0.02  # after a round's end
NOT_BACKGROUND = messages.UNMARKED | messages.HELD | messages.SLOW_HOST | messages.SILENT_HOST
MASKS, COUNTED_ROUNDS = 1 << 16, 4
ForCells = Mapping[int, tuple]  # a message for each cell that has news


class World(NamedTuple):
    graph: Graph
    egress: np.ndarray
    is_open: np.ndarray
    is_usable: np.ndarray
    levels: int
    loss: np.ndarray  # for each switch
    most_loss: float  # of any one probe, queues aside
    full: np.ndarray  # for each NIC, the share of time for which its port's queue is full
    is_off: np.ndarray
    busy_share: float
    copies: np.ndarray  # random masks of the copies that come in time
    salt: int


def draw_world(site: Site, scenario: Scenario, random: np.random.Generator) -> World:
    fabric, noise = site.fabric, scenario.noise
    low, high = np.log(noise.loss)
    loss, full = np.exp(random.uniform(low, high, len(fabric))), np.zeros(len(fabric.nic_switch))
    for event in scenario.events:
        if isinstance(event, Congestion) and event.at == 0:
            is_named = np.array([fnmatch(name, event.switch) for name in fabric.names])[fabric.nic_switch]
            full += is_named * (random.random(len(full)) < event.share) * event.rate / DROP
    copies = (random.random((MASKS, 32)) > noise.mirror_loss + LATE_COPIES) @ (1 << np.arange(32))
    return World(
        site.graph, fabric.egress, *site.routing.left(Avoided()), fabric.levels, loss, MAX_HOPS * loss.max(), full,
        random.random(len(full)) < OFF_HOSTS, noise.busy_hosts, copies, int(random.integers(1 << 60)),
    )  # fmt: skip


class Fleet:
    def __init__(self, site: Site, world: World, random: np.random.Generator, in_turns: bool = True) -> None:
        """With `in_turns`, each round has the whole fleet's follow-up from one prober. That is quicker, but makes far
        fewer messages than real probers do."""
        self._site, self._world, self._random, self._most_full = site, world, random, world.full.max()
        self._by_cell, self._reports = EvidenceByCell(site, Summarizer(site)), ReportsByCell(site)
        seed, self._probers, self._rounds = int(random.integers(1 << 32)), site.fabric.prober_names, 0
        self._traces, self._next_id, self.sent = np.zeros(1 << 19, TRACE), 0, Counter[str]()
        self._steady, senders = BaselinePlanner(site, Random(seed)), 1 if in_turns else len(self._probers)
        self._racks = [share_of(range(len(self._steady.nic_rate)), at, senders) for at in range(senders)]
        self._follow_ups, self._order_books = list[FollowUpPlanner](), [OrderBook(site) for _ in self._racks]
        for racks in self._racks:
            (caps := NicCaps(site, self._steady.load)).own(racks, 0.0)
            self._follow_ups.append(FollowUpPlanner(site, caps, seed + racks.start, self.sent))
            self._follow_ups[-1].share_out(senders)
        self._shares = [self._count_share(number) for number in range(len(self._probers))]
        self._due = 0.0  # shares of the steady probes
        self._health = self._by_cell.health(messages.MirrorHealth(np.ones(len(site.fabric), np.uint32), [], {}))

    def _count_share(self, prober: int) -> tuple[np.ndarray, ForCells, ForCells]:
        """One prober's steady probes for half a second, and its messages about them if none came to harm."""
        site, world, steady = self._site, self._world, self._steady
        crossings = np.zeros((site.nodes, WAYS, site.classes, 2), np.int32)
        for _ in range(COUNTED_ROUNDS):
            segments = steady.segments(prober, len(self._probers), Avoided(), 1.0)
            _count_loopbacks(world, segments[segments["marked"] == 0], crossings)
        keys = np.flatnonzero(crossings)
        loopbacks, racks = np.zeros(len(keys), COUNT), np.zeros((len(site.fabric.rack_start), site.classes, 2), "f4")
        loopbacks["key"], loopbacks["probes"] = keys, np.round(crossings.ravel()[keys] / COUNTED_ROUNDS)
        for row in segments[segments["kind"] == RACKS]:
            racks[row["first"] : row["first"] + row["span"], row["traffic"], row["large"]] += row["runs"] / row["span"]
        racks, answering = racks[steady.racks.start : steady.racks.stop], 1 - OFF_HOSTS - world.busy_share
        hosts = (racks.sum(axis=(1, 2))[:, None] * np.pad([1, answering], (0, HOST_COLUMNS - 2))).astype(np.int32)
        silent = np.zeros(0, np.int32)
        baseline = messages.Baseline(
            BASELINE_S, steady.racks.start, racks * answering, loopbacks, hosts, silent, False, {}
        )
        unharmed = world._replace(loss=0 * world.loss, full=0 * world.full)
        census = self._evidence(unharmed, self._plan(prober, segments[segments["marked"] == 1], BASELINE_S), 0.0, 1.0)
        return segments, self._without_losses(census), self._reports.baseline(baseline)

    def _without_losses(self, census: dict[int, Any]) -> ForCells:
        return {cell: part._replace(losses=part.losses[:0]) for cell, part in census.items()}

    def take_orders(self, orders: messages.Orders, cell: int = 0, prober: int = 0) -> None:
        if self._order_books[prober].take(cell, orders, 0.0, 0.0):
            self._follow_ups[prober].take_orders(self._order_books[prober].joined(), self._racks[prober], prober)

    def round(self, now: float) -> list[tuple[str, tuple]]:
        """One round's messages, for a fleet of one cell."""
        return self.round_by_cell(now)[0]

    def round_by_cell(self, now: float) -> list[list[tuple[str, tuple]]]:
        """What arrives about the FOLLOW_UP_S that have just gone by."""
        sent = list[tuple[str, ForCells]]()
        for number in range(len(self._follow_ups)):
            sent += self._follow_up_round(number, now)
            self._rounds += 1
        due, self._due = self._due, self._due + len(self._probers) * FOLLOW_UP_S / BASELINE_S
        for turn in range(int(due), int(self._due)):
            sent += self._steady_share(turn % len(self._probers), now)
        received = [list[tuple[str, tuple]]() for _ in self._site.cells.names]
        for sender, parts in sent:
            for cell, message in parts.items():
                received[cell].append((sender, message))
        return received

    def _follow_up_round(self, sender: int, now: float) -> list[tuple[str, ForCells]]:
        follow_up = self._follow_ups[sender]
        plan = self._plan(self._rounds % len(self._probers), follow_up.segments(now, 1.0), FOLLOW_UP_S)
        boosted = self._reports.boosted(messages.Boosted(crossings_of(self._site, plan.segments)))
        evidence = self._evidence(self._world, plan, now, 1.0)
        follow_up.note_lost(self._lost_unmarked(plan.segments, now))
        self.sent.update(marked=plan.marked, boosted=plan.count - plan.marked)
        return [("analyzer-0", evidence), (self._probers[plan.prober], boosted)]

    def _steady_share(self, prober: int, now: float) -> list[tuple[str, ForCells]]:
        (segments, census, baseline), world = self._shares[prober], self._world
        self._follow_ups[prober % len(self._follow_ups)].note_lost(self._lost_unmarked(segments, now))
        drawn = segments[segments["marked"] == 1]
        share = drawn["run"].max() * world.most_loss + self._most_full  # no run is likelier to come to harm
        drawn["runs"], drawn["stride"] = self._random.poisson(drawn["runs"] * share), 251
        drawn["key"] = self._random.integers(1 << 36, size=len(drawn))
        harmed = self._evidence(world, self._plan(prober, drawn, BASELINE_S), now, share)
        from_analyzer = [("analyzer-0", parts) for parts in (census, harmed, self._health)]
        return [*from_analyzer, (self._probers[prober], baseline)]

    def _lost_unmarked(self, segments: np.ndarray, now: float) -> np.ndarray:
        world, unmarked = self._world, segments[segments["marked"] == 0]
        share = world.most_loss + DROP * self._most_full
        unmarked["runs"] = self._random.poisson(unmarked["runs"] * share)
        return np.asarray(_lost_flows(world, unmarked, share, now, self._dice()))

    def _plan(self, prober: int, segments: np.ndarray, seconds: float) -> Plan:
        return Plan(prober, segments, round(seconds / STEP_S))

    def _dice(self) -> int:
        return int(self._random.integers(1 << 60))

    def _carried(self, world: World, plan: Plan, now: float, share: float) -> tuple[np.ndarray, messages.Heard]:
        """The traces of its marked probes, and what their prober heard."""
        traces, states = self._traces[: plan.marked], np.zeros(plan.marked, np.uint8)
        _carry(world, plan.segments, plan.steps, share, now, self._dice(), traces, states)
        self._next_id += len(states)
        return traces, messages.Heard(self._next_id - len(states), states, plan.seconds + LOOK_S, False)

    def _evidence(self, world: World, plan: Plan, now: float, share: float) -> dict[int, Any]:
        traces, heard = self._carried(world, plan, now, share)
        parts = self._by_cell.evidence(plan, traces, traces["seen"].copy(), heard)
        for evidence in parts.values():
            self.sent["background_lost"] += int(np.count_nonzero(evidence.losses["flags"] & NOT_BACKGROUND == 0))
        return parts


@inner
def _uniform(bits):
    return mix(bits) / 2.0**63


@inner
def _route(world, row, key, path):
    """Fills in the path, which for a routed probe and for its reply follows from its flow. Returns NIC and hops."""
    graph, levels = world.graph, world.levels
    nic, hops = aim(graph, world.is_open, world.is_usable, row, key, path)
    if nic < 0:
        return nic, hops
    for leg in range(2):
        node, bits = (
            signed(graph.owner[graph.nic_port[nic]]),
            mix(world.salt + (nic << 20) + 2 * port_of(row, key, 0) + leg),
        )
        for climbed in range(levels if leg else levels - hops):
            path[levels + climbed if leg else levels - 1 - climbed] = node
            choice = (bits >> 16 * climbed & 0xFFFF) * width(graph, node, UPPER) >> 16
            node = signed(graph.peer[graph.sides[2 * node] + choice])
    return nic, 2 * levels


@inner
def _dropped_at(world, path, hops, run, draw):
    """Which probe of the run a switch's background drops, and at which hop; NONE for none."""
    for hop in range(hops):
        loss = world.loss[path[hop]]
        if draw < run * loss:
            return int(draw / loss), hop
        draw -= run * loss
    return NONE, NONE


@inner
def _is_silent(world, nic, now):
    spell = int(now / STALL_S + nic * 0.618)
    return nic >= 0 and (world.is_off[nic] or _uniform(world.salt + (nic << 32) + spell) < world.busy_share)


@kernel
def _count_loopbacks(world, segments, crossings):
    path = np.zeros(MAX_HOPS, np.int32)
    for row in segments:
        for run in range(0 if row["kind"] == RACKS else row["runs"]):
            _, hops = _route(world, row, key_of(row, run), path)
            for hop in range(hops):
                crossings[path[hop], way_at(world.graph, path, hops, hop), row["traffic"], row["large"]] += row["run"]


@kernel
def _lost_flows(world, segments, share, now, dice):
    """The segments stand for that `share` of the probes, which holds all that are lost."""
    lost, found, path = np.zeros(1 << 14, SEGMENT), 0, np.zeros(MAX_HOPS, np.int32)
    for row in segments:
        for _ in range(row["runs"]):
            dice += 2
            key, draw = mix(dice) >> 28 if row["stride"] else row["key"], share * _uniform(dice + 1)
            item = item_of(world.graph, world.is_usable, row, key)
            nic = item if row["kind"] <= RACKS else NONE
            is_lost = nic >= 0 and share - draw < DROP * world.full[nic]
            if not is_lost and draw < world.most_loss:
                is_lost = _dropped_at(world, path, _route(world, row, key, path)[1], 1, draw)[1] != NONE
            if is_lost and not _is_silent(world, nic, now) and found < len(lost):
                lost[found] = row
                flow, found = lost[found], found + 1
                flow["first"], flow["span"], flow["key"], flow["stride"] = item, 1, key, 0
                flow["kind"] = NICS if nic >= 0 else row["kind"]
    return lost[:found]


@kernel
def _carry(world, segments, steps, share, now, dice, traces, states):
    """Fills in what the join and the prober would know of each marked probe. `share` is as for `_lost_flows`."""
    path, index, copies = np.zeros(MAX_HOPS, np.int32), 0, 0
    for row in segments:
        for run in range(row["runs"] if row["marked"] else 0):
            nic, hops = _route(world, row, key_of(row, run), path)
            outward, mirrored, dice = world.levels if nic >= 0 else hops, 0, dice + 1
            for hop in range(hops):
                mirrored |= (1 + 2 * mirrors_egress(world.egress[path[hop]], hop, outward, hops)) << 2 * hop
            draw, tor, is_silent = share * _uniform(dice), 2 * outward - 2, _is_silent(world, nic, now)
            victim, dropped_at = _dropped_at(world, path, hops, signed(row["run"]), draw)
            burst = math.floor((now + step_of(row, run, steps) * STEP_S) / BURST_S)
            queue = share - draw if share < 1 else _uniform(mix(world.salt + nic) + burst)
            is_full = nic >= 0 and queue < world.full[nic]
            for probe in range(signed(row["run"])):
                trace, dice = traces[index], dice + 1
                bits, points = mix(dice), 2 * dropped_at + 1 if probe == victim else 2 * hops
                if (is_full and (bits >> 16 & 0xFFFF) < DROP * 0x10000) or (nic >= 0 and world.is_off[nic]):
                    points = min(points, tor + 1)
                points = min(points, tor + 2) if is_silent else points
                made = mirrored & (1 << points) - 1
                seen = made & world.copies[bits & MASKS - 1]
                trace["seen"], trace["nic"], trace["outward_hops"], trace["hops"] = seen, nic, outward, hops
                trace["told"], trace["sequences"][0], trace["sequences"][1] = 0, copies & 0xFF, copies + 1 & 0xFF
                copies += (made >> tor & 1) + (made >> tor + 1 & 1)
                trace["clocks"][2 * world.levels - 1] = HELD_TICKS * is_full
                for hop in range(hops):
                    is_known = nic < 0 or outward - 1 <= hop <= outward or seen >> 2 * hop & 3 != 0
                    trace["path"][hop] = path[hop] if is_known else NONE
                states[index] = OVERDUE if is_silent else LOST if points < 2 * hops else QUEUED if is_full else PROMPT
                index += 1
