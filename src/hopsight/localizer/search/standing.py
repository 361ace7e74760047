"""A proved link or line chip stays the fault's place until its table belies that.

The best fit to a short count wanders. It widens to the whole switch for losses whose port no copy shows, or for a few
strays, and it narrows to the link by which a chip is being probed.
"""

from collections.abc import Sequence

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import changed
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import take
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.elsewhere import may_be_there, ports_of_part
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.fit import probed_by, size_of
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.tuning import LEAST_EVENTS, PRECISE_ODDS, RIVAL_ODDS, SMALL_SHARE, TINY_SHARE
from hopsight.topology.graph import NONE


def weigh_in_place(
    evidence: Evidence, faults: Sequence[Followed], best: Weighing, rows: np.ndarray, work: np.ndarray, now: float
) -> Weighing | None:
    """The best fit's losses as those of the first of the switch's `faults`; None if they may be another fault's."""
    first, known = faults[0], evidence.known
    part, fit = first.fault, best.fault
    is_settled = part["slot"] >= BY_CHIP and (first.proof is None or part["precise"] > PRECISE_ODDS)
    if not is_settled or QUEUE in (part["pattern"], fit["pattern"]) or fit["mode"] != part["mode"]:
        return None
    is_on = np.isin(best.own_hops["ports"][:, part["slot"] & 1], ports_of_part(known.places, part))
    if fit["slot"] & ~1 < part["slot"] & ~1 and (fit["slot"] < BY_CHIP or part["slot"] >= BY_PORT):
        stands = _has_only_strays(evidence, faults, best, is_on) and not Findings(evidence, part, now).loses_beside
    elif part["slot"] < BY_PORT <= fit["slot"] and is_on.all() and (first.took_several_links or first.proof is None):
        stands = not Findings(evidence, fit, now).of["link"].shown
    else:
        return None
    if not stands:
        return None
    fault = changed(fit, place=part["place"], slot=part["slot"], port=part["port"], precise=RIVAL_ODDS)
    lost = sum(size_of.py_func(loss, fit["pattern"]) for loss in best.rows["loss"][is_on])
    fault["rate"], is_kept = min(lost / max(probed_by(known.places, fault), 1), 1), np.ones(len(rows), bool)
    is_kept[best.numbers[~is_on & (best.shares > 0.5)]] = False
    return weigh(known, fault, take(rows, is_kept), work)


def _has_only_strays(evidence: Evidence, faults: Sequence[Followed], best: Weighing, is_on: np.ndarray) -> bool:
    """Whether hardly any of a wider fit's losses are surely away from the parts that are known to be faulty."""
    events, is_away = best.own_events, np.ones(len(best.rows), bool)
    for followed in faults:
        if followed is faults[0] or followed.is_part:
            is_away &= ~may_be_there(evidence.places, followed.fault, best.rows)
    on, away, port = events @ is_on, events @ is_away, faults[0].fault["port"]
    is_dead = port != NONE and evidence.links.table["state"][port] == State.dead  # so loopbacks go round it
    is_shown = is_dead or on >= LEAST_EVENTS - 1
    return bool(is_shown and away < min(max(LEAST_EVENTS, TINY_SHARE * on), SMALL_SHARE * on))
