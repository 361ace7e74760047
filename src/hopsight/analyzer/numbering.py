"""Finds the switches that do not number their copies, though the topology says that they do."""

import numpy as np

from hopsight.base.jit import hot
from hopsight.topology.fabric import Fabric

NO_NUMBER = 255  # the `sequence` of a copy that has none, and of one numbered copy in 256
IN_A_ROW = 6  # derived: numbered copies that are dealt out at random have it so often once in 2^48


class Numbering:
    def __init__(self, fabric: Fabric) -> None:
        self._fabric = fabric
        self._in_a_row = np.zeros(len(fabric), np.uint8)

    def add(self, records: np.ndarray) -> None:
        _count_in_a_row(records, self._in_a_row)

    def unnumbered(self) -> np.ndarray:
        """The addresses of those switches, which mean the same in every cell and version of the topology."""
        return self._fabric.address[(self._in_a_row == IN_A_ROW) & (self._fabric.erspan > 1)].astype(np.uint32)


@hot
def _count_in_a_row(records, in_a_row):
    for record in records:
        switch = record["switch"]
        in_a_row[switch] = min(in_a_row[switch] + 1, IN_A_ROW) if record["sequence"] == NO_NUMBER else 0
