"""Asks a simulated night's questions, and holds each reassuring answer against the truth."""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

from hopsight.repair.wiring import NotFound
from hopsight.status.coverage import Picture
from hopsight_lab.answers.desk import Desk
from hopsight_lab.answers.draw import DURATION_S, Draw, draw
from hopsight_lab.answers.gnmi_desk import GnmiDesk
from hopsight_lab.answers.truth import Part, Truth, part
from hopsight_lab.gnmi.troubles import Trouble
from hopsight_lab.sim.simulation import ZERO

REASSURING = "safe", "clear", "passed", "mitigated"
FIRST_S, LAST_S = 8, DURATION_S - 8
VERIFY_AT, RESERVE_AT = (10, 17, 24), 22
VERIFY_STARTS_S = 1.5  # a prober hears of one within so long


class Answer(NamedTuple):
    seed: int
    wiring: str
    is_sound: bool  # nothing is wrong in its scenario
    at: float
    question: str  # the command
    about: str
    verdict: str
    text: str
    why_false: str | None  # only a reassuring verdict is judged


def answers_of(seed: int, files: Sequence[Path], drawing: Callable[[int, Sequence[Path]], Draw] = draw) -> list[Answer]:
    night = _Night(seed, drawing(seed, files))
    night.desk.run(night.watch)
    return night.answers


class _Night:
    """One simulated night, whose questions depend on the seed alone, so that two versions get the same."""

    def __init__(self, seed: int, drawn: Draw) -> None:
        self._seed, self._drawn, self._chance = seed, drawn, Random(f"questions {seed}")
        self.desk, self._truth = (Desk if drawn.feed_troubles is None else GnmiDesk)(drawn.scenario), Truth(drawn)
        self._changes = sorted(self._drawn.changes, key=lambda change: change.at)
        self._drains: list[tuple[float, list[str], bool]] = []  # that await their answers; and whether to reserve
        self.answers: list[Answer] = []

    def watch(self, at: float, picture: Picture) -> None:
        if isinstance(self.desk, GnmiDesk):
            self._run_feed(self.desk, at)
        self.desk.look(at, picture)
        if self._drawn.asks_about_the_past:
            self.desk.note_timeline()
            if at >= 2 * FIRST_S and at % 1 == 0:
                self._ask_about_the_past(at)
        while self._changes and self._changes[0].at <= at:
            self.desk.ledger.change_controls(self._changes.pop(0))
        if FIRST_S <= at <= LAST_S and at % 0.5 == 0:
            self._ask(at)
        if at % 0.25 == 0:
            self._drains = [each for each in self._drains if not self._is_answered(*each, at)]
        for result in self.desk.results():
            sizes = [int(size.replace(",", "")) for size in re.findall(r"([\d,]+) bytes", " ".join(result.untested))]
            since = result.at - ZERO
            why = self._truth.against_pass(
                _part(result.part), since + VERIFY_STARTS_S, since + result.seconds, min(sizes)
            )
            self._note(since, "verify", [result.part], result.verdict, result.answer, why)

    def _run_feed(self, desk: GnmiDesk, at: float) -> None:
        scenario = self._drawn.scenario
        events = [it.model_dump() for it in scenario.events if it.at <= at < it.ends_at(scenario.duration)]
        begun = (it for it in self._drawn.feed_troubles or () if it["at"] <= at)
        desk.feed.run_until(
            ZERO + at, events, [Trouble(**{name: it[name] for name in Trouble.model_fields}) for it in begun]
        )

    def _ask_about_the_past(self, at: float) -> None:
        """A span is falsely clear if any second of it would have been."""
        since, until = sorted(self._chance.sample(range(FIRST_S, int(at) + 1), 2))
        with suppress(NotFound):
            found = self.desk.between_from(terms := [self._any_hosts(), self._any_hosts()], since, until)
            why = next(
                filter(None, (self._truth.against_clear(terms, moment) for moment in range(since + 1, until))), None
            )
            self._note(at, "between --since", [*terms, f"{since}-{until}"], found.verdict, found.answer, why)

    def _ask(self, at: float) -> None:
        self._drains.append(
            (at, [*dict.fromkeys(self._any_part() for _ in range(self._chance.choice([1, 1, 2, 3])))], False)
        )
        if at == RESERVE_AT:
            self._drains.append((at, [self._link()], True))
        with suppress(NotFound):
            found = self.desk.between(terms := [self._any_hosts(), self._any_hosts()])
            self._note(at, "between", terms, found.verdict, found.answer, self._truth.against_clear(terms, at))
        for name in (self._link(), self._port()) if at in VERIFY_AT else ():
            with suppress(NotFound):
                self.desk.verify(name)
        for switch, why in self.desk.mitigated().items() if at % 1 == 0 else ():
            verdict = "mitigated" if why else "open"
            self._note(at, "mitigated", [switch], verdict, why or "", self._truth.against_mitigated(switch, at))

    def _is_answered(self, asked_at: float, parts: list[str], reserves: bool, at: float) -> bool:
        """Asks about a drain, checks any answer, and returns whether there was one. A drain is rightly safe if it was
        so at any moment between the question and the answer."""
        with suppress(NotFound):
            if not (found := self.desk.drain(parts, asked_at)):
                return False
            asked, reserved = [*map(_part, parts)], [part(work.switch, work.peer) for work in self.desk.works]
            whys = [self._truth.against_drain(asked, reserved, moment) for moment in self._truth.moments(asked_at, at)]
            self._note(asked_at, "drain-check", parts, found.verdict, found.answer, whys[0] if all(whys) else None)
            if reserves and found.verdict == "safe":
                self.desk.reserve(parts)
        return True

    def _note(self, at: float, question: str, about: list[str], verdict: str, text: str, why: str | None) -> None:
        head = self._seed, self._drawn.wiring, self._drawn.is_sound, at
        self.answers.append(
            Answer(*head, question, " ".join(about), verdict, text, why if verdict in REASSURING else None)
        )

    def _switch(self) -> str:
        """A random switch, mostly one near the troubles."""
        return self._chance.choice(self._drawn.near if self._chance.random() < 0.75 else self._truth.racks)

    def _link(self) -> str:
        while not (peers := self._truth.linked(switch := self._switch())):
            pass  # a bare rail has none
        return f"{switch}:{self._chance.choice(peers)}"

    def _port(self) -> str:
        """One of the rack's ports; or a link, if it has no host."""
        hosts = [host for host, own in self._truth.switches_of.items() if self._drawn.near[0] in own]
        return f"{self._drawn.near[0]}:{self._chance.choice(hosts)}" if hosts else self._link()

    def _any_part(self) -> str:
        return self._chance.choice([self._link] * 5 + [self._switch] * 3 + [self._port])()

    def _any_hosts(self) -> str:
        host = self._chance.choice([*self._truth.switches_of] or self._drawn.near)
        return self._chance.choice([host, host, host[:-3] + "*", self._port().partition(":")[2], self._drawn.near[0]])


def _part(name: str) -> Part:
    return part(*name.split(":"))
