"""Times a sample of the baseline's replies: round trips by rack and class, and ports with a standing queue.

The sample has a fixed size a second, so its cost does not grow with the probes. See journal/delay.md.
"""

import math
from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.base.pages import untouched_zeros
from hopsight.base.records import INDEX_BITS, MAX_BATCH
from hopsight.base.repairs import DelayReport, Pause, RoundTrips, StandingQueue
from hopsight.cluster.messages import CHANGED, PROMPT
from hopsight.plan.classes import parts_of
from hopsight.plan.racks import Racks, stretches_of
from hopsight.plan.rounds import STEP_S, aim, is_pinned, key_of
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.pauses import DEFAULT, Pauses
from hopsight.prober.rows import SLICE_S, SLICES_KEPT, STEPS_KEPT, Round
from hopsight.prober.tuning import (
    DELAY_REPORT_S,
    FALSE_QUEUE_CHANCE,
    LARGE_FLEET_TIMING_S,
    LEAST_LATE,
    LEAST_TIMED,
    LEAST_WITNESSES,
    QUEUE_S,
    SLICE_STEPS,
    STANDING_S,
    TIMED_KEPT,
    TIMING_S,
)
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards, ports_of
from hopsight.topology.renumbering import Renumbering, carry, renumbered
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.tokens import slot_of

LEAST_S, BINS_PER_DECADE, BINS = 1e-5, 12, 72
BIN_ENDS_S = (LEAST_S * 10 ** (np.arange(BINS) / BINS_PER_DECADE)).astype(np.float32)
SHEDDING_SAMPLES = 0.1  # chosen: the share that a prober takes while it has no time for all of its probes
FADE, WITNESSES, FIRST_STRIDE = 0.7, 2048, 64
LEAST_NEW = (1 - FADE) / FADE / 2  # half of what a steady rack adds to the replies that it kept
SLICE = np.dtype([("due_at", "f8"), ("began_at", "f8")])
# For each port and class: when a quick loopback last left by it, and the late ones since then, of which the first.
PORT = np.dtype([("quick_at", "f8"), ("first_late_at", "f8"), ("late", "i8")])
# A late loopback. `ports` ends with NONE.
WITNESS = np.dtype([("at", "f8"), ("lag_s", "f4"), ("traffic", "i4"), ("ports", "i4", MAX_HOPS + 1)])
TOTALS = np.dtype([("quick", "i8"), ("late", "i8"), ("witnesses", "i8")])


