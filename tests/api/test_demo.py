import os
import re
import signal
import subprocess
import sys
import time
from itertools import takewhile
from pathlib import Path

import psutil
import pytest

import hopsight


@pytest.mark.cluster
@pytest.mark.cores(6)
def test_the_demo_names_the_switch_traces_its_evidence_and_ctrl_c_leaves_nothing(tmp_path, still_running):
    command = [sys.executable, "-m", "hopsight"]
    there = {"cwd": tmp_path, "text": True, "env": os.environ | {"PYTHONPATH": str(Path(hopsight.__file__).parents[1])}}
    with subprocess.Popen([*command, "demo"], stdout=subprocess.PIPE, **there) as demo:
        try:
            story = "".join(takewhile(lambda line: not line.startswith("Ctrl-C"), demo.stdout))
            assert "tor-0-1 drops" in story
            assert subprocess.run([*command, "ack", "tor-0-1", "--by", "ada"], **there).returncode == 0
            time.sleep(10)  # every probe has its outcome by then
            probe_id = re.findall(r"probe (\d+):", story)[0]
            assert "network_timeout" in subprocess.check_output([*command, "trace", probe_id], **there)
            started = psutil.Process(demo.pid).children(recursive=True)
        finally:
            demo.send_signal(signal.SIGINT)
    assert demo.returncode == 0
    assert still_running(started, 5) == []
