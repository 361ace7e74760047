"""How far an api node has seen the ledger go. An etcd of the operator's own leaves no other trace of a restore.

Each second the node writes this to the ledger, and then to its disk. Only that node raises its count of `marks`, so a
ledger that has lost one cannot grow back to hide it.
"""

from typing import NamedTuple

POSITIONS = 10**15  # as in a cursor


class Reached(NamedTuple):
    generation: int
    alerts: int
    seals: int
    marks: int = 0

    @classmethod
    def of(cls, number: int) -> "Reached":
        rest, seals = divmod(number, POSITIONS)
        rest, alerts = divmod(rest, POSITIONS)
        marks, generation = divmod(rest, POSITIONS)
        return cls(generation, alerts, seals, marks)

    @property
    def number(self) -> int:
        return ((self.marks * POSITIONS + self.generation) * POSITIONS + self.alerts) * POSITIONS + self.seals

    def is_short_of(self, earlier: "Reached") -> bool:
        """Whether the ledger has gone back since."""
        is_shorter = self.alerts < earlier.alerts or self.seals < earlier.seals
        return is_shorter or self.generation < earlier.generation or self.marks < earlier.marks
