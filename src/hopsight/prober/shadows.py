"""Counts what became of the shadows (`cluster/shadows.py`), and tells the localizers."""

from collections import deque
from collections.abc import Iterator

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import CHANGED, LOST, PROMPT, QUEUED, UNSENT
from hopsight.cluster.shadows import END, LONE, PASSED, SENT, SEVERAL, SHADOW, SHADOW_KEYS, WHOLE, Shadowed
from hopsight.plan.rounds import FOLLOW_UP, SWITCHES, Plan, aim, key_of
from hopsight.plan.site import Site
from hopsight.prober.rows import Round
from hopsight.topology.graph import NONE

SETTLED_S = 0.06  # chosen: after a round, until a NIC's next replies have shown whether it was stalled
LEAST_ENDS = 3  # chosen: of a segment's short runs in one round; the promised loss takes a quarter of one
SPOILT_SHARE = 0.25  # chosen: a segment that loses more of its runs has met a shut link or a policer
SAMPLED_RUNS = 24  # chosen: of a segment's in one round, those whose ways are told


def are_shadows(segments: np.ndarray) -> np.ndarray:
    return np.asarray((segments["purpose"] == FOLLOW_UP) & (segments["key"] >= SHADOW_KEYS))


class ShadowRounds(deque[Round]):
    """The rounds with shadows that have been looked over, and not yet reported."""

    def note(self, sent: Round) -> None:
        if are_shadows(sent.plan.segments).any():
            self.append(sent)

    def settled(self, site: Site, slow_at: np.ndarray, now: float) -> Iterator[dict[int, Shadowed]]:
        """Each settled round's counts, by the cell that ordered its shadows.

        A round is left out if the prober may have lost its replies itself, or if the topology has changed since.
        So are the probes for a NIC that was `slow_at` a recent time: their loss would not be known yet.
        """
        while self and now - self[0].ended_at > SETTLED_S:
            sent = self.popleft()
            if sent.plan.topology == site.fabric.fingerprint and not (sent.void or sent.has_overflowed):
                states = sent.states(len(sent.rows))
                states[slow_at[sent.rows["nic"].clip(NONE)] > now - 1] = UNSENT
                cells, age_s = {*_cells_of(sent.plan.segments).tolist()} - {NONE}, now - sent.ended_at
                yield {cell: Shadowed(shadows_of(site, sent.plan, states, cell), age_s) for cell in sorted(cells)}


def shadows_of(site: Site, plan: Plan, states: np.ndarray, cell: int = 0) -> np.ndarray:
    routing = site.graph, *site.routing.left(plan.avoided)
    return np.asarray(_sum_up(*routing, plan.segments, _cells_of(plan.segments) == cell, states))


def _cells_of(segments: np.ndarray) -> np.ndarray:
    """For each segment, the cell that ordered it if it is of shadows, or else NONE."""
    return np.where(are_shadows(segments), segments["ordered_by"].clip(0), NONE)


@inner
def _fate(states):
    """The pattern of loss in one run. NONE if it says nothing, since its host was slow or silent, or it was not
    sent."""
    lost = last_answered = 0
    for place, state in enumerate(states):
        if PROMPT <= state <= QUEUED:
            last_answered = place + 1
        elif state in (LOST, CHANGED):
            lost += 1
        else:
            return NONE
    if not lost:
        return SENT
    if lost == len(states):
        return WHOLE
    if last_answered + lost == len(states):
        return END
    return LONE if lost == 1 else SEVERAL


@kernel
def _sort_out_ends(fates, row):
    """Keeps a lost end of a run as a policer's sign only if there are many. Chance takes the end of a short run of
    loopbacks as often as its start. Only far more ends show a policer."""
    if row["kind"] == SWITCHES and row["run"] == 2 and (fates == END).sum() < LEAST_ENDS + 2 * (fates == LONE).sum():
        fates[fates == END] = LONE


@kernel
def _sum_up(graph, is_open, is_usable, segments, is_shadow, states):
    """Every run that lost a probe, and a sample of all. One outage takes many runs in a row, and counts once."""
    found, filled, start = np.zeros(2 * segments["runs"][is_shadow].sum(), SHADOW), 0, 0
    for number, row in enumerate(segments):
        size, runs = signed(row["run"]), signed(row["runs"])
        fates = np.full(runs * is_shadow[number], NONE)
        for run in range(len(fates)):
            fates[run] = _fate(states[start + run * size : start + (run + 1) * size])
        _sort_out_ends(fates, row)
        is_spoilt = ((fates == WHOLE) | (fates == END)).sum() > max(SPOILT_SHARE * len(fates), 1.0)
        if is_spoilt:
            fates[(fates != SENT) & (fates != END)] = NONE
        fates[np.flatnonzero(fates == END)[2 * LEAST_ENDS :]] = NONE  # more would show no more
        told, start = np.flatnonzero(fates != NONE), start + runs * size
        first, sampled = len(told) - min(len(told), SAMPLED_RUNS), min(len(told), SAMPLED_RUNS)
        for turn in range(len(told)):
            run = signed(told[turn])
            is_lost = fates[run] != SENT and not (run > 0 and fates[run - 1] == fates[run] == WHOLE)
            for is_sample in range(int(not is_lost), 1 + int(turn >= first)):
                shadow, filled = found[filled], filled + 1
                shadow["nic"], shadow["hops"] = aim(graph, is_open, is_usable, row, key_of(row, run), shadow["path"])
                shadow["run"], shadow["traffic"], shadow["large"] = size, row["traffic"], row["large"]
                shadow["fate"], shadow["runs"] = fates[run], 1.0
                if is_sample:
                    shadow["fate"], shadow["runs"] = PASSED if is_spoilt else SENT, len(told) / sampled
    return found[:filled].copy()
