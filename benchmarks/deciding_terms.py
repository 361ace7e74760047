"""Which terms of the check before an alert ever decide anything.

Each weighing that has enough losses is checked again without each term in turn. A term is an `if`, or one operand of
`and`, `or`, `&` or `|`, in the functions of CHECKED. The runs themselves do not change.
Two terms may stand in for each other, so those that match the pattern TERMS_TOGETHER are also left out all at once.

    TERMS_OUT=FOLDER pytest -p deciding_terms tests/localizer tests/lab/sim
    TERMS_OUT=FOLDER python benchmarks/deciding_terms.py sweep run OUT production:1-8
    python benchmarks/deciding_terms.py report FOLDER
"""

import ast
import importlib
import inspect
import json
import os
import re
import sys
import warnings
from collections import defaultdict
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

CHECKED = {  # by module, besides all of `doubts`. Only that calls them
    "located": ["is_placed", "_are_not_far_ends", "_are_not_one_neighbours", "_are_not_further_on", "_are_inside"],
    "link_faults": ["may_be_on_more_links", "is_left_to_far_end"],
    "look_alikes": ["is_like_a_deep_queue", "may_still_forward", "rests_on_unwitnessed_runs"],
    "stopped": ["may_be_flapping", "is_switched_off", "were_bound_for_the_dead", "were_lost_with_their_pod"],
    "policed": ["may_be_policed"],
    "outages": ["is_no_policer"],
}
AGAIN_S = 0.25  # a switch whose weighings meet the same terms is looked into no more often


class Terms(ast.NodeTransformer):
    """Passes each term of a function through `_term`, with the value that leaves it without effect."""

    def __init__(self, function: str) -> None:
        self.function = function

    def term(self, node: ast.expr, neutral: bool) -> ast.expr:
        name = f"{self.function}: [{neutral}] {ast.unparse(node)}"
        return ast.Call(
            ast.Name("_term", ast.Load()), [ast.Constant(name), ast.Constant(neutral), self.split(node)], []
        )

    def split(self, node: ast.expr) -> ast.expr:
        if isinstance(node, ast.BoolOp):
            node.values = [self.term(value, isinstance(node.op, ast.And)) for value in node.values]
        elif isinstance(node, ast.BinOp) and isinstance(node.op, ast.BitAnd | ast.BitOr) and not is_mask(node.right):
            node.left, node.right = (
                self.term(each, isinstance(node.op, ast.BitAnd)) for each in (node.left, node.right)
            )
        return node

    def visit_If(self, node: ast.If) -> ast.AST:
        node.test = self.term(node.test, False)
        return self.generic_visit(node)

    def visit_AugAssign(self, node: ast.AugAssign) -> ast.AST:
        if isinstance(node.op, ast.BitAnd | ast.BitOr):
            node.value = self.term(node.value, isinstance(node.op, ast.BitAnd))
        return node

    def visit_Assign(self, node: ast.Assign) -> ast.AST:
        node.value = self.split(node.value)
        return node

    def visit_Return(self, node: ast.Return) -> ast.AST:
        node.value = node.value and self.split(node.value)
        return node


def is_mask(node: ast.expr) -> bool:
    return isinstance(node, ast.Constant) or (isinstance(node, ast.Name) and node.id.isupper())


class Census:
    def __init__(self, folder: Path) -> None:
        self.folder, self.without = folder, list[str]()
        self.together = re.compile(os.environ.get("TERMS_TOGETHER", "^$"))
        self.met: dict[str, None] = {}  # the terms that had an effect on their own expression
        self.results: dict[tuple, Any] | None = None  # of the calls so far for this weighing
        self.looked_at: dict[tuple, float] = {}
        self.found: dict[tuple, list[float]] = {}  # by term, effect, switch and peer: count, first and last time

    def term(self, name: str, neutral: bool, value: Any) -> Any:
        if name in self.without:
            return np.full(value.shape, neutral) if isinstance(value, np.ndarray) else neutral
        if not self.without and ((value != neutral).any() if isinstance(value, np.ndarray) else bool(value) != neutral):
            self.met[name] = None
        return value

    def remembered(self, function: Callable, is_checked: bool) -> Callable:
        def call(*args: Any, **named: Any) -> Any:
            is_changed = is_checked and any(name.startswith(function.__name__) for name in self.without)
            if self.results is None or is_changed or named:
                return function(*args, **named)
            key = (function, *(key_of(arg) for arg in args))
            if key not in self.results:
                self.results[key] = function(*args), args  # holding the arguments keeps their ids unique
            return self.results[key][0]

        return call

    def checking(self, check: Callable) -> Callable:
        def checked(evidence: Any, weighing: Any, now: float) -> Any:
            self.met, self.results = {}, {}
            try:
                verdict = check(evidence, weighing, now)
                self._look_into(check, evidence, weighing, now, verdict)
                return verdict
            finally:
                self.without, self.results = [], None

        return checked

    def _look_into(self, check: Callable, evidence: Any, weighing: Any, now: float, verdict: Any) -> None:
        site, fault, is_proof = evidence.site, weighing.fault, hasattr(verdict, "rows")
        switch, met = site.name_of(int(fault["node"])), tuple(self.met)
        if 0 < now - self.looked_at.get((switch, met), -np.inf) < AGAIN_S:
            return
        self.looked_at[switch, met] = now
        is_link = fault["port"] >= 0 and site.graph.far_port[fault["port"]] >= 0
        peer = site.name_of(int(site.graph.peer[fault["port"]])) if is_link else ""
        effects = {"": "proof"} if is_proof else {}
        trials = {name: [name] for name in met} | {"together": [*filter(self.together.search, met)]}
        for name, self.without in filter(itemgetter(1), trials.items()):
            try:
                with warnings.catch_warnings(action="error"):
                    other = check(evidence, weighing, now)
            except Exception:  # the term guards the code after it
                effects[name] = "guards"
                continue
            if hasattr(other, "rows") != is_proof:
                effects[name] = "allows" if is_proof else "stops"
            elif is_proof and not np.array_equal(other.rows["at"], verdict.rows["at"]):
                effects[name] = "lists"
            else:
                effects[name] = "met"
        for name, effect in effects.items():
            seen = self.found.setdefault((name, effect, switch, peer), [0, now, now])
            seen[0], seen[2] = seen[0] + 1, now

    def write(self, scenario: Any = None) -> None:
        events = (
            [event.model_dump(mode="json", exclude_defaults=True) for event in scenario.events] if scenario else None
        )
        test = os.environ.get("PYTEST_CURRENT_TEST", "").removesuffix(" (call)").removesuffix(" (teardown)")
        run = {"test": test, "seed": scenario and scenario.seed, "events": events}
        if self.found:
            with (self.folder / f"{os.getpid()}.jsonl").open("a") as file:
                print(json.dumps(run | {"found": [[*key, *seen] for key, seen in self.found.items()]}), file=file)
        self.found, self.looked_at = {}, {}


