"""The configuration's folder is a link, which is switched to each new release."""

import json
import shutil

from hopsight.config import load_config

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