class Delays:
    def __init__(self, site: Site, prober: int, flights: Flights) -> None:
        self._site, self._node, self._ended_at = site, len(site.fabric) + prober, flights.sent_at
        racks = len(site.fabric) - site.fabric.first_tor
        self._counts = np.zeros((racks + 1, site.classes, BINS), np.float32)  # the last is for the loopbacks
        self._kept = np.zeros_like(self._counts[:-1])  # those of them that are from before the last report
        self._slices, self._first_reply = np.zeros(SLICES_KEPT, SLICE), np.zeros(STEPS_KEPT)
        self._ports, self._witnesses = (
            untouched_zeros((len(site.graph.peer), site.classes), PORT),
            np.zeros(WITNESSES, WITNESS),
        )
        self._totals, self._route = np.zeros(1, TOTALS), np.zeros(MAX_HOPS, np.int32)
        self._sample, self._timing_s = flights.sample, TIMING_S if site.batching == 1 else LARGE_FLEET_TIMING_S
        self._next_slice, self._timed_at = 0, 0.0
        self._sample.begin(self._sample.counts["stride"].item() or FIRST_STRIDE)
        self._quick_s = 0.0  # no loopback that came home sooner can have waited in a queue
        self._racks: Racks = range(0)
        self.pauses = Pauses(site, flights.lags) if site.probing.has_lossless else None
        self._last: DelayReport | None = None

    def take_over(self, old: "Delays", change: Renumbering, racks: Racks) -> None:
        """Continues the samples that were kept for the previous topology. `racks` are this prober's now."""
        carry(np.append(change.racks, len(self._kept)), old._counts, self._counts)
        carry(change.racks, old._kept, self._kept)
        ports = renumbered(change.ports, old._witnesses["ports"])
        # A port's past counts only against the late loopbacks that have crossed it.
        crossed, firsts = np.unique(ports, return_index=True)
        self._ports[crossed[crossed != NONE]] = old._ports[old._witnesses["ports"].ravel()[firsts[crossed != NONE]]]
        is_kept = ((ports == NONE) == (old._witnesses["ports"] == NONE)).all(axis=1)
        self._witnesses[is_kept], self._witnesses["ports"][is_kept] = old._witnesses[is_kept], ports[is_kept]
        self._slices, self._first_reply, self._totals = old._slices, old._first_reply, old._totals
        self._next_slice, self._timed_at = old._next_slice, old._timed_at
        self._quick_s, self._racks = old._quick_s, racks
        if self.pauses and old.pauses:
            self.pauses.take_over(old.pauses, change, racks)
            self._last = old._last

    def follow(self, rounds: Iterable[Round], next_slice: int, due_at: float, pace: float, now: float) -> None:
        """Times a sample of the replies. Call it after each attempt to send a slice, with the time at which that
        began."""
        if next_slice != self._next_slice:
            self._next_slice, self._slices[(next_slice - 1) % SLICES_KEPT] = next_slice, (due_at - SLICE_S, now)
        if now < self._timed_at + self._timing_s:
            return
        heard, tickets, arrivals = self._sample.so_far()
        if not heard:
            return
        wanted = self._site.probing.delay_samples * min(now - self._timed_at, 2 * self._timing_s)
        wanted *= 1 if pace >= 1 else SHEDDING_SAMPLES
        self._sample.begin(math.ceil(heard / wanted) | 1)
        self._timed_at = now
        slots = tickets >> INDEX_BITS
        for sent in (sent for sent in rounds if sent.plan.topology in (0, self._site.fabric.fingerprint)):
            if sent.is_baseline and len(own := np.flatnonzero(slots == slot_of(sent.first, sent.plan.round))):
                self.time(sent, (tickets[own] & (MAX_BATCH - 1)) ^ self._site.tokens.mask(sent.first), arrivals[own])

    def time(self, sent: Round, indexes: np.ndarray, arrivals: np.ndarray) -> None:
        site, plan = self._site, sent.plan
        _time(
            site.graph, *site.routing.left(plan.avoided), plan.segments, np.cumsum(plan.counts), sent.rows,
            indexes.astype(np.int64), arrivals, self._slices, self._ended_at, self._first_reply, site.rack_of,
            self._counts, self._ports, self._witnesses, self._totals, self._route, self._node, self._quick_s,
        )  # fmt: skip

    def report(self, racks: Racks, since: float) -> DelayReport:
        """The round trips since the last report."""
        first, *more = map(self._round_trips, stretches_of(racks))
        self._racks, (queues, pauses) = racks, self._queues(since)
        self._totals["late"] = self._totals["quick"] = 0
        if (looped := np.cumsum(self._counts[-1].sum(axis=0)))[-1] >= LEAST_TIMED:
            self._quick_s, self._counts[-1] = float(_quantile_s(looped, 0.01)) + QUEUE_S / 2, 0
        self._last = DelayReport(self._site.fabric.fingerprint, *first, queues, pauses, tuple(more))
        return self._last

    def _round_trips(self, racks: range) -> RoundTrips:
        """A rack with few replies also keeps a share of its earlier ones, unless most of the new ones are slower than
        nearly all of those."""
        counts, kept = self._counts[racks.start : racks.stop], self._kept[racks.start : racks.stop]
        new = (counts - kept).clip(0)
        has_slowed = _quantile_s(np.cumsum(new, axis=-1), 0.5) > _quantile_s(np.cumsum(kept, axis=-1), 0.99)
        counts[has_slowed], kept[has_slowed] = new[has_slowed], 0
        below = np.cumsum(counts, axis=-1)
        timed = below[..., -1]
        # Replies that take seconds are not timed. So where few new ones were, the earlier ones say nothing of now.
        is_known = (timed >= LEAST_TIMED) & (timed > kept.sum(axis=-1) * (1 + LEAST_NEW) + 0.5)
        p50_s, p99_s = (np.where(is_known, _quantile_s(below, share), np.nan) for share in (0.5, 0.99))
        shares = np.minimum(FADE, TIMED_KEPT / timed.clip(1)) * (racks in stretches_of(self._racks))
        counts *= shares[..., None]
        kept[:] = counts
        return RoundTrips(racks.start, p50_s, p99_s)

    def news(self, now: float) -> DelayReport | None:
        """The last report again, if the pauses have changed since. Those do not wait for the next."""
        if not (self.pauses and (last := self._last)):
            return None
        queues, pauses = self._queues(now - DELAY_REPORT_S)
        if pauses == last.pauses:
            return None
        self._last = replace(last, queues=queues, pauses=pauses)
        return self._last

    def _queues(self, since: float) -> tuple[list[StandingQueue], tuple[Pause, ...]]:
        """The standing queues, and all pauses. The control for a port is that each other port of a late loopback has
        since passed a quick one."""
        totals, late = self._totals[0], self._witnesses[self._witnesses["at"] > since]
        by_chance = math.log(FALSE_QUEUE_CHANCE) / math.log(
            (totals["late"] + 1) / (totals["late"] + totals["quick"] + 2)
        )
        ports, traffic = late["ports"], late["traffic"][:, None]
        is_open = (ports != NONE) & (self._ports["quick_at"][ports, traffic] < late["at"][:, None])
        suspect = np.where(is_open, ports, NONE).max(axis=1, initial=NONE)
        state = self._ports[suspect, late["traffic"]]
        is_alone = (suspect != NONE) & (~is_open | (ports == suspect[:, None])).all(axis=1)
        is_alone &= (state["late"] >= max(LEAST_LATE, by_chance)) & (late["at"] > state["first_late_at"] + STANDING_S)
        site, found, paused, named = self._site, [], [], suspect * self._site.classes + late["traffic"]
        each, times = np.unique(named[is_alone], return_counts=True)
        for one in each[times >= LEAST_WITNESSES].tolist():
            (port, queue), lag_s = (
                divmod(one, site.classes),
                np.quantile(late["lag_s"][is_alone & (named == one)], 0.25),
            )
            ends = {"switch": site.name_of(site.graph.owner[port]), "peer": site.name_of(site.graph.peer[port])}
            name, added_ms = [*site.probing.classes][queue], round(1000 * float(lag_s), 1)
            if self._begins_a_pause(port, queue):
                paused.append(Pause(**ends, traffic_class=parts_of(name)[0], added_ms=added_ms))  # type: ignore[arg-type]
            else:
                found.append(StandingQueue(**ends, traffic_class=name, added_ms=added_ms))
        return found, (*paused, *(self.pauses.found if self.pauses else ()))

    def _begins_a_pause(self, port: int, queue: int) -> bool:
        """Of a standing queue: whether its class is lossless, and since it began a quick loopback has passed its port
        in the default class, and in its own class each port of the next switch that passed a late one."""
        graph, began_at = self._site.graph, self._ports["first_late_at"][port, queue]
        if not self.pauses or self.pauses.columns[queue] <= DEFAULT or graph.level[graph.peer[port]] < 0:
            return False
        beyond = self._ports[ports_of(graph, graph.peer[port]), queue]
        is_default_quick = (self._ports["quick_at"][port, self.pauses.columns == DEFAULT] > began_at).any()
        return bool(is_default_quick and ((beyond["late"] == 0) | (beyond["quick_at"] > began_at)).all())


