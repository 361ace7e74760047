"""How far an api node has seen the feeds go. An etcd of the operator's own leaves no other trace of a restore."""

from pathlib import Path
from typing import NamedTuple

from hopsight.ledger.kept_number import keep_number, read_number

POSITIONS = 10**15  # as in a cursor


class Reached(NamedTuple):
    generation: int
    alerts: int
    seals: int

    @classmethod
    def read(cls, file: Path | None) -> "Reached":
        rest, seals = divmod(read_number(file), POSITIONS)
        return cls(*divmod(rest, POSITIONS), seals)

    def keep(self, file: Path | None) -> None:
        keep_number(file, (self.generation * POSITIONS + self.alerts) * POSITIONS + self.seals)

    def is_short_of(self, earlier: "Reached") -> bool:
        """Whether the ledger has gone back since, and has begun no generation for that."""
        if self.generation != earlier.generation:
            return self.generation < earlier.generation
        return self.alerts < earlier.alerts or self.seals < earlier.seals
