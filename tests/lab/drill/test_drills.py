import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from hopsight_lab.drill.runner import copies_received
from hopsight_lab.network import namespaces
from hopsight_lab.record import files
from hopsight_lab.scenario.schema import load_scenario

DRILLS = Path(__file__).parents[3] / "drills"


def drill(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "hopsight", "drill", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.cluster
@pytest.mark.cores(8)
def test_the_first_drill_keeps_every_promise(tmp_path):
    finished = drill(DRILLS / "first.yaml", "--out", tmp_path, "--seed", 5)
    assert finished.returncode == 0, finished.stdout + finished.stderr
    assert "2 of 2 faults alerted, 0 false" in finished.stdout.splitlines()[-1]
    assert "crashed" not in finished.stdout
    assert {path.name for path in tmp_path.iterdir()} == {*files.ALL, files.VERDICT, files.LOGS}
    assert load_scenario(tmp_path / files.SCENARIO).seed == 5


@pytest.mark.cluster
@pytest.mark.cores(8)
def test_a_drill_runs_on_a_topology_file_and_keeps_a_copy_of_it(tmp_path):
    finished = drill(DRILLS / "from-a-file.yaml", "--out", tmp_path)
    assert finished.returncode == 0, finished.stdout + finished.stderr
    assert "2 of 2 faults alerted, 0 false" in finished.stdout.splitlines()[-1]
    assert load_scenario(tmp_path / files.SCENARIO).fabric.file == tmp_path / files.TOPOLOGY


@pytest.mark.cluster
@pytest.mark.cores(8)
@pytest.mark.parametrize("name, faults", [("two-buildings", 3), ("front-and-back", 3), ("underlay", 2)])
def test_several_fabrics_and_one_with_no_hosts_are_watched(tmp_path, name, faults):
    finished = drill(DRILLS / f"{name}.yaml", "--out", tmp_path)
    assert finished.returncode == 0, finished.stdout + finished.stderr
    assert f"{faults} of {faults} faults alerted, 0 false" in finished.stdout.splitlines()[-1]


ON_VETHS = """
duration: 12
fabric: {pods: 1, tors_per_pod: 3, leaves_per_pod: 2, spines_per_plane: 2, borders: 2, hosts_per_tor: 20}
cluster: {probers: 2, analyzers: 2, stores: 1, apis: 1}
events: [{at: 1, for: 11, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: egress}]
"""


@pytest.mark.cluster
@pytest.mark.cores(8)
@pytest.mark.skipif(bool(namespaces.missing([])), reason="no network namespaces here")
def test_a_drill_on_veths_keeps_every_promise_through_the_kernel(tmp_path):
    (scenario := tmp_path / "small.yaml").write_text(ON_VETHS)
    finished = drill(scenario, "--out", tmp_path / "out", "--wire", "veth")
    assert finished.returncode == 0, finished.stdout + finished.stderr
    assert "1 of 1 faults alerted, 0 false" in finished.stdout.splitlines()[-1]
    for node in ("prober-0", "analyzer-1"):
        assert re.search("using (AF_XDP|packet sockets)", (tmp_path / "out" / files.LOGS / f"{node}.log").read_text())


def test_a_bad_scenario_gets_one_line_and_exit_code_2(tmp_path):
    scenario = tmp_path / "bad.yaml"
    scenario.write_text((DRILLS / "first.yaml").read_text().replace("leaf-1-0", "leaf-9-0"))
    finished = drill(scenario, "--out", tmp_path / "out")
    assert (finished.returncode, finished.stderr) == (2, f"{scenario}: events.2.switch: no switch leaf-9-0\n")


def test_copies_are_counted_to_the_very_end_and_over_every_life_of_an_analyzer(tmp_path):
    readings = [(9, 1, 100), (11, 1, 300), (12, 1, 400), (17, 2, 50), (19, 2, 60), (21, 2, 1060), (25, 3, 7)]
    rows = ({"seen_at": at, "nodes": {"a": {"started_at": life, "copies_received": n}}} for at, life, n in readings)
    (tmp_path / files.COUNTERS).write_text("".join(json.dumps(row) + "\n" for row in rows))
    assert copies_received(tmp_path / files.COUNTERS, 10, 20) == (400 - 200) + 560


def test_copies_of_a_drills_last_second_count_though_they_are_shown_after_its_end(tmp_path):
    counts = [(10, 0), (19, 100), (20, 900), (21, 910)]
    nodes = ({"analyzer-0": {"started_at": 0, "clock_at": 1000 * at, "copies_received": n}} for at, n in counts)
    rows = (json.dumps({"seen_at": at + 1, "nodes": each}) for (at, _), each in zip(counts, nodes, strict=True))
    (tmp_path / files.COUNTERS).write_text("\n".join(rows) + "\n")
    assert copies_received(tmp_path / files.COUNTERS, 10, 20) == 900
