"""Bad input gets one line and exit code 2, and changes nothing."""

import json
import os
import shlex
import shutil
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
import yaml

from hopsight.base.config import load_config
from hopsight.base.inputs import BadInput
from hopsight.cli.main import main
from hopsight.cluster.transport import Transport

TOPOLOGY = Path(__file__).parents[2] / "drills" / "topologies" / "one-uplink-missing.yaml"
SOUND = {
    "topology": "topology.yaml",
    "secret_file": "secret",
    "probers": {"prober-0": {"mailbox": 1, "replies": 2, "gateway": 3}},
    "analyzers": {"analyzer-0": {"mailbox": 4, "localizer": 5, "health": 6, "capture": 7}},
    "stores": {"store-0": {"client": 10, "peer": 11, "guard": 12}},
    "apis": {"api-0": {"http": 8}},
}
Run = Callable[..., tuple[int, str]]


@pytest.fixture
def run(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture) -> Run:
    """Runs commands in a folder with a topology, and a `file` that no path can lead through. Settings replace the sound
    ones."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(os, "environ", {**os.environ, "HOPSIGHT_CONFIG": "hopsight.json"})  # `main` adds to it
    shutil.copy(TOPOLOGY, "topology.yaml")
    Path("secret").write_text("sixteen bytes, or a few more")
    Path("file").touch()

    def contents() -> dict[Path, object]:
        return {path: path.is_file() and path.read_bytes() for path in Path().rglob("*")}

    def run(command: str, **settings: object) -> tuple[int, str]:
        Path("hopsight.json").write_text(json.dumps(SOUND | settings))
        monkeypatch.setattr(sys, "argv", ["hopsight", *shlex.split(command)])
        before = contents()
        with pytest.raises(SystemExit) as ended:
            main()
        assert not ended.value.code or contents() == before
        said = capsys.readouterr()
        return ended.value.code, said.err or said.out

    return run


def refusal(ended: tuple[int, str]) -> str:
    code, said = ended
    assert (code, len(said.splitlines())) == (2, 1), said
    return said


@pytest.mark.parametrize(
    ("section", "field", "value"),
    [
        ("probing", "max_rate", 10**10),
        ("probing", "max_rate", 10**18),
        ("probing", "nic_cap", 10**30),
        ("probing", "census", float("inf")),
        ("probing", "headroom", 1e308),
        ("probing", "max_gbit", float("inf")),
        ("promise", "loss", 1e-9),
        ("promise", "miss_chance", 1e-320),
        ("promise", "seconds", 1e308),
        ("archive", "file_seconds", float("inf")),
    ],
)
def test_a_number_that_no_node_could_run_on_is_refused(run: Run, section: str, field: str, value: float) -> None:
    assert f"{section}.{field}: " in refusal(run("check", alerting={"warning": 1e-9}, **{section: {field: value}}))


@pytest.mark.parametrize("pairs", [[(1, 1)], [(0, 26), (26, 27)], [(0, 1), (26, 1)]])
def test_a_mark_must_be_a_value_of_its_own(run: Run, pairs: list[tuple[int, int]]) -> None:
    classes = {f"class{number}": {"dscp": dscp, "mark": mark} for number, (dscp, mark) in enumerate(pairs)}
    assert "probing.classes: the mark of " in refusal(run("check", probing={"classes": classes}))


def test_check_finds_two_nodes_on_one_port_of_one_machine(run: Run) -> None:
    assert "TCP port 127.0.0.1:4 is taken by analyzers." in refusal(run("check", apis={"api-0": {"http": 4}}))
    prober = {"mailbox": 1, "replies": 7, "gateway": 3}
    assert "UDP port 127.0.0.1:7 is taken by probers." in refusal(run("check", probers={"prober-0": prober}))
    apart = {
        f"analyzer-{n}": {"capture": "0.0.0.0:7", "health": "0.0.0.0:6"}
        | {field: {"listen": f"0.0.0.0:{port}", "advertise": f"127.0.1.{n}:{port}"} for field, port in ports.items()}
        for n in (1, 2)
        for ports in [{"mailbox": 4, "localizer": 5}]
    }
    assert run("check", analyzers=apart)[0] == 0


@pytest.mark.parametrize("address", ["0.0.0.0:8080", "127.0.0.1:8080"])
def test_check_lets_api_nodes_on_several_machines_listen_alike(run: Run, address: str) -> None:
    """They may all listen on every address, or each behind a proxy on its own machine."""
    prober = {"mailbox": "192.0.2.1:1", "replies": 2, "gateway": 3}
    apis, security = {name: {"http": address} for name in "ab"}, {"tokens_file": "tokens", "trusted_network": True}
    assert run("check", probers={"prober-0": prober}, apis=apis, security=security)[0] == 0


@pytest.mark.parametrize("address", ["0.0.0.0", "127.0.0.1", "224.0.0.1", "255.255.255.255"])
def test_a_host_needs_an_address_that_is_routed_to_it_alone(run: Run, address: str) -> None:
    described = yaml.safe_load(TOPOLOGY.read_text())
    described["hosts"]["srv1-1"] = [address]
    Path("topology.yaml").write_text(yaml.safe_dump(described))
    assert f"hosts.srv1-1: {address} is no address" in refusal(run("check"))


def test_a_switch_with_hosts_at_another_level_is_not_said_to_have_none(run: Run) -> None:
    described = yaml.safe_load(TOPOLOGY.read_text())
    next(switch for switch in described["switches"] if switch["name"] == "leaf1")["ports"].append("annex")
    annex = {"name": "annex", "address": "10.9.0.1", "mac": "02:00:0a:09:00:01", "mirror": {}, "ports": ["leaf1", "h"]}
    described["switches"].append(annex)
    described["hosts"]["h"] = ["10.9.0.2"]
    Path("topology.yaml").write_text(yaml.safe_dump(described))
    code, said = run("check")
    assert (code, "no rack with a host" in said) == (0, False)
    assert "another level than most racks', with those hosts: annex" in said


@pytest.mark.parametrize("name", ["../beside", "", "a,b", "x" * 300], ids=["path", "empty", "comma", "long"])
def test_a_nodes_name_must_do_for_a_folder(run: Run, name: str) -> None:
    assert "characters" in refusal(run(f"found-ledger '{name}'", stores={name: SOUND["stores"]["store-0"]}))


@pytest.mark.parametrize(
    "command", ["found-ledger store-0", "keys grant ada", "chaos --out file/x", "sweep replay links:1 --yaml file/x"]
)
def test_a_path_that_cannot_be_written_is_named(run: Run, command: str) -> None:
    assert "file" in refusal(run(command, state_dir="file/x", security={"tokens_file": "file/x/tokens"}))


@pytest.mark.parametrize("name", ["authority.key", "authority.pem", "secret"])
def test_keys_make_issues_nothing_from_a_damaged_file(run: Run, name: str) -> None:
    assert run("keys make --out keys")[0] == 0
    Path("keys", name).write_text("cut short")
    assert refusal(run("keys make --out keys")).startswith(f"keys/{name}: ")


def test_keys_make_issues_nothing_from_another_authoritys_key(run: Run) -> None:
    assert run("keys make --out keys")[0] == run("keys make --out others")[0] == 0
    shutil.copy("others/authority.key", "keys")
    assert "is not the key of authority.pem" in refusal(run("keys make --out keys"))


def test_decode_takes_only_a_port_that_can_be(run: Run) -> None:
    code, said = run(f"decode file --port {10**30}")
    assert code == 2 and "65535" in said


@pytest.mark.parametrize("address", ["127.0.0.1:x", "127.0.0.1:65537", "ftp://127.0.0.1"])
def test_an_api_nodes_address_must_be_one(run: Run, address: str) -> None:
    assert refusal(run(f"status --api {address}")).startswith(address)


class LoginPage(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("content-type", "text/html")
        self.end_headers()
        self.wfile.write(b"<html>")

    def log_message(self, *_: object) -> None:
        pass


@pytest.mark.parametrize("command", ["status", "alerts", "maintenance end leaf1"])
def test_another_server_at_an_api_nodes_address_is_no_answer(run: Run, command: str) -> None:
    with HTTPServer(("127.0.0.1", 0), LoginPage) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        code, said = run(f"{command} --api 127.0.0.1:{server.server_port}")
        server.shutdown()
    assert code == 1 and said.endswith("its answer is not an API node's\n")


def test_a_node_says_which_port_is_taken(run: Run) -> None:
    with socket.create_server(("127.0.0.1", 0)) as taken:
        run("check", probers={"prober-0": {"mailbox": taken.getsockname()[1], "replies": 2, "gateway": 3}})
        with pytest.raises(BadInput, match="prober/prober-0: cannot listen"):
            Transport(load_config(Path("hopsight.json")), "prober", "prober-0")


def test_a_store_says_that_it_cannot_make_its_folder(run: Run) -> None:
    run("check", state_dir="file/x")
    command = [sys.executable, "-m", "hopsight", "store", "store-0", "--config", "hopsight.json"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert refusal((ended.returncode, ended.stderr)).startswith("state_dir: ")


@pytest.mark.parametrize(
    ("command", "named"),
    [("trace probe", "probe_id"), ("trace", "probe_id"), ("restore-ledger store-0 no.db", "no.db"), ("stats", "stats")],
)
def test_a_mistake_in_the_arguments_themselves_is_one_line_too(run, command, named):
    assert named in refusal(run(command))
