"""Which probes an alert lists: those most surely harmed by its switch, at the boundary and on the leg that it gives.

That the switch is at fault does not make it the cause of every clue beside it. A neighbour may have a fault too that
has not shown enough of itself to be named, or has not shown at all. One wrong probe misleads nobody, so a list is
chosen, and judged, by the chance that two of its probes are wrong.
"""

from typing import NamedTuple

import numpy as np

from hopsight.localizer.blame import PENALTIES
from hopsight.localizer.boundaries import Clue, Symptom
from hopsight.localizer.verdict import LEAST_PROBES, Finding, Thresholds

MOST_PROBES = 40
SLIGHT_RISK = 1e-4  # up to which a list is made longer than it must be
# An alert waits only as long as loss at its rate takes to show more. A loud fault may be over in a second.
PATIENCE_S, PATIENT_SHARE, LEAST_PATIENCE_S, MOST_PATIENCE_S = 1.0, 1e-3, 0.2, 10.0
# journal/claims.md has the counts behind these.
FAULT_ODDS, RELAPSE_ODDS = 1e-3, 0.03  # that a neighbour has a fault which fits; the same if it had one just now
LEAST_LIKELIHOOD = 0.3  # no crossings quite clear a neighbour: its fault may have begun since, or be lighter
INNOCENT_SHARE = 0.4  # of a clue's `innocent`, which errs far on the high side


class Witness(NamedTuple):
    clue: Clue
    probe_id: int


def witnesses(
    finding: Finding, clues: list[Clue], blamed: set[int], thresholds: Thresholds, now: float
) -> list[Witness] | None:
    """From those `clues`. None if it is worth waiting for surer ones, or for a neighbour to be named or cleared.
    `blamed` has the switches with a known fault, and the far ends of known bad links."""
    each = max(LEAST_PROBES, MOST_PROBES // len(clues))
    offered = [Witness(clue, probe_id) for clue in clues for probe_id in clue.found.probe_ids[:each]]
    number = {id(clue): at for at, clue in enumerate(finding.inquiry.clues)}
    columns = [number[id(witness.clue)] for witness in offered]
    by_rival = _by_rivals(finding, blamed)[:, columns]
    chosen, risk = least_risky(_by_chance(finding)[columns] + by_rival.sum(axis=0), by_rival)
    patience_s = np.clip(PATIENCE_S * PATIENT_SHARE / finding.share, LEAST_PATIENCE_S, MOST_PATIENCE_S)
    is_first = finding.switch not in blamed  # or the list will seldom be shown
    if is_first and risk > np.exp(-thresholds.witnesses) and now - finding.clues[0].at < patience_s:
        return None
    return [offered[at] for at in chosen]


def least_risky(doubts: np.ndarray, by_rival: np.ndarray) -> tuple[list[int], float]:
    """Some probes, and the chance that two of them are wrong. `by_rival` has each neighbour's part in the `doubts`.
    If a neighbour harmed one probe, it harmed each other one that it could have, as likely as not."""
    chosen, risk, added = [int(doubts.argmin())], 0.0, np.zeros(len(doubts))
    while len(chosen) < min(MOST_PROBES, len(doubts)):
        added += doubts * doubts[chosen[-1]] + np.minimum(by_rival, by_rival[:, chosen[-1:]]).sum(axis=0) / 2
        added[chosen[-1]] = np.inf
        if len(chosen) >= LEAST_PROBES and risk + added.min() > SLIGHT_RISK:
            break
        chosen.append(int(added.argmin()))
        risk += added.min()
    return chosen, risk


def _by_chance(finding: Finding) -> np.ndarray:
    """For each of the inquiry's clues, the chance that a probe of it was lost to no fault, or somewhere else."""
    inquiry = finding.inquiry
    doubts = INNOCENT_SHARE * (1 - inquiry.certainty(finding.fault))
    if finding.symptom is Symptom.CORRUPTION:  # a changed probe that is then lost has two causes
        doubts += [sum(clue.path.lost_at) / clue.path.trail.sent for clue in inquiry.clues]
    return doubts


def _by_rivals(finding: Finding, blamed: set[int]) -> np.ndarray:
    """For each neighbour and clue, the chance that a fault there was the cause. Clean crossings make that less."""
    inquiry = finding.inquiry
    rivals = sorted(set().union(*(clue.possible for clue in finding.clues)) - {finding.switch, finding.peer})
    odds = np.zeros((len(rivals), len(inquiry.clues)))
    for row, rival in zip(odds, rivals, strict=True):
        theories = inquiry.about(rival)
        rarity = np.exp(PENALTIES.min() - inquiry.penalty[theories])
        others = [one for one in finding.explanation if one != finding.fault and not theories[one.theory]]
        weighed = sum(rarity @ inquiry.odds_beside(finding.fault, others, theories, scale) for scale in (1.0, 0.5))
        row += np.maximum(weighed, [LEAST_LIKELIHOOD * (rival in clue.likely) for clue in inquiry.clues])
        row *= RELAPSE_ODDS if rival in blamed else FAULT_ODDS
    return odds / (1 + 2 * odds)
