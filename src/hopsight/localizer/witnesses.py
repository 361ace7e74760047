"""Which probes an alert lists: those most surely harmed by its switch, at the boundary and on the leg that it gives.

That the switch is at fault does not make it the cause of every clue beside it. A neighbour may have a fault too that
has not shown enough of itself to be named, or has not shown at all.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.localizer.boundaries import Clue, Symptom
from hopsight.localizer.verdict import LEAST_PROBES, Finding

MOST_PROBES = 40
RIVAL_PENALTY = 4.0  # less than any theory's: faults come in clusters, and to leave a probe off a list costs nothing
MOST_DOUBT, SAME_RIVAL = 0.02, 0.05


class Witness(NamedTuple):
    clue: Clue
    probe_id: int


def witnesses(finding: Finding, clues: list[Clue]) -> list[Witness]:
    """Of those `clues`, the probes beyond doubt, but only one for each neighbour that could have harmed them: so a
    fault there that has shown no sign spoils one entry. If that is too few for an alert, the next best are added."""
    doubt_of = dict(zip(map(id, finding.inquiry.clues), _doubts(finding).tolist(), strict=True))
    each = max(LEAST_PROBES, MOST_PROBES // len(clues))
    offered = [Witness(clue, probe_id) for clue in clues for probe_id in clue.found.probe_ids[:each]]
    chosen, spare, rivals = list[Witness](), list[Witness](), set[int]()
    for witness in sorted(offered, key=lambda witness: doubt_of[id(witness.clue)]):
        others = witness.clue.likely - {finding.switch, finding.peer}
        is_sure = doubt_of[id(witness.clue)] <= MOST_DOUBT and rivals.isdisjoint(others)
        (chosen if is_sure else spare).append(witness)
        rivals |= others if is_sure else set()
    while spare and len(chosen) < LEAST_PROBES:
        spare.sort(key=lambda witness: doubt_of[id(witness.clue)] + SAME_RIVAL * len(witness.clue.likely & rivals))
        chosen.append(spare.pop(0))
        rivals |= chosen[-1].clue.likely - {finding.switch, finding.peer}
    return chosen[:MOST_PROBES]


def _doubts(finding: Finding) -> np.ndarray:
    """For each of the inquiry's clues, the chance of another cause. A neighbour with any sign of a fault of its own
    is a rival wherever it could have been the cause, since little is known yet of what that fault harms."""
    inquiry, ends = finding.inquiry, {finding.switch, finding.peer}
    own = inquiry.rates(finding.fault)
    doubts = inquiry.innocent / (inquiry.innocent + own)
    for rival in set().union(*(clue.possible for clue in finding.clues)) - ends:
        if (theories := inquiry.about(rival)).any():
            gain, share = inquiry.best_beside(finding.fault, theories)
            rates = max(share, finding.fault.share) * inquiry.weights[theories].max(axis=0)
            doubts += rates / (rates + own + inquiry.innocent) / (1 + math.exp(RIVAL_PENALTY - gain))
    if finding.symptom is Symptom.CORRUPTION:  # a changed probe that is then lost has two causes
        doubts += [sum(clue.path.lost_at) / clue.path.trail.sent for clue in inquiry.clues]
    return doubts
