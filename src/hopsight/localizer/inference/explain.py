"""Explains some losses by the few causes that fit them best: a Poisson mixture, with a cost for each cause used."""

import heapq
import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner, kernel
from hopsight.localizer.inference.work import PER_GAIN, PER_STEP

MOST_CAUSES, MOST_STEPS, FIRST_TRIES = 24, 80, 3
MANY_ENTRIES = 10_000  # measured: ten times what a lone fault gives
BARRED = 1e9  # the cost of a cause that is to be left out
SETTLED = 0.005  # about what one more step would add to the log likelihood


class Mixture(NamedTuple):
    """Cause c has the entries `starts[c]:starts[c + 1]` of `rows` and `chances`. Its rate at a row is that chance times
    its count of losses."""

    starts: np.ndarray
    rows: np.ndarray
    chances: np.ndarray
    costs: np.ndarray
    weights: np.ndarray  # how many losses each row is
    floors: np.ndarray  # each row's rate with none of these causes
    work: np.ndarray  # what is left; see work.py. Once it is spent no more causes are tried


@inner
def _entries(mixture, cause):
    """The range of a cause's entries. It is unsigned, since Numba would check each signed index for being negative."""
    return range(np.uint64(mixture.starts[cause]), np.uint64(mixture.starts[cause + 1]))


@inner
def _row(mixture, at):
    return np.uint64(mixture.rows[at])


@inner
def _ceiling(mixture, used, rates, growth, most):
    """An upper bound on the score of any counts. Were each row's rate raised by the most that any of its causes is
    about to grow, no cause would gain by growing: that is a solution of the dual problem."""
    ceiling = 0.0
    for row in range(len(rates)):
        most[row] = 1.0
    for cause in used:
        ceiling -= mixture.costs[cause]
        for at in _entries(mixture, cause):
            most[_row(mixture, at)] = max(most[_row(mixture, at)], growth[cause])
    for row in range(len(rates)):
        rate = rates[row] * most[row]
        ceiling += mixture.weights[row] * (math.log(rate) - 1 + mixture.floors[row] / rate)
    return ceiling


@kernel
def settle(mixture, counts, used, rates, to_beat):
    """Fits the counts of the causes in use by expectation-maximization. Returns the log likelihood less their costs,
    and leaves each row's rate in `rates`. It gives up, with no score, once it is certain not to beat that one."""
    score, moved, shares, growth = 0.0, np.inf, np.empty(len(rates)), np.empty(len(counts))
    for step in range(MOST_STEPS + 1):
        for row in range(len(rates)):
            rates[row] = mixture.floors[row]
        mixture.work[0] -= 2 * PER_STEP * len(rates)
        for cause in used:
            count = counts[cause]
            mixture.work[0] -= PER_STEP * (mixture.starts[cause + 1] - mixture.starts[cause])
            for at in _entries(mixture, cause):
                rates[_row(mixture, at)] += count * mixture.chances[at]
        if step == MOST_STEPS or moved < SETTLED:
            break
        moved = 0.0
        for row in range(len(rates)):
            shares[row] = mixture.weights[row] / rates[row]
        for cause in used:
            owned = 0.0
            for at in _entries(mixture, cause):
                owned += shares[_row(mixture, at)] * mixture.chances[at]
            moved, counts[cause] = moved + counts[cause] * (owned - 1) ** 2, max(counts[cause] * owned, 1e-9)
            growth[cause] = owned
        is_checked = to_beat > -np.inf and step > 0 and step & step - 1 == 0
        if is_checked and _ceiling(mixture, used, rates, growth, shares) < to_beat:
            return -np.inf
    for row in range(len(rates)):
        score += mixture.weights[row] * math.log(rates[row])
    for cause in used:
        score -= counts[cause] + mixture.costs[cause]
    return score


@inner
def _pay_for_gain(mixture, cause):
    mixture.work[0] -= PER_GAIN * (mixture.starts[cause + 1] - mixture.starts[cause])


@inner
def _most_gain(mixture, cause, shares):
    """A bound on `gain_of`, by Jensen's inequality, for a fraction of its cost. `shares` are weights over rates."""
    weight = growth = 0.0
    for at in _entries(mixture, cause):
        weight += mixture.weights[_row(mixture, at)]
        growth += shares[_row(mixture, at)] * mixture.chances[at]
    return weight * (math.log(growth) - 1 + 1 / growth) if growth > 1 else 0.0


