"""Whether a copy that never came means that the packet never passed. That is asked only of a ToR, whose copies tell a
host's silence from the network's loss.

The measure is the copies that are known to have been due, since their probe was answered or was seen further on. They
are counted apart by what else is known of them, because mirrors do not lose copies evenly. A policer takes the ends of
runs, so it seldom takes a copy that is *followed*: one whose mirror point copied a later probe of the same run. And a
rack in trouble may lose replies and copies in the same moments, which its answered probes would not show.
"""

from typing import NamedTuple

import numpy as np

from hopsight.analyzer.join import BEATS, expect_trace, is_planned, last_point
from hopsight.base.jit import hot, signed, step
from hopsight.plan.rounds import Plan
from hopsight.topology.fabric import Fabric, mirrors_egress
from hopsight.topology.renumbering import Renumbering, carry

# The kinds of copy: the first four are sums of these two. Those of large routed probes are counted again by themselves.
# REPLIES are no copies: one is due for each probe that was seen at its ToR's last mirror point.
FOLLOWED, UNANSWERED, LARGE, REPLIES, KINDS = 1, 2, 4, 5, 6
DUE, MISSED = range(2)
LEAVES = (
    -1
)  # the last row is for all the switches just above the ToRs, since a probe's plan does not say which it meets

LEAST_COPIES = 3  # chosen: from a mirror in one batch, to show that it is on
ARRIVING_BEATS = 3  # chosen: about as long as one copy of a packet may come after another
HALF_LIFE_S = 2.0  # chosen: a few baseline batches of each prober
# Chosen: an outcome may be wrong 1% of the time, and twice as often as copies are usually lost. These leave a margin.
MISS_SHARE, TIMES_USUAL, MOST_USUAL = 0.005, 1.5, 0.15
USUAL_COPIES = 2000  # derived: they measure a share of 1% to a quarter of itself
USUAL_FALL, USUAL_RISE = 0.3, 0.001  # chosen: at most twice a second, so that trouble does not become usual


class Counts(NamedTuple):
    """Each table is by switch, kind of copy, and DUE or MISSED."""

    batch: np.ndarray
    lately: np.ndarray  # in earlier batches, fading
    miss_share: float  # that a working mirror may have


class Mirrors:
    """What the batches that this analyzer has sealed show of the mirrors."""

    def __init__(self, fabric: Fabric) -> None:
        self._fabric = fabric
        self._batch = np.zeros((len(fabric) + 1, KINDS, 2), np.int32)
        self._lately = np.zeros(self._batch.shape, np.float32)
        self._baseline, self._usual = np.zeros(2, np.int64), np.inf

    def take_over(self, old: "Mirrors", change: Renumbering) -> None:
        carry(change.switches, old._lately, self._lately)[LEAVES] = old._lately[LEAVES]
        self._baseline[:], self._usual = old._baseline, old._usual

    def count(self, plan: Plan, traces: np.ndarray, unanswered: np.ndarray, is_baseline: bool, beat: int = -1) -> None:
        """Adds a round to the batch. `beat` is the time now, if copies may still be on their way."""
        fabric, usual = self._fabric, self._baseline if is_baseline else np.zeros(2, np.int64)
        tables = plan.segments, traces, unanswered
        _count(self.counts, *tables, fabric.egress, fabric.first_tor, usual, int(beat))

    @property
    def counts(self) -> Counts:
        usual = self._usual if self._usual < np.inf else self._baseline[MISSED] / max(self._baseline[DUE], 1)
        return Counts(self._batch, self._lately, MISS_SHARE + TIMES_USUAL * float(min(usual, MOST_USUAL)))

    def end_batch(self) -> None:
        self._lately += self._batch
        self._batch[:] = 0

    def fade(self, seconds: float) -> None:
        self._lately[:, :LARGE] *= 0.5 ** (seconds / HALF_LIFE_S)
        self._lately[:, LARGE] *= 0.5 ** (seconds / (10 * HALF_LIFE_S))  # large ones are few, and an MTU is steady
        self._lately[:, REPLIES] *= 0.5 ** (seconds / HALF_LIFE_S)
        self._lately[self._lately < 1e-6] = 0
        if self._baseline[DUE] >= USUAL_COPIES:
            share, self._baseline[:] = self._baseline[MISSED] / self._baseline[DUE], 0
            weight = USUAL_FALL if share < self._usual else USUAL_RISE
            self._usual = share if self._usual == np.inf else self._usual + weight * (share - self._usual)


def with_late_replies_dated(traces: np.ndarray, late: np.ndarray, reported_beat: int) -> np.ndarray:
    """The traces, with the prober's report as the time of each late reply that has no copy. A late reply with no copy
    yet may have come just before the prober's report, so its copies are not yet missed."""
    late = late[late < len(traces)]
    uncopied = late[traces["seen"][late] >> 2 * traces["outward_hops"][late] == 0]
    if len(uncopied):
        traces = traces.copy()
        traces["reply_beat"][uncopied] = reported_beat
    return traces


