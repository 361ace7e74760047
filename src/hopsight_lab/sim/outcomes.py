"""The outcome feed of a simulated run, from the seals that its ledger took."""

import numpy as np

from hopsight.base.records import Seal
from hopsight.ledger.outcomes import Selection
from hopsight_lab.record.record import SeenOutcomes


def outcomes_of(seals: list[tuple[float, Seal]], sample: int) -> SeenOutcomes:
    """The outcomes in those seals. Each outcome is seen at the moment of its seal."""
    parts = [(np.empty(0, np.uint64), np.empty(0, np.int8), np.empty(0))]
    for at, seal in seals:
        table = Selection(sample=sample).table([seal])
        outcomes = table["outcome"].combine_chunks().indices.to_numpy()
        parts.append((table["probe_id"].to_numpy(), outcomes, np.full(len(outcomes), at)))
    probe_id, outcome, seen_at = map(np.concatenate, zip(*parts, strict=True))
    order = np.argsort(probe_id, kind="stable")
    return SeenOutcomes(probe_id[order], outcome[order], seen_at[order])
