"""The findings of many scenarios, as figures to read and as a file that other machines' files can be added to."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from pydantic import ConfigDict, TypeAdapter, ValidationError

from hopsight.base.inputs import BadInput
from hopsight_lab.sim.findings import HOST_PORT, LINK, Findings, Timing

_FILE = TypeAdapter(list[Findings], config=ConfigDict(ser_json_inf_nan="constants"))


def save(results: list[Findings], path: Path) -> None:
    path.write_bytes(_FILE.dump_json(results))


def load(paths: Iterable[Path]) -> list[Findings]:
    """Reads saved campaigns. A scenario that is in several files counts once."""
    results: dict[str, Findings] = {}
    for path in paths:
        try:
            results |= {result.scenario: result for result in _FILE.validate_json(path.read_bytes())}
        except (OSError, ValidationError) as error:
            raise BadInput(f"{path}: not a file that `campaign --save` wrote") from error
    return list(results.values())


def summary(results: list[Findings]) -> Iterator[str]:
    due = [timing for result in results for timing in result.timings if timing.required]
    if switches := [timing for timing in due if timing.shape != HOST_PORT]:
        counts = f"{'due':>7}{'in time':>9}{'':9}{'late':>7}{'never':>7}"
        yield f"{'':16}{counts}{'p50':>8}{'p99':>8}{'worst':>8}{'read healthy':>14}"
        for shape in sorted({timing.shape for timing in due}):
            yield _row(shape, [timing for timing in due if timing.shape == shape])
        yield _row("all but ports", switches)
        yield "In time: by the fault's `within`, and `critical` from 0.1% up. Read healthy: after that time."
    if links := [timing for timing in due if timing.shape in (LINK, HOST_PORT)]:
        named = sum(timing.names_part for timing in links)
        yield f"links and ports named as such: {named} of {len(links)} ({named / len(links):.2%})"
    if failures := sum(result.node_failures for result in results):
        yield f"failures of the system's own machines: {failures}"
    sound, false = sum(r.sound_switches_named for r in results), sum(r.false_alerts for r in results)
    yield f"sound switches named: {sound}; false alert events of any sort: {false}"
    yield f"pages that list two causes, for sound gear: {sum(result.pages_for_sound_gear for result in results)}"
    problems = Counter(problem.check for result in results for problem in result.problems)
    scenarios = Counter(check for result in results for check in {problem.check for problem in result.problems})
    for check, count in problems.most_common():
        yield f"failed {check}: {count} times, in {scenarios[check]} scenarios"
    yield f"{sum(not result.problems for result in results)} of {len(results)} scenarios passed every check"


def _row(title: str, timings: list[Timing]) -> str:
    seconds, in_time = sorted(timing.seconds for timing in timings), sum(not timing.late for timing in timings)
    ranks = (seconds[math.ceil(share * len(seconds)) - 1] for share in (0.5, 0.99, 1))
    times = "".join(f"{rank:6.2f} s" if math.isfinite(rank) else "   never" for rank in ranks)
    healthy, never = sum(timing.read_healthy for timing in timings), sum(timing.never for timing in timings)
    missed = f"{len(timings) - in_time - never:7}{never:7}"
    return f"{title:16}{len(timings):7}{in_time:9}{in_time / len(timings):9.2%}{missed}{times}{healthy:14}"