@hot
def gain_of(mixture, cause, rates):
    """What adding the cause would gain if no other cause gave way, and its count then."""
    count = 1e6
    _pay_for_gain(mixture, cause)
    for _ in range(4):
        owned = 0.0
        for at in _entries(mixture, cause):
            rate = count * mixture.chances[at]
            owned += mixture.weights[_row(mixture, at)] * rate / (rate + rates[_row(mixture, at)])
        count = owned
    gain = -count
    for at in _entries(mixture, cause):
        gain += mixture.weights[_row(mixture, at)] * math.log1p(count * mixture.chances[at] / rates[_row(mixture, at)])
    return gain, count


@kernel
def prune(mixture, counts):
    """Drops each cause, but 0, that is not worth its cost. Returns the score and the rates."""
    rates, spare = np.zeros(len(mixture.floors)), np.zeros(len(mixture.floors))
    used = np.flatnonzero(counts)
    score = settle(mixture, counts, used, rates, -np.inf)
    for cause in used[np.argsort(counts[used])]:
        fewer, without_it = counts.copy(), used[used != cause]
        fewer[cause] = 0
        other = -np.inf if cause == 0 or mixture.work[0] <= 0 else settle(mixture, fewer, without_it, spare, score)
        if other > score:
            score, counts[:], rates[:], used = other, fewer, spare, without_it
    return score, rates


@kernel
def grow(mixture, counts, most):
    """Adds causes other than 0, the most promising first, for as long as that explains more. Returns the score."""
    rates, spare, failures = np.zeros(len(mixture.floors)), np.zeros(len(mixture.floors)), 0
    used = np.flatnonzero(counts)
    score = settle(mixture, counts, used, rates, -np.inf)
    if mixture.work[0] <= 0:
        return score
    # A gain only falls as others are added, so the last one worked out is a bound. It is fresh until the next is added.
    bounds, guesses, added = [(0.0, 0, 0)][:0], np.zeros(len(counts)), 0
    shares, most_shortfall = mixture.weights / rates, 0.0
    for cost in mixture.costs:
        most_shortfall = max(most_shortfall, cost / 2 * (cost < BARRED))
    for cause in range(1, len(counts)):
        if counts[cause]:
            continue
        if mixture.costs[cause] - _most_gain(mixture, cause, shares) > most_shortfall + SETTLED:
            _pay_for_gain(mixture, cause)  # the search would end before it came to this one, as it would to most
        else:
            gain, guesses[cause] = gain_of(mixture, cause, rates)
            bounds.append((mixture.costs[cause] - gain, cause, added))
    heapq.heapify(bounds)
    while bounds and failures < 3 and len(used) < most and mixture.work[0] > 0:
        shortfall, cause, worked_out_at = heapq.heappop(bounds)
        if shortfall > min(mixture.costs[cause], 100.0) / 2:
            break
        if worked_out_at < added:
            gain, guesses[cause] = gain_of(mixture, cause, rates)
            heapq.heappush(bounds, (mixture.costs[cause] - gain, cause, added))
            continue
        more = counts.copy()
        more[cause] = guesses[cause] + 1e-9
        with_it = np.sort(np.append(used, cause))
        other = settle(mixture, more, with_it, spare, score)
        if other > score:
            score, counts[:], rates[:], used, added = other, more, spare, with_it, added + 1
        else:
            failures += 1
    return prune(mixture, counts)[0]


@kernel
def _replace(mixture, with_it):
    """The best that can be had by putting other causes in the place of cause 0, and its counts. Each of the few that
    fit its losses best is tried first, before the causes in use can spread over them."""
    rates, gains, guesses = prune(mixture, with_it)[1], np.full(len(with_it), -np.inf), np.zeros(len(with_it))
    before = rates.copy()
    for at in range(mixture.starts[1]):
        row = mixture.rows[at]
        rates[row] = max(rates[row] - with_it[0] * mixture.chances[at], mixture.floors[row])
    for cause in range(1, len(with_it)):
        gain, guesses[cause] = gain_of(mixture, cause, rates)
        if guesses[cause] > 1e-3:  # what it would gain anyway, from other losses, makes it no rival
            gains[cause] = gain - gain_of(mixture, cause, before)[0] - mixture.costs[cause] * (with_it[cause] == 0)
    best, without = -np.inf, with_it
    for cause in np.argsort(-gains)[:FIRST_TRIES]:
        counts = with_it.copy()
        counts[cause], counts[0] = counts[cause] + guesses[cause], 0
        score = grow(mixture, counts, MOST_CAUSES + FIRST_TRIES**2)
        if score > best:
            best, without = score, counts
    return best, without


