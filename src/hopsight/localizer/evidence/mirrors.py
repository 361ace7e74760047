"""How likely each switch's mirror is to miss a copy, measured on probes that are known to have passed it."""

import math

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.base.memory import expect
from hopsight.cluster.messages import (
    CUT,
    DELIVERED,
    DUE,
    ENDINGS,
    FOR_LARGE,
    HEALTH_S,
    MISSED,
    SLOW_HOST,
    STRAYED,
    TAIL,
    TALLIES,
    UNCOPIED,
    VOUCHED,
)
from hopsight.localizer.tuning import (
    COPIES_KEPT,
    COPY_MARGIN,
    GAP_MARGIN,
    HEALTHY_ODDS,
    LEAST_COPIES,
    LEAST_EVENTS,
    LOSSY_MIRROR,
    PRIOR_COUNT,
    RECENT_S,
    SILENT_S,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.plan.site import Site
from hopsight.topology.addresses import families_of

# The shares that are kept for each switch and size: of all copies, those that are missing; of those that no policer or
# gap can have taken, likewise; and of runs, those whose last copies are missing.
ANY_COPY, LONE_COPY, RUN_END = range(3)
RATIOS = ((DUE, MISSED), (VOUCHED, STRAYED), (ENDINGS, CUT))
SPAN_S = RECENT_S / 2  # the first two are also kept by when the probes were sent, for SILENT_S
PRIOR_COPIES = np.float32(4)  # chosen: added to a span's count, so that a handful of copies say little
GAP_SHARE = 0.25  # chosen: a span in which a mirror missed this much more than it does now was a gap
DARK_SHARE = 0.98  # chosen: a mirror that misses so many of its copies gives no coverage
IN_GAP_SHARE = 1 / 256  # chosen: of the probes in a gap, next to none count. Not 0, since `fit.probed_by` scales it
LOSSY_SHARE = 0.6  # chosen: a mirror that loses more of its copies is not relied on
# In odds, for a mirror that loses a third of that against one that loses that: a copy that came, and one that did not.
CAME_ODDS, MISSED_ODDS = math.log((1 - LOSSY_SHARE / 3) / (1 - LOSSY_SHARE)), math.log(1 / 3)


class Mirrors:
    def __init__(self, site: Site) -> None:
        self.shares = np.full((site.nodes, 2, len(RATIOS)), LOSSY_MIRROR)  # until they are measured
        self.shares[..., RUN_END] = 0  # or a switch that dies before its first trial would seem to have gaps
        self._sums = np.stack([np.full_like(self.shares, PRIOR_COUNT), PRIOR_COUNT * self.shares], axis=-1)
        self.shares[: len(site.fabric)][site.fabric.erspan == 0] = 1
        self.lossy_share = LOSSY_SHARE / len(families_of(site.fabric))  # the rule for one of them may be missing
        self.in_view = np.ones((site.nodes, 2))  # by size: the share of probes that no policer leaves uncopied
        self.is_flickering = np.zeros(site.nodes, bool)  # it has lately been dark, and has copied again since
        self.tallies = np.zeros((site.nodes, TALLIES))  # since whoever reads a column last cleared it
        self.copied_at, self.passed_at = np.full((2, site.nodes), -np.inf)  # the latter when a probe was sent that did
        self.working_at = self.copied_at.copy()  # like `copied_at`, but a gap of hopsight's own does not age it
        self.measured_at = np.full((site.nodes, 2), -np.inf)  # by size: when a probe was last sent that `shares` count
        self.measured_since = np.full(site.nodes, -np.inf)  # without a break, by either size
        self._mended = np.zeros(site.nodes)  # the odds of that, by its latest small copies
        self._spans = np.full(round(SILENT_S / SPAN_S), -1)
        self._by_span = np.zeros((len(self._spans), site.nodes, RUN_END, 2), np.float32)
        self._then = self.shares.copy()

    def add(self, tallies: np.ndarray, sent_at: float) -> None:
        _note_passed(tallies, self.passed_at, sent_at, self.tallies, self._sums, self.shares)
        _add(tallies, self.tallies, self._sums, self.shares, self.in_view, self.is_flickering)
        _note_mended(tallies, self._mended)
        _note_measured(tallies, self.measured_at, self.measured_since, sent_at)
        span = int(sent_at / SPAN_S)
        if self._spans[slot := span % len(self._spans)] < span:
            self._spans[slot], self._by_span[slot] = span, 0
        if self._spans[slot] == span:
            _add_to_span(tallies, self._by_span[slot])

    def misses_most(self) -> np.ndarray:
        """Whether each mirror misses too many copies. Outside a trial only a few small copies a second are due from it,
        and those would take many seconds to outweigh the thousand that one look may have missed in a gap."""
        small, large = (self.shares[..., ANY_COPY] > self.lossy_share).T
        return large | (small & (self._mended < HEALTHY_ODDS))

    def shares_when(self, sent_at: float, sent_by: float, nodes: np.ndarray) -> np.ndarray:
        """The shares as they were when probes were sent that have since waited for a slow host. A mirror may have
        mended, and one that no probe measured then may have lost anything. Only the rows of `nodes` are filled in, and
        the next call overwrites them."""
        first, last = int(sent_at / SPAN_S), int(sent_by / SPAN_S)
        _look_back(self.shares, self._by_span, self._spans, first, last, nodes.astype(np.int64).ravel(), self._then)
        return self._then

    def shares_with_gaps(self, since: float, nodes: np.ndarray) -> np.ndarray:
        """The shares, with each of `nodes` at its worst since then if it missed far more copies than it does now."""
        first, nodes = int(since / SPAN_S), nodes.astype(np.int64).ravel()
        return np.asarray(_with_gaps(self.shares, self._by_span, self._spans, first, nodes))

    def copies_since(self, since: float, node: int) -> tuple[float, float]:
        """The copies due from a switch and those that it missed, of probes sent since then; for SILENT_S at most."""
        due, missed = self._by_span[self._spans > int(since / SPAN_S), node, ANY_COPY].sum(axis=0).tolist()
        return due, missed

    def hear(self, copies: np.ndarray, now: float) -> None:
        """Notes who sent copies. While none came from any switch, none can be said to have stopped its mirror."""
        last_at = self.copied_at.max()
        if copies.any() and HEALTH_S < now - last_at < np.inf:
            self.working_at[self.working_at > last_at - 1.5 * HEALTH_S] += now - last_at - HEALTH_S
        for times in (self.copied_at, self.working_at):
            np.putmask(times[: len(copies)], copies > 0, now)
        slots = np.flatnonzero(self._spans * SPAN_S > now - SILENT_S)
        _find_flickering(self._by_span, slots[np.argsort(self._spans[slots])], self.is_flickering)

    def take_over(self, were_working: np.ndarray, since: float) -> None:
        """Takes another localizer's word on the mirrors that have sent no copy `since` this one began."""
        self.working_at[: len(were_working)][were_working & np.isinf(self.copied_at[: len(were_working)])] = since

    def were_working(self) -> np.ndarray:
        """For each switch: whether its mirror worked for as long as it was seen to pass probes."""
        passed_at = np.minimum(self.passed_at, self.copied_at.max())
        return (self.working_at > passed_at - SILENT_S / 2) & (self.shares[:, 0, ANY_COPY] < DARK_SHARE)

    def is_heard(self, now: float, nodes: int | slice = slice(None)) -> np.ndarray:
        return now - self.copied_at[nodes] < SILENT_S


@hot
def _look_back(shares, by_span, spans, first, last, nodes, then):
    for node in nodes:
        for ratio in range(len(RATIOS)):
            worst = 0.0
            for span in range(first, last + 1 if ratio < RUN_END else first):
                sums, is_kept = by_span[span % len(spans), node, ratio], spans[span % len(spans)] == span
                worst = max(worst, (sums[1] + PRIOR_COPIES) / (sums[0] + PRIOR_COPIES) if is_kept else 1.0)
            for size in range(2):
                then[node, size, ratio] = max(shares[node, size, ratio], worst)


@kernel
def _with_gaps(shares, by_span, spans, first, nodes):
    """Each mirror's share of missed copies, at its worst for the nodes that had a gap. `shares` is copied only if one
    of the nodes had a gap, which is rare."""
    found, is_copy = shares, False
    for node in nodes:
        worst = 0.0
        for slot, span in enumerate(spans):
            if span >= first:
                worst = max(worst, by_span[slot, node, ANY_COPY, 1] / (by_span[slot, node, ANY_COPY, 0] + PRIOR_COPIES))
        for size in range(2):
            if worst > shares[node, size, ANY_COPY] + GAP_SHARE:
                found, is_copy = found if is_copy else shares.copy(), True
                found[node, size, ANY_COPY] = worst
    return found


@kernel
def _find_flickering(by_span, slots, is_flickering):
    """Marks each node that was dark in one of those spans, which are in order of time, and copied in a later one."""
    was_dark = np.zeros(len(is_flickering), np.bool_)
    is_flickering[:] = False
    for slot in slots:
        for node in range(len(is_flickering)):
            due, missed = by_span[slot, node, ANY_COPY, 0], by_span[slot, node, ANY_COPY, 1]
            was_dark[node] |= (missed > np.float32(DARK_SHARE) * due) & (due > LEAST_COPIES)
            is_flickering[node] |= was_dark[node] & (due - missed > due / WIDE_MARGIN + LEAST_EVENTS)


@hot
def _note_passed(tallies, passed_at, sent_at, totals, sums, shares):
    """Notes when each switch last passed a probe, and prefetches what `_add` needs, which is seldom in the cache."""
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if 0 <= node < len(passed_at) and (what < DELIVERED or what == UNCOPIED):
            passed_at[node] = max(passed_at[node], sent_at)
        expect(totals, signed(tally["key"]))
        expect(sums, (2 * node + (what >= FOR_LARGE)) * 2 * len(RATIOS))
        expect(shares, (2 * node + (what >= FOR_LARGE)) * len(RATIOS))


@hot
def _add(tallies, totals, sums, shares, in_view, is_flickering):
    """Updates each mirror's share of missed copies from a look's tallies. Each share is of the last few copies, or of
    all in this look. So a whole comes before its part. Behind a mirror that has stopped, only its neighbours' copies
    place losses, and all probes count; but not in one of its gaps."""
    for is_part in range(2):
        for tally in tallies:
            node, what = divmod(signed(tally["key"]), TALLIES)
            if not 0 <= node < len(totals):
                continue
            if is_part:
                totals[node, what] += tally["probes"]
            size, what = divmod(what, FOR_LARGE)
            for ratio in range(len(RATIOS) * (size < 2)):
                if what == RATIOS[ratio][is_part]:
                    kept = 1.0 if is_part else COPIES_KEPT / (COPIES_KEPT + tally["probes"])
                    own = sums[node, size, ratio]
                    own[0], own[1] = kept * own[0], kept * own[1]
                    own[is_part] += tally["probes"]
                    shares[node, size, ratio] = own[1] / own[0]
                    by_policer = shares[node, size, ANY_COPY] - shares[node, size, LONE_COPY]
                    is_stopped = by_policer >= 1 - TINY_SHARE and not is_flickering[node]
                    in_view[node, size] = (
                        1 if by_policer <= LOSSY_MIRROR or is_stopped else max(1 - by_policer, TINY_SHARE)
                    )
                    if is_flickering[node] and shares[node, size, ANY_COPY] > DARK_SHARE:
                        in_view[node, size] = IN_GAP_SHARE


@hot
def _note_measured(tallies, measured_at, measured_since, sent_at):
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if 0 <= node < len(measured_at) and what in (DUE, DUE + FOR_LARGE):
            if sent_at > max(measured_at[node, 0], measured_at[node, 1]) + SILENT_S:
                measured_since[node] = sent_at
            measured_at[node, what // FOR_LARGE] = max(measured_at[node, what // FOR_LARGE], sent_at)


@hot
def _note_mended(tallies, odds):
    """Adds to the running odds that each mirror works again. A look's tallies are all added before it is bounded."""
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if 0 <= node < len(odds) and what in (DUE, MISSED):
            odds[node] += tally["probes"] * (CAME_ODDS if what == DUE else MISSED_ODDS - CAME_ODDS)
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if 0 <= node < len(odds) and what == DUE:
            odds[node] = min(max(odds[node], 0.0), 2 * HEALTHY_ODDS)


@hot
def _add_to_span(tallies, sums):
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        size, what = divmod(what, FOR_LARGE)
        for ratio in range(RUN_END * (size < 2 and 0 <= node < len(sums))):
            for is_part in range(2):
                if what == RATIOS[ratio][is_part]:
                    sums[node, ratio, is_part] += tally["probes"]


@inner
def chance_missing(shares, loss, point):
    """The chance that a probe which passed the point left no copy there. `shares` are its switch's, for its size."""
    if loss["due"][point]:  # the rest of its run measures the mirror at that very moment
        share = (loss["missed"][point] + RUN / 2 * shares[LONE_COPY]) / (loss["due"][point] + RUN / 2)
        return min(1.0, COPY_MARGIN * max(share, shares[LONE_COPY]) + 1 / COPIES_KEPT)
    if loss["missed"][point] > 1 and loss["nic"] >= 0:  # it was not copying just then, whatever loopbacks found before
        return 1.0
    is_fragile = loss["flags"] & TAIL or (loss["flags"] & SLOW_HOST and not point & 1)
    if is_fragile or (loss["flags"] & SLOW_HOST and point > loss["last"] + 1):  # then a policer alone would do it
        return 1.0
    alone = min(1.0, COPY_MARGIN * shares[ANY_COPY] + 1 / COPIES_KEPT)
    in_gaps = GAP_MARGIN * max(shares[RUN_END] - COPY_MARGIN * shares[LONE_COPY] ** 2, 0.0)
    return min(1.0, alone ** min(loss["together"], 2) + in_gaps)
