"""The configuration's folder is a link, which is switched to each new release."""

import json
import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress

import httpx
import pytest

from hopsight.base.config import load_config
from hopsight.security import tokens
from tests.api.conftest import Desk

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


@pytest.mark.cluster
@pytest.mark.parametrize("switched", ["the file", "the folder that it leads to, as in Kubernetes"])
def test_a_token_that_the_new_release_lacks_is_refused_at_once(tmp_path, switched):
    def status_for(token: str) -> int:
        with suppress(httpx.TransportError):
            headers = {"authorization": f"Bearer {token}"}
            return httpx.get(f"http://{desk.addresses[0]}/status", headers=headers, timeout=30).status_code
        return 0

    with ExitStack() as stack:
        (desk := Desk(tmp_path, stack)).supervisor.kill()
        settings, granted = json.loads(desk.config_file.read_text()) | {"security": SETTINGS["security"]}, []
        for release in (tmp_path / "1", tmp_path / "2"):
            granted.append(tokens.grant(release / "tokens.yaml", tokens.Holder("ada", tokens.Role.viewer)))
            (release / "hopsight.json").write_text(json.dumps(settings))
            shutil.copy(tmp_path / "topology.json", release), shutil.copy(tmp_path / "secret", release)
        desk.config_file.unlink(), desk.config_file.symlink_to("..data/hopsight.json")
        (tmp_path / "..data").symlink_to("1")
        desk.supervisor.start("api-0")
        desk.until(lambda: status_for(granted[0]) == 200, 60)
        link, target = (desk.config_file, "2/hopsight.json") if switched == "the file" else (tmp_path / "..data", "2")
        link.unlink(), link.symlink_to(target)
        assert [*map(status_for, granted)] == [401, 200]


def test_revoking_through_a_link_changes_the_file_that_the_next_release_links_to_as_well(tmp_path):
    token = tokens.grant(shared := tmp_path / "shared.yaml", tokens.Holder("ada", tokens.Role.viewer))
    (link := tmp_path / "tokens.yaml").symlink_to(shared)
    tokens.revoke(link, "ada")
    assert tokens.Roster(shared).holder_of(token) is None
