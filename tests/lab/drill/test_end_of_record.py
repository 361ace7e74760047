"""The ground truth has every probe that a fault harmed, also as the drill ends."""

import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock

from hopsight_lab.drill import runner
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}


def test_the_recording_outlasts_a_fault_that_is_slow_to_be_ended(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(runner, "LAST_FAULTS_S", 60)
    drill, has_stopped, was_recorded = MagicMock(_out=tmp_path), threading.Event(), []
    fault = {"at": 0, "kind": "loss", "switch": "tor-0-0", "rate": 0.001}
    drill._scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "events": [fault]})
    drill._cluster.lab.start_recording.return_value = 0
    drill._cluster.lab.stop_recording = has_stopped.set
    drill._carry_out = lambda index: was_recorded.append(not has_stopped.wait(0.2))
    with ThreadPoolExecutor() as pool:
        runner._Drill._play(drill, pool)
    assert was_recorded == [True] and has_stopped.is_set()
