"""`preflight --mtu` on real kernels, whose links have an MTU of 9,000 but for a few."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from hopsight.topology.schema import TopologyFile
from hopsight_lab.cluster.local import CONFIG
from hopsight_lab.linux import bgp, clos
from hopsight_lab.linux.site import PROBER, LinuxSite, linux_topology
from hopsight_lab.network import namespaces
from hopsight_lab.network.namespaces import shell
from tests.preflight.test_on_linux import SITE, SPINES, on_the_site, pytestmark

__all__ = ["pytestmark"]


def set_mtu(end: str, peer: str, mtu: int) -> None:
    shell(None if end == PROBER else end, [f"ip link set {peer} mtu {mtu}"])


def make_jumbo(described: TopologyFile) -> None:
    for switch, peer in ((it.name, peer) for it in described.switches for peer in it.ports):
        set_mtu(switch, peer, 9000), set_mtu(peer, switch, 9000)


def preflight(folder: Path) -> subprocess.CompletedProcess:
    command = [sys.executable, "-m", "hopsight", "preflight", "--config", folder / CONFIG, "--json", "--mtu", "9000"]
    return subprocess.run(command, capture_output=True, text=True)


def findings(folder: Path) -> dict[str, tuple[str, str]]:
    run = preflight(folder)
    assert run.stdout, run.stderr
    found = [each for each in json.loads(run.stdout)["findings"] if each["kind"].startswith("mtu")]
    assert run.returncode == any(each["change"] for each in found)
    return {name: (each["kind"], each["text"]) for each in found for name in each["names"]}


def test_each_link_with_a_small_mtu_is_named_with_its_size_and_nothing_behind_it_is(tmp_path: Path) -> None:
    def test(_: LinuxSite) -> None:
        make_jumbo(SITE)
        set_mtu("spine-a", "left", 1500), set_mtu("right", "spine-b", 4000), set_mtu("right", "db", 1500)
        set_mtu("far", "spine-a", 1500), set_mtu("far", "spine-b", 1500)
        found = findings(tmp_path)
        small = ["spine-a to left", "spine-b to right", "right to db", "spine-a to far", "spine-b to far"]
        kinds = dict.fromkeys(small, "mtu_too_small") | {"far": "mtu_untested"}
        assert {name: kind for name, (kind, _) in found.items()} == kinds
        assert "about 1,500 bytes" in found["spine-a to left"][1] and "about 1,500 bytes" in found["right to db"][1]
        assert "about 4,00" in found["spine-b to right"][1]

    on_the_site(tmp_path, test)


def test_a_small_uplink_is_refused_a_sound_fabric_passes_and_a_port_ten_bytes_short_does_not(tmp_path: Path) -> None:
    def test(_: LinuxSite) -> None:
        refused = preflight(tmp_path)
        assert refused.returncode == 2 and "has an MTU of 1,500, and needs 9,000" in refused.stderr
        make_jumbo(SITE)
        assert not findings(tmp_path)
        set_mtu("left", "web", 8990)
        assert {name: kind for name, (kind, _) in findings(tmp_path).items()} == {"left to web": "mtu_just_short"}

    on_the_site(tmp_path, test)


def test_one_port_of_a_bond_is_named_and_what_cannot_be_tried_is_called_untested(tmp_path: Path) -> None:
    bonded = SITE.model_copy(deep=True)
    for tor in (switch for switch in bonded.switches if switch.name in ("left", "right")):
        tor.ports = [*SPINES, "web", "db", "both"]

    def test(site: LinuxSite) -> None:
        make_jumbo(bonded)
        set_mtu("right", "web", 1500)
        with site.without("far", clos.DECAP), site.dropping("near", "input", "", 1):
            kinds = {name: kind for name, (kind, _) in findings(tmp_path).items()}
        untested = ["far", "spine-a to far", "spine-b to far", "home to near"]
        assert kinds == {"right to web": "mtu_too_small"} | dict.fromkeys(untested, "mtu_untested")

    on_the_site(tmp_path, test, bonded)


@pytest.mark.skipif(bool(namespaces.missing(bgp.PROGRAMS)), reason="FRR is not installed")
def test_a_link_with_a_small_mtu_is_named_in_ipv6(tmp_path: Path) -> None:
    def test(_: LinuxSite) -> None:
        make_jumbo(described)
        set_mtu("spine-a", "tor-2", 1500)
        assert findings(tmp_path).keys() == {"spine-a to tor-2"}

    on_the_site(tmp_path, test, described := linux_topology(6))
