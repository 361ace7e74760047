"""A sweep's results as text. journal/scoreboard.md says how to read it."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import fmean

from hopsight_lab.checks.coverage import LOUD_RATE
from hopsight_lab.sim.campaigns.production import WHISPER_RATE, WHISPER_S
from hopsight_lab.sim.findings import HOST_PORT, LATENESS, LINK, Sort, Timing, sort_of
from hopsight_lab.sweep.results import Result

Groups = dict[str, list[Result]]  # by the title of their row
TIMES = ("due", "in time", "late", "never", "p50 s", "p99 s", "healthy")
COLUMNS = ("runs", "unended", "clean", "wrong", *TIMES, "sound", "false", "kprobe/s", "kcopy/s", "cpu s")


def by_job(results: list[Result]) -> Groups:
    groups = defaultdict(list)
    for result in results:
        groups[result.job].append(result)
    return groups


def overview(groups: Groups) -> Iterator[str]:
    return _table(COLUMNS, {title: _figures(results) for title, results in groups.items()})


def by_sort(groups: Groups) -> Iterator[str]:
    """The runs with a problem of each sort, and the pages whose true cause, of the two that they list, is no fault."""
    rows: dict[str, list[object]] = {}
    for title, results in groups.items():
        runs = Counter(sort for result in results for sort in _sorts(result))
        rows[title] = [*(runs[sort] for sort in Sort), sum(result.findings.pages_for_sound_gear for result in results)]
    return _table((*(f"{sort} runs" for sort in Sort), "pages for sound gear"), rows)


def by_shape(groups: Groups) -> Iterator[str]:
    rows = {}
    for title, results in groups.items():
        due = _due(results)
        for shape in sorted({timing.shape for timing in due}):
            rows[f"{title}: {shape}"] = _times([timing for timing in due if timing.shape == shape])
    return _table(TIMES, rows)


def goals(groups: Groups) -> Iterator[str]:
    titles = ("links named", "1% up in 3 s", "1% up in 10 s", f"0.01% in {WHISPER_S} s", "node failures")
    return _table(titles, {title: _goals(results) for title, results in groups.items()})


def failed_checks(groups: Groups) -> Iterator[str]:
    """The checks that failed, with the number of runs in which each did."""
    for title, results in groups.items():
        runs = Counter(check for result in results for check in _checks(result))
        for sort, is_late in (("WRONG", False), ("late or partial", True)):
            if named := [f"{check} {count}" for check, count in runs.most_common() if (check in LATENESS) == is_late]:
                yield f"{title}, {sort}: {', '.join(named)}"


def problems(results: list[Result], checks: list[str]) -> Iterator[str]:
    """A sort, such as `false`, stands for its problems, and `wrong` for all that are not about lateness."""
    for result in results:
        for problem in result.findings.problems:
            if {problem.check, sort_of(problem)} & {*checks} or ("wrong" in checks and problem.check not in LATENESS):
                yield f"{result.job}:{result.seed} {problem}"


def _checks(result: Result) -> list[str]:
    return sorted({problem.check for problem in result.findings.problems})


def _sorts(result: Result) -> set[Sort]:
    return set(map(sort_of, result.findings.problems))


def _due(results: list[Result]) -> list[Timing]:
    return [timing for result in results for timing in result.findings.timings if timing.required]


def _figures(results: list[Result]) -> list[object]:
    findings = [result.findings for result in results]
    ended = [result for result in results if Sort.unended not in _sorts(result)] or results
    return [
        len(results),
        sum(Sort.unended in _sorts(result) for result in results),
        sum(not found.problems for found in findings),
        sum(not LATENESS.issuperset(_checks(result)) for result in results),
        *_times([timing for timing in _due(results) if timing.shape != HOST_PORT]),
        sum(found.sound_switches_named for found in findings),
        sum(found.false_alerts for found in findings),
        round(fmean(result.probes_per_s for result in ended) / 1000),
        round(fmean(result.copies_per_s for result in ended) / 1000),
        round(fmean(result.cpu_s for result in ended)),
    ]


def _times(due: list[Timing]) -> list[object]:
    if not due:
        return [0, "-", 0, 0, "-", "-", 0]
    seconds, in_time = sorted(timing.seconds for timing in due), fmean(not timing.late for timing in due)
    ranks = (seconds[math.ceil(share * len(seconds)) - 1] for share in (0.5, 0.99))
    times = (f"{rank:.2f}" if math.isfinite(rank) else "never" for rank in ranks)
    late, never = sum(timing.late and not timing.never for timing in due), sum(timing.never for timing in due)
    return [len(due), f"{in_time:.2%}", late, never, *times, sum(timing.read_healthy for timing in due)]


def _goals(results: list[Result]) -> list[object]:
    due = _due(results)
    loud = [timing for timing in due if timing.rate >= LOUD_RATE and timing.shape != HOST_PORT]
    return [
        _share([timing.names_part for timing in due if timing.shape in (LINK, HOST_PORT)]),
        _share([timing.seconds <= 3 for timing in loud]),
        _share([timing.seconds <= 10 for timing in loud]),
        _share([timing.seconds <= WHISPER_S for timing in due if timing.rate == WHISPER_RATE]),
        sum(result.findings.node_failures for result in results) or "-",
    ]


def _share(met: list[bool]) -> str:
    return f"{sum(met)}/{len(met)} {fmean(met):6.1%}" if met else "-"


def _table(titles: tuple[str, ...], rows: dict[str, list[object]]) -> Iterator[str]:
    lines = [("", *titles), *((title, *map(str, cells)) for title, cells in rows.items())]
    first, *widths = (max(map(len, column)) for column in zip(*lines, strict=True))
    for title, *cells in lines:
        yield "  ".join([title.ljust(first), *map(str.rjust, cells, widths)])
