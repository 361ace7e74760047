"""A pytest plugin: a test fails if any of its simulations says something false, whatever the test itself asserts.

Only a `says falsely:` entry in `tests/known_failures/` lets a statement pass. A test that brings about what its
scenario does not say must tell the checks, with `@pytest.mark.truth.with_args(amend)`. `amend` takes the run's record
and returns a true one; `with_events` makes such a function.

`--reseed N` runs each simulation on another seed, and sets aside the tests' own assertions, which are for theirs.
"""

import re
import sys
from collections.abc import Callable, Generator
from contextlib import suppress
from dataclasses import replace
from typing import TYPE_CHECKING

import pytest
from known_bugs import KNOWN_FALSE

if TYPE_CHECKING:  # loading the lab takes seconds, which most runs of a few tests do not need
    from hopsight_lab.record.record import Record

SEEDS_APART = 10**8


def with_events(*events: dict) -> Callable[["Record"], "Record"]:
    """Adds events, written as in a scenario, that the test brings about by other means."""

    def amend(record: "Record") -> "Record":
        from hopsight_lab.record.record import Episode
        from hopsight_lab.scenario.schema import parse_event

        added = []
        for index, fields in enumerate(events, len(record.episodes)):
            event, nodes = parse_event(fields, "truth"), tuple(filter(None, [fields.get("process")]))
            end = event.at + fields.get("for", record.coverage[-1].seen_at)
            added.append(Episode(index, event, event.at, end, record.layout.place_of(event), nodes=nodes))
        return replace(record, episodes=[*record.episodes, *added])

    return amend


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--reseed", type=int, metavar="N", help="simulate on the Nth other seed; fail only on what is false"
    )


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "truth(amend): tells the checks for false statements what the test brings about")


def pytest_collection_finish(session: pytest.Session) -> None:
    if "hopsight_lab.sim.simulation" in sys.modules:
        session.config.pluginmanager.register(Listener(session.config))


class Listener:
    """Checks each run's record as the run ends, and judges the test once it is over."""

    def __init__(self, config: pytest.Config) -> None:
        self._turn, self._known, self._said = config.option.reseed, config.stash[KNOWN_FALSE], list[str]()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> Generator[None, object, object]:
        from hopsight.base.inputs import BadInput
        from hopsight_lab.sim.findings import false_statements
        from hopsight_lab.sim.pool import crash
        from hopsight_lab.sim.simulation import Simulation

        start, run, self._said = Simulation.__init__, Simulation.run, []

        def reseeded(simulation, scenario):
            start(simulation, scenario.model_copy(update={"seed": scenario.seed + self._turn * SEEDS_APART}))

        def checked(simulation, *arguments, **named):
            try:
                true = record = run(simulation, *arguments, **named)
            except Exception as error:
                # On another seed a rack may be too small to have a host that the scenario names.
                if self._turn is not None and not isinstance(error, BadInput):
                    self._said.append(str(crash()))
                raise
            for mark in item.iter_markers("truth"):
                true = mark.args[0](true)
            self._said += map(str, false_statements(true))
            return record

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Simulation, "run", checked)
            if self._turn:
                patch.setattr(Simulation, "__init__", reseeded)
            return (yield)

    @pytest.hookimpl(wrapper=True)
    def pytest_pyfunc_call(self, pyfuncitem: pytest.Function) -> Generator[None, object, object]:
        """`pytest.fail` raises no AssertionError, so it fails a test that is expected to fail too."""
        own_failures = () if self._turn is None else (Exception, pytest.fail.Exception)
        try:
            with suppress(*own_failures):
                yield
        finally:
            if complaints := self._complaints([] if self._turn else self._known.get(pyfuncitem.nodeid, [])):
                pytest.fail("\n".join(complaints), pytrace=False)
        return True

    def _complaints(self, known: list[re.Pattern]) -> list[str]:
        unknown = [said for said in self._said if not any(pattern.match(said) for pattern in known)]
        mended = [pattern for pattern in known if not any(map(pattern.match, self._said))]
        return [
            *(f"a false statement: {said}" for said in unknown),
            *(f"no longer said, so take it out of tests/known_failures/: {it.pattern}" for it in mended),
        ]