@kernel
def _split(mixture, with_it, tries):
    """The best that can be had without the causes that share most of cause 0's losses. A wide cause is the best single
    step, and then leaves no room for the several narrow ones that would fit better together."""
    is_own, counts, costs = np.zeros(len(mixture.floors)), with_it.copy(), mixture.costs.copy()
    is_own[mixture.rows[: mixture.starts[1]]], best, best_counts = 1, -np.inf, with_it
    for _ in range(tries):
        shared = np.zeros(len(counts))
        for cause in np.flatnonzero(counts):
            for at in range(mixture.starts[cause], mixture.starts[cause + 1]):
                shared[cause] += is_own[mixture.rows[at]] * counts[cause] * mixture.chances[at]
        shared[0] /= FIRST_TRIES
        wide = shared.argmax()
        if wide == 0:
            break
        mixture.costs[wide], counts[wide], counts[0] = BARRED, 0, counts[0] + 1
        score = grow(mixture, counts, MOST_CAUSES)
        if score > best:
            best, best_counts = score, counts.copy()
    mixture.costs[:] = costs
    return best, best_counts


@kernel
def _take_over(mixture, counts):
    """Cause 0 takes the place of each cause that could have lost nothing else."""
    is_own = np.zeros(len(mixture.floors), np.bool_)
    is_own[mixture.rows[: mixture.starts[1]]] = True
    for cause in np.flatnonzero(counts):
        if is_own[mixture.rows[mixture.starts[cause] : mixture.starts[cause + 1]]].all():
            counts[0], counts[cause] = counts[0] + counts[cause], 0
    counts[0] = max(counts[0], gain_of(mixture, 0, mixture.floors)[1] / 2 + 1e-9)


@kernel
def compare(mixture, crowding):
    """Returns by how much the best explanation with cause 0 beats the best without it; the counts of the two; and each
    row's rate in the first. Each is a start for the other, so that they differ only where cause 0 matters. If the work
    runs out, a better explanation without it may have been missed, so it beats none. The more `crowding`, the fewer
    starts are tried."""
    with_it, own = np.zeros(len(mixture.costs)), gain_of(mixture, 0, mixture.floors)[1] + 1e-9
    best_without, without = grow(mixture, with_it, MOST_CAUSES), with_it.copy()
    with_it[0] = own
    best_with, rates = prune(mixture, with_it)
    is_left_few = with_it[0] < FIRST_TRIES  # too few losses for any proof
    if mixture.work[0] <= 0 or (is_left_few and len(mixture.rows) > (1 - crowding) * MANY_ENTRIES):
        return min(best_with - best_without, 0.0), with_it, without, rates
    best_with = replaced_at = grow(mixture, with_it, MOST_CAUSES)
    tries = FIRST_TRIES - int(crowding * (FIRST_TRIES - 1))
    for _ in range(tries):
        before = best_with + best_without
        score, counts = _split(mixture, with_it, tries)
        if score > best_with:
            best_with, with_it = score, counts
        score, counts = _replace(mixture, with_it)
        if score > best_without:
            best_without, without = score, counts
        counts, replaced_at = without.copy(), best_with
        _take_over(mixture, counts)
        prune(mixture, counts)
        score = grow(mixture, counts, MOST_CAUSES)
        if score > best_with:
            best_with, with_it = score, counts
        is_settled = best_with + best_without < before + 1 or not -3 * FIRST_TRIES < best_with - best_without < 20
        if is_settled or mixture.work[0] <= 0:
            break
    # The last word is the rivals', or cause 0 would be credited with what that last search found for other losses.
    if best_with > max(replaced_at + 1, best_without) and mixture.work[0] > 0:
        score, counts = _replace(mixture, with_it)
        if score > best_without:
            best_without, without = score, counts
    margin = min(best_with - best_without, np.inf if mixture.work[0] > 0 else 0.0)
    return margin, with_it, without, prune(mixture, with_it)[1]
