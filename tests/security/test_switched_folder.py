"""The configuration's folder is a link, which is switched to each new release."""

import json
import shutil
import subprocess
import sys

from hopsight.base.config import load_config

SETTINGS = {
    "topology": "topology.json",
    "secret_file": "secret",
    "security": {"tokens_file": "tokens.yaml"},
    "probers": {"p": {"mailbox": 1, "replies": 2, "gateway": 3}},
    "analyzers": {"a": {"mailbox": 4, "localizer": 5, "capture": 6, "health": 7}},
    "etcd": [8],
    "apis": {"api": {"http": 9}},
}


def test_a_running_node_reads_the_new_tokens_and_topology_and_keeps_its_disk(tmp_path):
    (old := tmp_path / "1").mkdir()
    (old / "hopsight.json").write_text(json.dumps(SETTINGS))
    (link := tmp_path / "etc").symlink_to("1")
    config, new = load_config(link / "hopsight.json"), shutil.copytree(old, tmp_path / "2")
    link.unlink(), link.symlink_to("2")
    folders = [path.resolve().parent for path in (config.security.tokens_file, config.topology, config.state_dir)]
    assert folders == [new, new, old]


NODE = """
import pathlib, sys
from hopsight.base.config import load_config
from hopsight.topology import reload
link = pathlib.Path(sys.argv[1])
config = load_config(link / "hopsight.json")
if link.resolve().name == "1":
    link.unlink(), link.symlink_to("2")
    reload.start_over(config)
print(config.archive.path.parent.name, config.secret_file.parent.name)
"""


def test_a_node_that_starts_over_for_the_new_topology_keeps_its_archive(tmp_path):
    for release in "12":
        (tmp_path / release).mkdir()
        (tmp_path / release / "hopsight.json").write_text(json.dumps(SETTINGS))
    (link := tmp_path / "etc").symlink_to("1")
    node = subprocess.run([sys.executable, "-c", NODE, link], capture_output=True, text=True, check=True)
    assert node.stdout.split()[-2:] == ["1", "2"]
