"""Records what a simulation's localizers hear, and replays it: to time them alone, and to show that a change which is
meant only to be faster leaves all that they say as it was.

    python benchmarks/replay.py record benchmarks/eighth/rollout.yaml:81201 out/rollout.tape --until 32
    python benchmarks/replay.py play out/rollout.tape --profile out/rollout.prof --since 20

Record before the change, and play after it. A tape is a pickle, so play only your own. See journal/a-cheaper-pass.md.
"""

import cProfile
import dataclasses
import hashlib
import math
import pickle
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import structlog
import typer
from pydantic import BaseModel

from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, LedgerClient, Peers
from hopsight.cluster.node import keep_freed_memory
from hopsight.localizer.node import LocalizerNode
from hopsight.plan import rates
from hopsight.plan.site import Site
from hopsight_lab.sim import simulation
from hopsight_lab.sweep.jobs import parse_jobs, scenario_of

SPAN_S = 5

app = typer.Typer(pretty_exceptions_enable=False)


def plain(value: Any) -> Any:
    """The value as nested lists, without the padding of arrays' rows."""
    match value:
        case np.ndarray() if value.dtype.names:
            return [plain(value[name]) for name in value.dtype.names]
        case np.ndarray() if value.dtype.hasobject:
            return plain(value.tolist())
        case np.ndarray():
            return [value.dtype.str, [*value.shape], hashlib.md5(value.tobytes()).hexdigest()]
        case BaseModel():
            return plain(vars(value))
        case dict():
            return plain(list(value.items()))
        case list() | tuple():
            return [plain(item) for item in value]
        case np.generic():
            return plain(value.item())
        case set() | frozenset():
            return plain(sorted(value))
        case float():
            return float(f"{value:.10g}")  # sums may be taken in another order
    return plain(vars(value)) if dataclasses.is_dataclass(value) else value


class Outside:
    """A node's peers and ledger. It notes what the node says, and passes that on to `peers`, if there are any."""

    def __init__(self, name: str, peers: Peers | None = None) -> None:
        self.name, self._peers = name, peers
        self.alive: dict[str, list[str]] = {}
        self._said: list[Any] = []

    def live(self, role: str) -> list[str]:
        return list(self._peers.live(role) if self._peers else self.alive[role])

    def send(self, role: str, name: str, message: tuple) -> None:
        self.note(role, name, message)
        if self._peers:
            self._peers.send(role, name, message)

    def note(self, *said: Any) -> None:
        self._said.append(plain(said) if self._peers else said)

    def digest(self, node: LocalizerNode) -> str:
        """A digest of what the node has said since the last, and of the work that it has counted."""
        deciders = [cell.decider for cell in node.cells.values() if cell.decider and hasattr(cell.decider, "watch")]
        work = sum(trial.cost_s for decider in deciders for trial in decider.watch.trials.values())
        said, self._said = plain([work, self._said]), []
        return hashlib.md5(repr(said).encode()).hexdigest()


class Client:
    """In a replay it has no `client`, and the answers come from the tape."""

    def __init__(self, outside: Outside, client: LedgerClient | None = None, heard: Callable = print) -> None:
        self._outside, self._client, self._heard = outside, client, heard
        self.waiting: deque[Callable[[Any], None]] = deque()

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        self._outside.note(method, args)
        self.waiting.append(then)
        if self._client:
            self._client.ask(method, *args, then=self._answered, by=by)

    def _answered(self, answer: object) -> None:
        self._heard(self, answer)
        self.waiting.popleft()(answer)


class Recorded(LocalizerNode):
    def __init__(self, site: Site, peers: Peers, *clients: LedgerClient, **named: Any) -> None:
        self.outside, self.steps = Outside(peers.name, peers), list[tuple]()
        self._clients = [Client(self.outside, client, self._note_answer) for client in clients]
        super().__init__(site, self.outside, self._clients[0], self._clients[1], **named)

    def _note_answer(self, client: Client, answer: object) -> None:
        self.steps.append((self._clients.index(client), answer))

    def tick(self, received: list[tuple[str, tuple]], now: float) -> float:
        heard = pickle.dumps((received, {role: self.outside.live(role) for role in (PROBER, ANALYZER, LOCALIZER)}))
        due_at = super().tick(received, now)
        self.steps.append((now, heard, self.outside.digest(self)))
        return due_at


@app.command()
def record(job: str, tape: Path, marked: int = rates.LEAST_MARKED, until: float = math.inf) -> None:
    """JOB is as for `hopsight sweep run`. Its topology must not change."""
    scenario, rates.LEAST_MARKED = scenario_of(parse_jobs([job])[0]), marked
    with patch.object(simulation, "LocalizerNode", Recorded):
        (run := simulation.Simulation(scenario)).run(until=until)
    steps = {name: node.steps for name, node in run.localizers.items() if isinstance(node, Recorded)}
    tape.write_bytes(pickle.dumps((scenario, marked, steps)))


@app.command()
def play(tape: Path, only: str = "", profile: Path | None = None, since: float = 0, until: float = math.inf) -> None:
    """Prints the cores that each localizer took, or `only` one. It fails at the first thing that is said otherwise."""
    keep_freed_memory()
    scenario, rates.LEAST_MARKED, steps = pickle.loads(tape.read_bytes())
    site, profiler = simulation.Simulation(scenario).site, cProfile.Profile()
    for name in [only] if only else steps:
        outside, cpu_s = Outside(name), defaultdict[int, float](float)
        clients = [Client(outside), Client(outside)]
        node = LocalizerNode(site, outside, clients[0], clients[1])
        for step in steps[name]:
            if len(step) == 2:
                clients[step[0]].waiting.popleft()(step[1])
                continue
            (now, heard, digest), at = step, step[0] - simulation.ZERO
            if at > until:
                break
            received, outside.alive = pickle.loads(heard)
            with profiler if profile and at >= since else nullcontext():
                began = time.process_time()
                node.tick(received, now)
                cpu_s[int(at // SPAN_S)] += time.process_time() - began
            if outside.digest(node) != digest:
                raise SystemExit(f"{tape}: at {at:.3f} s, {name} differs")
        cores = " ".join(f"{seconds / SPAN_S:.3f}" for span, seconds in cpu_s.items() if span >= 0)
        print(f"{tape.stem}, {name}: the same; {sum(cpu_s.values()):.1f} CPU-s; cores for each {SPAN_S} s: {cores}")
    if profile:
        profiler.dump_stats(profile)


if __name__ == "__main__":
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    with patch.object(time, "time", lambda: 1e9):  # for the times in alerts
        app()
