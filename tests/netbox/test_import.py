import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

from hopsight.api.client import ApiUnavailable, Refused
from hopsight.base.inputs import read_model
from hopsight.topology.inventory import EXCLUDE_TAG, NO_MIRROR_TAG
from hopsight.topology.schema import TopologyFile
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Scenario, SwitchFault

TOPOLOGIES = Path(__file__).parents[2] / "drills" / "topologies"
COMMAND = [sys.executable, "-m", "hopsight", "import-netbox", "--erspan", "2", "--egress", "edge"]


def example(name):
    return read_model(TOPOLOGIES / f"{name}.yaml", TopologyFile)


def sync(site, out, *options):
    return subprocess.run([*COMMAND, out, *site.options(), *options], capture_output=True, text=True)


def essentials(topology):
    """Each switch's fields and peers, and under which switch each address is."""
    nics, found = {host: iter(addresses) for host, addresses in topology.hosts.items()}, {}
    for switch in topology.switches:
        peers = sorted((peer, next(nics[peer]) if peer in nics else "") for peer in switch.ports)
        found[switch.name] = switch.address, switch.mac, switch.mirror, peers
    return found, topology.probers


@pytest.mark.parametrize("name", ["parallel-links", "two-ips-peer-link"])
def test_a_network_comes_out_as_it_went_in_and_a_second_import_touches_nothing(site_of, tmp_path, name):
    site, out = site_of(example(name)), tmp_path / "topology.yaml"
    assert sync(site, out).stderr == ""
    assert essentials(read_model(out, TopologyFile)) == essentials(example(name))
    before = out.stat()
    assert (sync(site, out).returncode, out.stat().st_ino, out.stat().st_mtime_ns) == (
        0,
        before.st_ino,
        before.st_mtime_ns,
    )


def test_bundles_tags_and_plans_are_read_and_what_is_left_out_is_told(site_of, tmp_path):
    site, out = site_of(example("empty-rack")), tmp_path / "topology.json"
    for number, (host, tors) in enumerate({"one tor": ("leaf1", "leaf1"), "two tors": ("leaf1", "leaf2")}.items()):
        site.add_host(host)
        site.add_interfaces((host, "bond0"))
        site.add_interfaces((host, "a"), (host, "b"), lag=site.interfaces[host, "bond0"])
        site.add_interfaces(*(ports := [(tor, f"to {host} {n}") for n, tor in enumerate(tors)]))
        site.add_cables(*zip(ports, [(host, "a"), (host, "b")], strict=True))
        site.add_addresses({(host, "bond0"): f"10.9.0.{number + 1}"})
    site.add_interfaces(*(planned := [("leaf4", "next year"), ("spine1", "next year")]))
    site.add_cables(planned, status="planned")
    site.update("srv2-1", tags=[site.tags[EXCLUDE_TAG]])
    site.update("srv2-2", status="offline")
    site.update("leaf3", tags=[site.tags[NO_MIRROR_TAG]])
    (offline,) = sync(site, out).stderr.splitlines()
    assert offline.startswith("left out: srv2-2, on leaf2 ")
    imported = read_model(out, TopologyFile)
    switches = {switch.name: switch for switch in imported.switches}
    assert imported.hosts.keys() ^ example("empty-rack").hosts.keys() == {"one tor", "two tors", "srv2-1", "srv2-2"}
    assert (imported.hosts["two tors"], sum("two tors" in it.ports for it in imported.switches)) == (["10.9.0.2"], 2)
    assert (imported.hosts["one tor"], switches["leaf1"].ports.count("one tor")) == (["10.9.0.1"], 1)
    assert (switches["leaf3"].mirror, switches["leaf4"].ports.count("spine1")) == (None, 1)


def test_the_file_stays_as_it_is_if_netbox_is_wrong_or_away_or_has_lost_much(site_of, tmp_path):
    site, out = site_of(example("one-uplink-missing")), tmp_path / "topology.json"
    sync(site, out)
    before = out.read_text()

    def refusal(*options):
        finished = sync(site, out, *options)
        assert (finished.returncode, out.read_text()) == (2, before)
        return finished.stderr

    assert "127.0.0.1:1" in refusal("--url", "http://127.0.0.1:1")
    assert "leaf1: it has no IPv4 address on lo" in refusal("--loopback", "lo")
    site.update(*(f"srv1-{n}" for n in range(1, 5)), status="offline")
    assert "4 of its 16 hosts would go" in refusal()
    assert sync(site, out, "--allow-removals").returncode == 0
    before = out.read_text()
    site.api.dcim.interfaces.update([{"id": site.interfaces["leaf2", "eth0"], "primary_mac_address": None}])
    assert "leaf2: none of its cabled interfaces has a primary MAC" in refusal()


def until(holds, limit_s):
    deadline = time.monotonic() + limit_s
    while True:
        with suppress(ApiUnavailable, Refused):
            if holds():
                return
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.2)


@pytest.mark.cluster
def test_a_cable_that_is_entered_in_netbox_reaches_the_running_cluster(site_of, tmp_path):
    """The lab has the cable all along, and NetBox lacks it at first."""
    scenario = Scenario(duration=1, fabric=FabricFile(file=TOPOLOGIES / "two-nics-two-ips.yaml"))
    site = site_of(scenario.fabric.topology)
    far = site.api.dcim.interfaces.get(site.interfaces["srv1-1", "eth0"]).link_peers[0]
    site.unplug(("srv1-1", "eth0"))
    cluster = Cluster(scenario, tmp_path)
    assert sync(site, cluster.config.topology).returncode == 0
    follower = subprocess.Popen([*COMMAND, cluster.config.topology, *site.options(), "--every", "1"])
    try:
        with cluster:
            cluster.wait_until_ready()
            started_at = cluster.client.status().nodes["prober-0"]["started_at"]
            site.add_cables([("srv1-1", "eth0"), (far.device.name, far.name)])
            until(lambda: (s := cluster.client.status()).ready and s.nodes["prober-0"]["started_at"] != started_at, 60)
            fault = {"at": 0, "kind": "loss", "switch": "leaf1", "peer": "srv1-1", "stage": "egress", "rate": 0.02}
            cluster.lab.inject(SwitchFault.model_validate(fault))
            until(lambda: any(event.peer == "srv1-1" for event in cluster.client.read_alerts()), 20)
            assert {event.switch for event in cluster.client.read_alerts()} == {"leaf1"}
    finally:
        follower.terminate()
        follower.wait()
