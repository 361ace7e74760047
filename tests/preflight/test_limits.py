"""`preflight --limits` against the lab's policers, in virtual time."""

import pytest

from hopsight.base.config import Probing
from hopsight.preflight.limits import measure_limits
from hopsight.preflight.report import Report
from hopsight.preflight.survey import Survey
from hopsight.topology.load import build_fabric
from tests.preflight.test_in_the_lab import Lab, changes

TOR = "tor-0-0"


def policer(switch: str, per_second: int, kind: str = "mirror_limit") -> dict:
    return {"kind": kind, "switch": switch, "per_second": per_second, "burst": 1 + per_second // 10}


def measure(lab: Lab, *only: str, most: int = 30_000, may_lose_copies: bool = False) -> Report:
    survey, report = Survey(build_fabric(lab.listed), Probing(), "prober-0", only or [TOR], 7), Report()
    survey.run(lab, 1000)
    lab.sent = 0
    measure_limits(survey, lab, most, report, may_lose_copies)
    return report


def kinds(report: Report) -> list[str]:
    return [finding.kind for finding in report.findings]


@pytest.mark.parametrize("shape", [{}, {"erspan": 1, "mirror_egress": False}])
def test_each_limit_is_measured_though_those_above_it_are_overrun_and_goes_into_the_topology(shape: dict) -> None:
    lab = Lab(policer("tor-*", 20_000), policer("leaf-*", 5000), **shape)
    report = measure(lab, TOR, "leaf-0-0", "spine-0-0")
    limits = {it.name: it.mirror.limit for it in report.applied_to(lab.listed).switches if it.mirror.limit}
    assert limits == pytest.approx({TOR: 20_000, "leaf-0-0": 5000}, rel=0.06)
    assert report.passed and kinds(report).count("limit_not_met") == 1


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([policer(TOR, 10_000) | {"burst": 50}], id="a small bucket"),
        pytest.param([policer(TOR, 10_000) | {"burst": 10_000}], id="a bucket of a second"),
        pytest.param([policer(TOR, 10_000), {"kind": "mirror_loss", "switch": TOR, "rate": 0.2}], id="a lossy mirror"),
        pytest.param(
            [policer(TOR, 10_000), {"kind": "mirror_delay", "switch": TOR, "delay_ms": [500, 2000]}], id="late"
        ),
    ],
)
def test_a_true_limit_is_borne_out(events: list[dict]) -> None:
    lab = Lab(*events)
    lab.switches[TOR].mirror = lab.switches[TOR].mirror.model_copy(update={"limit": 10_000})
    assert kinds(measure(lab, most=15_000)) == ["limit_as_stated"]


def test_nothing_is_said_of_a_mirror_that_loses_most_copies() -> None:
    assert kinds(measure(Lab({"kind": "mirror_loss", "switch": TOR, "rate": 0.7}))) == ["limit_untested"]


def test_a_mirror_that_merely_loses_copies_has_no_limit() -> None:
    assert kinds(measure(Lab({"kind": "mirror_loss", "switch": TOR, "rate": 0.3}))) == ["limit_not_met"]


@pytest.mark.parametrize(
    ("true", "kind", "written"),
    [(10_000, "limit_as_stated", {}), (5000, "limit_measured", {TOR: 5000}), (10**6, "limit_exceeded", {})],
)
def test_a_stated_limit_is_held_to_what_passes(true: int, kind: str, written: dict) -> None:
    lab = Lab(policer(TOR, true))
    lab.switches[TOR].mirror = lab.switches[TOR].mirror.model_copy(update={"limit": 10_000})
    report = measure(lab)
    assert (kinds(report), report.passed) == ([kind], true == 10_000)
    assert report.limits == pytest.approx(written, rel=0.06)


@pytest.mark.parametrize(("unwrapped", "most_sent"), [(0, 0), (200, 0), (3000, 9000)])
def test_a_switch_that_is_slow_to_end_ip_in_ip_is_not_flooded(unwrapped: int, most_sent: int) -> None:
    lab = Lab(policer(TOR, unwrapped, "decap_limit"))
    report = measure(lab, most=100_000)
    assert kinds(report) == ["limit_untested"] and changes(report) == {} and lab.sent <= most_sent


def test_a_capture_that_may_have_dropped_the_copies_gives_no_limit() -> None:
    assert not measure(Lab(policer("*", 5000)), may_lose_copies=True).limits
    assert TOR in measure(Lab(policer(TOR, 5000)), may_lose_copies=True).limits
