"""A sweep's jobs and tables."""

import math
import os
import signal
from itertools import pairwise

import pytest
from typer.testing import CliRunner

from hopsight.base.inputs import BadInput
from hopsight_lab.checks.catalogue import Problem
from hopsight_lab.cli.sweep import app
from hopsight_lab.scenario.schema import SwitchFault, load_scenario
from hopsight_lab.sim import pool, report
from hopsight_lab.sim.findings import Findings, Timing
from hopsight_lab.sweep import results
from hopsight_lab.sweep.jobs import Job, parse_jobs, scenario_of, share_of

pytestmark = pytest.mark.cores(0)  # they fork, so they keep to the workers in which no test has left threads


def kinds(name: str) -> set[str]:
    events = [event for seed in range(8) for event in scenario_of(Job(name, seed)).events]
    return {"fault" if isinstance(event, SwitchFault) else event.kind for event in events}


def test_variants_take_their_part_away_and_no_more() -> None:
    whole = kinds("production")
    assert kinds("production/calm") == {"fault"}
    assert kinds("production/sound") == whole - {"fault"}
    assert kinds("production/only-congestion") == {"fault", "congestion"}
    assert kinds("production/no-mirror_limit/no-decap_limit") == whole - {"mirror_limit", "decap_limit"} != whole
    alone = scenario_of(Job("production/alone/calm", 1))
    assert len(alone.events) > 1
    assert all(one.ends_at(alone.duration) < after.at for one, after in pairwise(alone.events))


def test_shards_hold_each_job_once() -> None:
    jobs = parse_jobs(["production:1-7", "innocent:3"])
    assert sorted(job for shard in range(3) for job in share_of(jobs, f"{shard}/3")) == sorted(jobs)
    assert len(jobs) == 8


@pytest.mark.parametrize("spec", ["production", "production:5-1", "nothing:1", "production/no-such:1"])
def test_a_wrong_job_is_refused_before_anything_runs(spec: str) -> None:
    with pytest.raises(BadInput):
        parse_jobs([spec])


def test_a_job_can_be_written_as_a_file(tmp_path) -> None:
    CliRunner().invoke(app, ["replay", "production/calm:4", "--yaml", str(tmp_path / "s.yaml")])
    assert load_scenario(tmp_path / "s.yaml") == scenario_of(Job("production/calm", 4))


def test_the_report_tells_wrong_answers_from_late_ones_and_leaves_host_ports_out_of_the_times(tmp_path) -> None:
    timings = [
        Timing("event 0", "link", 0.01, True, 10, 4.0, "critical loss", True, False),
        Timing("event 1", "chip", 0.5, True, 10, math.inf, "", False, True),
        Timing("event 2", "host port", 0.1, True, 10, math.inf, "", False, False),
    ]
    late = results.Result("loud", 1, Findings("a", timings, 0, 0, [Problem("alerts_in_time", "slow")]))
    wrong = results.Result("loud", 2, Findings("b", [], 2, 1, [Problem("no_false_alerts", "sound")]))
    lines = [results._LINE.dump_json(result) for result in (late, late, wrong)]
    (tmp_path / "out.jsonl").write_bytes(b"\n".join([*lines, b'{"half of a li']))
    shown = CliRunner().invoke(app, ["report", str(tmp_path / "out.jsonl"), "--shapes", "--check", "wrong"]).stdout
    assert {" ".join(line.split()) for line in shown.splitlines()} >= {
        "loud:2 no_false_alerts: sound",
        "loud 2 0 0 1 2 50.00% 0 1 4.00 never 1 1 2 0 0 0",
        "loud 1/2 50.0% 0/2 0.0% 1/2 50.0% - -",
        "loud: host port 1 0.00% 0 1 never never 0",
        "loud, WRONG: no_false_alerts 1",
        "loud, late or partial: alerts_in_time 1",
    }


def spin(*_: object) -> None:
    while True:
        pass


def die(*_: object) -> None:
    os.kill(os.getpid(), signal.SIGKILL)


def throw(*_: object) -> None:
    raise ZeroDivisionError


@pytest.fixture
def no_kernels(monkeypatch) -> None:
    monkeypatch.setattr(pool.warm_up, "compile_kernels", lambda: None)
    monkeypatch.setattr(pool.model, "compile_kernels", lambda: None)
    monkeypatch.setattr(results.structlog, "configure", lambda **_: None)


@pytest.mark.parametrize(("mishap", "check"), [(spin, "run_ends"), (die, "no_crash"), (throw, "no_crash")])
def test_a_run_that_does_not_end_fails_and_its_due_faults_are_missed(no_kernels, monkeypatch, tmp_path, mishap, check):
    monkeypatch.setattr(results, "Simulation", mishap)
    monkeypatch.setattr(pool, "Simulation", mishap)
    limit = 1 if mishap is spin else 60
    shown = CliRunner().invoke(app, ["run", str(tmp_path / "out"), "stalled-racks:1-2", f"--cpu-limit={limit}"]).stdout
    assert {" ".join(line.split()) for line in shown.splitlines()} >= {
        "stalled-racks 2 2 0 2 6 0.00% 0 6 never never 0 0 0 0 0 0",
        f"stalled-racks, WRONG: {check} 2",
    }
    [(_, findings)] = pool.in_parallel(pool.simulate, [("stalled-racks", 1)], pool.unfinished, limit)
    assert {" ".join(line.split()) for line in report.summary([findings])} >= {
        "all but ports 3 0 0.00% 0 3 never never never 0",
        f"failed {check}: 1 times, in 1 scenarios",
    }


def test_a_sweep_that_is_cut_short_counts_the_runs_under_way(no_kernels, monkeypatch, tmp_path) -> None:
    ended = results.Result("stalled-racks", 1, Findings("a", [], 0, 0, []))
    monkeypatch.setattr(results, "simulate", lambda job: ended)
    results.run([Job("stalled-racks", 1)], whole := tmp_path / "whole", 60)
    (cut := tmp_path / "cut").write_bytes(whole.read_bytes().splitlines(keepends=True)[0])
    [result] = results.load([cut])
    assert result.findings.problems == [results.UNDER_WAY]
    assert [timing.never for timing in result.findings.timings] == [True] * 3
    assert results.load([whole, cut]) == [ended]


def test_one_variant_has_no_switch_answer_for_itself() -> None:
    *events, added = scenario_of(Job("innocent/unanswering", 1)).events
    assert events == scenario_of(Job("innocent", 1)).events
    assert (added.kind, added.switch, added.per_second) == ("processor_limit", "*", 0)
