"""What an api node leaves for its own next start, so that it can stand in for a ledger which it has not yet read.

A node that has confirmed a pause must lend nothing, and a file on a disk that has gone back would hide that pause.
So this file is in the machine's memory, which outlasts the process and never goes back.
"""

import hmac
import os
import time
from contextlib import suppress
from pathlib import Path

from pydantic import BaseModel

from hopsight.base.config import Config
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.ledger.repairs.known_works import WorksReading
from hopsight.security.files import PRIVATE, write_whole
from hopsight.status.tracker import LastRead

MEMORY = Path("/dev/shm")
RENEW_S = 5.0  # chosen: only the time and the maintenance's countdown change meanwhile
GOOD_FOR_S = 600.0  # chosen: longer than a restart. After more, the node may have run on another machine meanwhile


class Knowledge(BaseModel):
    read: LastRead
    alert_events: int  # that the node had read
    losses: list[Generation]  # which a page's labels name
    works: WorksReading | None
    at: float  # by the monotonic clock, which all of a machine's processes share

    @property
    def alerts(self) -> AlertState:
        """A state without alerts, in which new ones get the labels that they will have in the ledger."""
        return AlertState(self.alert_events, lineage=Lineage((Generation(), *self.losses)))

    @property
    def works_now(self) -> WorksReading | None:
        left_s = {span: s + self.at - time.monotonic() for span, s in self.works.left_s.items()} if self.works else {}
        return self.works and self.works.model_copy(update={"left_s": left_s})

    @property
    def gist(self) -> tuple:
        works = self.works and (self.works.works, self.works.ended)
        return self.read.stamp, self.read.has_room, self.alert_events, self.losses, works


class HandedOn:
    """Callers take turns. Without a usable file, a node that restarts waits for the ledger."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._kept: Knowledge | None = None

    @classmethod
    def of(cls, config: Config, node: str) -> "HandedOn":
        """Clusters that share a machine get different files."""
        name = hmac.new(config.secret(), os.fsencode(config.state_dir.absolute() / node), "sha256").hexdigest()
        return cls(MEMORY / f"hopsight-{name[:32]}")

    def take(self) -> Knowledge | None:
        with suppress(OSError, ValueError), self._path.open("rb") as file:
            if os.fstat(file.fileno()).st_uid == os.getuid():  # anyone may write in that folder
                found = Knowledge.model_validate_json(file.read())
                return found if 0 <= time.monotonic() - found.at < GOOD_FOR_S else None
        return None

    def keep(self, known: Knowledge) -> None:
        if not (self._kept and self._kept.gist == known.gist and known.at < self._kept.at + RENEW_S):
            self._kept = known
            with suppress(OSError):
                write_whole(self._path, known.model_dump_json().encode(), PRIVATE)

    def withdraw(self) -> None:
        self._kept = None
        with suppress(OSError):
            self._path.unlink()