def _quantile_s(below: np.ndarray, share: float) -> np.ndarray:
    return np.asarray(BIN_ENDS_S[np.argmax(below >= share * below[..., -1:], axis=-1)])


@hot
def _time(
    graph, is_open, is_usable, segments, ends, rows, indexes, arrivals, slices, ended_at, first_reply, rack_of,
    counts, ports, witnesses, totals, route, prober, quick_s,
):  # fmt: skip
    """Counts the round trips of a sample of replies. A round trip counts from when its probe was due, so only the
    slices that left on time give one. A loopback is late by the first reply to its own step, which the prober's own
    lateness delays alike."""
    for i in range(len(indexes)):
        index, at = indexes[i], arrivals[i]
        if index >= len(rows) or not PROMPT <= rows[index]["state"] < CHANGED:
            continue
        number, step, nic = np.searchsorted(ends, index, side="right"), signed(rows[index]["step"]), rows[index]["nic"]
        row, own = segments[number], slices[step // SLICE_STEPS]
        trip_s = at - own["due_at"] - step % SLICE_STEPS * STEP_S
        if own["began_at"] <= own["due_at"] and ended_at[step // SLICE_STEPS] < own["due_at"] + SLICE_S + LEAST_S:
            place = min(math.ceil(BINS_PER_DECADE * math.log10(max(trip_s / LEAST_S, 1.0))), BINS - 1)
            counts[rack_of[nic] if nic >= 0 else len(counts) - 1, row["traffic"], place] += 1
        if not own["due_at"] - SLICE_S < first_reply[step] < at:
            first_reply[step] = at
        is_quick, lag_s = trip_s < quick_s, at - first_reply[step]
        if is_pinned(row) and quick_s and (is_quick or lag_s > QUEUE_S):
            key = key_of(row, signed(row["runs"]) + (index - ends[number]) // signed(row["run"]))
            hops = aim(graph, is_open, is_usable, row, key, route)[1]
            _note_route(graph, route[:hops], prober, row["traffic"], at, is_quick, lag_s, ports, witnesses, totals[0])


@inner
def _note_route(graph, route, prober, traffic, at, is_quick, lag_s, ports, witnesses, totals):
    witness = witnesses[totals["witnesses"] % len(witnesses)]
    if is_quick:
        totals["quick"] += 1
    else:
        totals["late"], totals["witnesses"] = totals["late"] + 1, totals["witnesses"] + 1
        witness["at"], witness["lag_s"], witness["traffic"] = at, lag_s, traffic
        witness["ports"][:] = NONE
    for hop in range(len(route)):
        node, ahead = signed(route[hop]), signed(route[hop + 1]) if hop + 1 < len(route) else prober
        port = port_towards(graph, node, LOWER if graph.level[ahead] > graph.level[node] else UPPER, ahead)
        if port == NONE:
            continue
        state = ports[port, traffic]
        if is_quick:
            state["quick_at"], state["late"] = at, 0
        else:
            state["first_late_at"] = state["first_late_at"] if state["late"] else at
            state["late"], witness["ports"][hop] = state["late"] + 1, port
