"""A scenario's `topology_churn`, which is no event of the lab's: an operator applies each topology through the API."""

import json
import multiprocessing
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from hopsight.api.client import Client
from hopsight_lab.drill.planned_work import insist
from hopsight_lab.network.churn import edited, steps_of
from hopsight_lab.network.clos import topology_as_told
from hopsight_lab.scenario.schema import Scenario

SPAWN = multiprocessing.get_context("spawn")


class Churn:
    """Applies a scenario's changes of topology. The files are written in another process. A large one would hold up the
    threads that time the alerts."""

    def __init__(self, scenario: Scenario) -> None:
        self._files, theirs = multiprocessing.Pipe(duplex=False)
        with theirs:
            if scenario.topology_churn:
                SPAWN.Process(target=_write, args=(scenario, theirs), daemon=True).start()
            else:
                theirs.send(None)

    def apply_each(self, new_client: Callable[[], Client], sleep_until: Callable[[float], None], log: Path) -> None:
        """The log gets a line for each: the second at which it was due, and when it was sent and confirmed."""
        with self._files, new_client() as client:
            for step in iter(self._files.recv, None):
                if isinstance(step, Exception):
                    raise step
                at, text = step
                sleep_until(at)
                sent_at, done_at = time.time(), insist(partial(client.apply_topology, text, True, "drill", "", True))
                with log.open("a") as lines:
                    print(json.dumps({"due": at, "sent_at": sent_at, "confirmed_at": done_at}), file=lines)


def _write(scenario: Scenario, files: Connection) -> None:
    with suppress(BrokenPipeError):  # the drill has ended
        try:
            told = topology_as_told(scenario)
            for step in steps_of(scenario):
                files.send((step.at, edited(told, step.edits).model_dump_json().encode()))
            files.send(None)
        except Exception as error:
            files.send(error)