def key_of(arg: Any) -> Any:
    if isinstance(arg, np.void) or (isinstance(arg, np.ndarray) and arg.dtype.names is None):
        return arg.tobytes()
    return arg if isinstance(arg, int | float | np.generic) else id(arg)


def rewrite(function: Callable, census: Census) -> Callable:
    names, tree = function.__globals__, Terms(function.__name__).visit(ast.parse(inspect.getsource(function)))
    names["_term"] = census.term
    exec(compile(ast.fix_missing_locations(tree), f"<{function.__name__}>", "exec"), names)
    return names[function.__name__]


def install() -> Census:
    from hopsight.localizer.inference import doubts, proof
    from hopsight_lab.sim.simulation import Simulation

    census, check, checked = Census(Path(os.environ["TERMS_OUT"])), proof.check, dict[Callable, Callable]()
    census.folder.mkdir(parents=True, exist_ok=True)
    for name in (*CHECKED, "doubts", "proof"):
        names = vars(importlib.import_module(f"hopsight.localizer.inference.{name}"))
        for key, value in [pair for pair in names.items() if inspect.isfunction(pair[1])]:
            if key in CHECKED.get(name, ()):
                checked[value] = census.remembered(rewrite(value, census), True)
            if value.__module__ == doubts.__name__:
                names[key] = rewrite(value, census)
            elif value.__module__.startswith("hopsight.localizer") and value is not check:
                names[key] = checked.get(value) or census.remembered(value, False)
    doubts.DOUBTS = tuple((getattr(doubts, holds.__name__), wait) for holds, wait in doubts.DOUBTS)
    for module in [module for module in [*sys.modules.values()] if vars(module).get("check") is check]:
        vars(module)["check"] = census.checking(check)
    run = Simulation.run

    def run_and_write(simulation: Any, *args: Any, **named: Any) -> Any:
        try:
            return run(simulation, *args, **named)
        finally:
            census.write(simulation.scenario)

    Simulation.run = run_and_write  # type: ignore[assignment]
    return census


def pytest_load_initial_conftests(early_config: Any) -> None:
    early_config.census = install()


def pytest_runtest_teardown(item: Any) -> None:
    item.config.census.write()


def report(folder: Path) -> None:
    """For each term, the runs in which it alone stopped or allowed a proof. `bench` is hand-built evidence."""
    runs: dict[str, dict[str, set]] = defaultdict(lambda: defaultdict(set))
    for line in (line for path in folder.glob("*.jsonl") for line in path.read_text().splitlines()):
        run = json.loads(line)
        faults = [
            each for each in run["events"] or () if each["kind"] in ("loss", "blackhole", "corruption", "switch_down")
        ]
        faulty = {each.get(end) for each in faults for end in ("switch", "peer")}
        for name, effect, switch, peer, *_ in run["found"]:
            where = "bench" if run["events"] is None else "faulty" if {switch, peer} & faulty else "sound"
            runs[name][effect if effect in ("met", "lists", "guards") else f"{effect} {where}"].add(
                (run["test"], run["seed"])
            )
    for name, effects in sorted(runs.items()):
        print(name[:160], {effect: len(those) for effect, those in sorted(effects.items())}, sep="\n    ")


if __name__ == "__main__":
    if sys.argv.pop(1) == "report":
        report(Path(sys.argv[1]))
    else:
        from hopsight_lab.cli.sweep import app

        install()
        app()