@step
def _add(count, due, seen):
    """Counts the copies that were due and missed at one hop. Bit 0 is a hop's ingress, and bit 1 its egress."""
    missed = due & ~seen
    count[DUE] += due - (due >> 1)
    count[MISSED] += missed - (missed >> 1)


@step
def _count_run(counts, row, traces, unanswered, start, hop, switch, points, usual, beat):
    """Counts the run's copies at one hop, from its last probe back."""
    batch, before, is_routed = counts.batch[switch], counts.lately[switch, LARGE], traces[start]["nic"] >= 0
    is_large, later = row["large"] != 0 and hop < traces[start]["outward_hops"], 0
    is_too_large = is_large and 2 * before[MISSED] > before[DUE]  # then its loss says nothing of small copies
    for index in range(start + signed(row["run"]) - 1, start - 1, -1):
        whole, kind = signed(traces[index]["seen"]), UNANSWERED * unanswered[index]
        due = points & ((1 << max(last_point(whole), 0)) - 1) >> 2 * hop if unanswered[index] else points
        seen, is_reply = whole >> 2 * hop, is_routed and hop >= traces[start]["outward_hops"]
        if is_reply and beat >= 0 and (beat - signed(traces[index]["reply_beat"])) % BEATS <= ARRIVING_BEATS:
            due = 0  # a stalled host has only just answered, and the copies that are missing may yet come
        if is_large and is_routed:  # a loopback has shed its outer headers by here, and may fit where these do not
            _add(batch[LARGE], due, seen)
        if not is_too_large:
            _add(batch[kind + FOLLOWED], due & later, seen)
            _add(batch[kind], due & ~later, seen)
        if not is_large and switch != LEAVES:
            _add(usual, due & later if row["run"] > 1 else due, seen)
        if is_routed and hop + 1 == traces[start]["outward_hops"] and seen >> (points >> 1):
            _add(batch[REPLIES], 1, int(seen >> 2 != 0 or not unanswered[index]))
        later |= seen


@hot
def _count(counts, segments, traces, unanswered, egress, first_tor, usual, beat):
    """Counts each mirror's due and missed copies in a round. `usual` gets the small copies that no policer can have
    taken, which show what the way here loses."""
    start = 0
    for row in segments:
        for _ in range(row["runs"] if row["marked"] else 0):
            for index in range(start, start + row["run"]):
                expect_trace(traces, index)
            trace = traces[start]
            hops, outward = signed(trace["hops"]), signed(trace["outward_hops"])
            if trace["nic"] >= 0 and outward > 1:
                _count_run(counts, row, traces, unanswered, start, outward - 2, LEAVES, 1, usual, beat)
            for hop in range(hops):
                switch = signed(trace["path"][hop])
                if is_planned(trace, hop) and switch >= first_tor:
                    points = 1 + 2 * mirrors_egress(egress[switch], hop, outward, hops)
                    _count_run(counts, row, traces, unanswered, start, hop, switch, points, usual, beat)
            start += signed(row["run"])


@step
def _too_many(due, missed, share):
    """Whether more than that share of copies was missed, by two standard deviations and half a copy."""
    return missed > share * due + 2 * np.sqrt(share * due) + 0.5


@step
def is_lossy(counts, switch, is_followed):
    """Whether the switch's mirror has missed too many copies of that sort, in this batch or lately."""
    for kind in range(LARGE):
        if kind & FOLLOWED or not is_followed:
            now, before = counts.batch[switch, kind], counts.lately[switch, kind]
            if _too_many(now[DUE], now[MISSED], counts.miss_share):
                return True
            if _too_many(now[DUE] + before[DUE], now[MISSED] + before[MISSED], counts.miss_share):
                return True
    return False


@step
def is_unmeasured(counts, switch):
    """Whether most probes that reach a ToR's hosts get no reply, in this batch or lately. Nothing then shows which of
    their copies were due, so its mirror can lose many unnoticed."""
    now, before = counts.batch[switch, REPLIES], counts.lately[switch, REPLIES]
    return 2 * now[MISSED] > now[DUE] + 1 or 2 * (now[MISSED] + before[MISSED]) > now[DUE] + before[DUE] + 1


@step
def is_on(counts, switch):
    copies = 0
    for kind in range(LARGE):
        copies += counts.batch[switch, kind, DUE] - counts.batch[switch, kind, MISSED]
    return copies >= LEAST_COPIES


@step
def copies_large(counts, switch):
    """Whether the switch's mirror is seen to copy large probes in this batch. A full-sized packet's copy is longer than
    the packet, and may not fit the way here. Earlier ones do not show that it still does: above hosts that never
    answer, no copy that is too long is ever known to have been due."""
    now, before = counts.batch[switch, LARGE], counts.lately[switch, LARGE]
    if now[DUE] == now[MISSED]:
        return False
    return 2 * now[MISSED] <= now[DUE] and 2 * (now[MISSED] + before[MISSED]) < now[DUE] + before[DUE]
