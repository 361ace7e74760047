import subprocess
import sys
from pathlib import Path

import pytest

from hopsight_lab.linux import bgp, clos
from hopsight_lab.linux.trial import Result
from hopsight_lab.network import namespaces

OBSTACLE = namespaces.missing(clos.PROGRAMS)


@pytest.mark.cluster
@pytest.mark.cores(8)
@pytest.mark.skipif(bool(OBSTACLE), reason=f"no Linux Clos here: {OBSTACLE}")
def test_a_lossy_spine_is_named_in_time_and_troubled_hosts_raise_no_alert(tmp_path: Path) -> None:
    run_and_check(tmp_path / "lab")


@pytest.mark.cluster
@pytest.mark.cores(8)
@pytest.mark.skipif(bool(OBSTACLE or namespaces.missing(bgp.PROGRAMS)), reason="no Linux Clos with FRR here")
def test_a_lossy_spine_is_named_in_time_in_ipv6_routed_by_frr(tmp_path: Path) -> None:
    run_and_check(tmp_path / "lab", "--ipv6")


def run_and_check(out: Path, *options: str) -> None:
    run = subprocess.run(
        [sys.executable, "-m", "hopsight", "lab", "linux", "--out", out, *options], capture_output=True, text=True
    )
    assert run.returncode == 0, run.stdout + run.stderr

    result = Result.model_validate_json((out / "result.json").read_text())
    assert result.alerts_for_hosts == []
    assert {(alert.switch, alert.kind) for alert in result.alerts_for_loss} == {(result.broken, "loss")}
    assert [alert.state for alert in result.alerts_for_loss if alert.state != "updated"] == ["firing"]
    assert result.seconds_to_alert is not None and result.seconds_to_alert <= 10
    assert all(result.counters[analyzer]["copies_joined"] > 0 for analyzer in ("analyzer-0", "analyzer-1"))
    assert not any(counters.get("copies_not_ours") for counters in result.counters.values()), "a customer's were copied"
