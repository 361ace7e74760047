"""How many marked probes a second each suspect gets on its way to a first page."""

from collections import Counter
from collections.abc import Mapping, Sequence

from hopsight.localizer.search.trial import Trial
from hopsight.localizer.tuning import FULL_RATE, WATCH_RATE

NEW_PAGE_RATE = 1.5 * FULL_RATE  # measured: for a trial that is likely to page; twice this if it is all but sure to
THRIFTY_LOSSES = 12  # measured: a second, while probes are short. Faster ones would mostly come after the proof
SPARE_MARGIN = 2  # chosen: times the thrifty rates, at most, among many faults


def rates_for_pages(
    wanted: Mapping[int, float],
    trials: Mapping[int, Trial],
    area_of: Sequence[int],
    most: float,
    are_many: bool = False,
) -> dict[int, float]:
    """Shares out at `most` so many among the suspects, by node.

    One cause can make suspects of a whole pod. There, those that have lost marked probes share what two would get, and
    the others what one would. If that is still too much, each first gets a thrifty rate, which falls with its loss."""
    groups = {node: (area_of[node], trials[node].is_promising) for node in wanted}
    sizes = Counter(groups.values())
    shares = {node: (1 + trials[node].is_sure) * min((1 + it[1]) / sizes[it], 1) for node, it in groups.items()}
    rates = {node: min(wanted[node], NEW_PAGE_RATE * share) for node, share in shares.items()}
    total = sum(rates.values())
    if are_many:  # what is spared then leaves the machines time to weigh
        most = min(most, SPARE_MARGIN * sum(min(rate, _thrifty_rate(trials[node])) for node, rate in rates.items()))
    if total <= most:
        return rates
    thrifty = {node: min(rate, _thrifty_rate(trials[node])) for node, rate in rates.items()}
    if (least := sum(thrifty.values())) > most:
        return {node: rate * most / least for node, rate in thrifty.items()}
    return {node: rate + (rates[node] - rate) * (most - least) / (total - least) for node, rate in thrifty.items()}


def _thrifty_rate(trial: Trial) -> float:
    if trial.lead is None or not trial.is_promising:
        return 2 * WATCH_RATE
    return min(THRIFTY_LOSSES / float(trial.lead["rate"]), FULL_RATE)
