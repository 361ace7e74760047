"""A first day on real kernels: the prober is a server in a rack, and another server has a NIC on each of two ToRs."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from hopsight.base.inputs import read_model
from hopsight.topology.schema import Mirror, Switch, TopologyFile
from hopsight.wire.probe import MTU
from hopsight_lab.cluster.local import CONFIG, wait_until_ready
from hopsight_lab.linux import bgp, clos
from hopsight_lab.linux.site import PROBER, TOPOLOGY, LinuxSite, linux_topology
from hopsight_lab.network import namespaces
from hopsight_lab.network.clos import mac_of
from hopsight_lab.network.namespaces import inside, shell

OBSTACLE = namespaces.missing(clos.PROGRAMS)
pytestmark = pytest.mark.skipif(bool(OBSTACLE), reason=f"no Linux Clos here: {OBSTACLE}")

SPINES = ["spine-a", "spine-b"]
RACKS = {"home": [PROBER, "near"], "left": ["web", "both"], "right": ["db", "both"], "far": ["mail", "dns", "ntp"]}
PORTS = {spine: [*RACKS] for spine in SPINES} | {tor: [*SPINES, *hosts] for tor, hosts in RACKS.items()}
HOSTS = {host: [f"10.2.0.{number}"] for number, host in enumerate(("web", "db", "mail", "dns", "ntp", "near"), 1)}
SITE = TopologyFile(
    switches=[
        Switch(
            name=name,
            address=f"10.0.1.{number}",
            mac=mac_of(number).to_bytes(6).hex(":"),
            mirror=Mirror(erspan=2 + number % 2, egress="none" if name in SPINES else "edge"),
            ports=ports,
        )
        for number, (name, ports) in enumerate(PORTS.items(), 1)
    ],
    hosts=HOSTS | {"both": ["10.2.1.1", "10.2.2.1"]},
    probers={PROBER: "10.0.0.1"},
)


def on_the_site(folder: Path, test: Callable[[LinuxSite], None], described: TopologyFile = SITE) -> None:
    """Runs the test in a thread, since the site takes its caller out of the machine's network for good."""

    def run() -> None:
        with LinuxSite(folder, described) as site:
            test(site)

    with ThreadPoolExecutor(1) as thread:
        thread.submit(run).result()


def preflight(folder: Path, *options: object) -> tuple[int, dict[str, list[str]]]:
    command = [sys.executable, "-m", "hopsight", "preflight", "--config", folder / CONFIG, "--json", *options]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.stdout, run.stderr
    findings = json.loads(run.stdout)["findings"]
    return run.returncode, {f["kind"]: [name.split()[0] for name in f["names"]] for f in findings if f["change"]}


def test_preflight_finds_what_is_amiss_on_real_switches_and_hosts(tmp_path: Path) -> None:
    def test(site: LinuxSite) -> None:
        shell("spine-a", [f"tc filter del dev {port} ingress prio 1" for port in PORTS["spine-a"]])  # its mirror
        shell("far", [f"tc filter del dev {port} ingress prio 2" for port in PORTS["far"]])  # its decapsulation
        rule = "chain in { type filter hook input priority 0; tcp dport 47011 reject with tcp reset; }"
        shell("dns", [f"nft 'table ip firewall {{ {rule}; }}'"])
        shell("both", ["ip rule del from 10.2.2.1"])
        listed = (tmp_path / TOPOLOGY).read_text()
        (tmp_path / TOPOLOGY).write_text(listed.replace("erspan: 2", "erspan: 1", 1))
        serve = "import socket; server = socket.create_server(('', 47011)); print(flush=True); input()"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with ExitStack() as running:
            listener = running.enter_context(subprocess.Popen([*inside("ntp"), sys.executable, "-c", serve], **pipes))
            running.callback(listener.kill)
            listener.stdout.readline()
            running.enter_context(site.dropping("mail", "input", "", 1))
            assert preflight(tmp_path, "--out", tmp_path / "measured.yaml") == (
                1,
                {
                    "no_mirror": ["spine-a"],
                    "no_decap": ["far"],
                    "no_reply": ["mail"],
                    "reply_dscp": ["dns"],
                    "port_open": ["ntp"],
                    "host_bonded": ["both"],
                    "mirror_differs": ["spine-b"],
                },
            )
        assert read_model(tmp_path / "measured.yaml", TopologyFile) == SITE

    on_the_site(tmp_path, test)


def test_preflight_measures_a_real_policer(tmp_path: Path) -> None:
    def test(_: LinuxSite) -> None:
        frame = 14 + MTU  # it counts bytes, as EOS does, and is set for so many of the largest
        shell("far", [f"tc qdisc add dev copies root tbf rate {1500 * frame}bps burst {150 * frame} limit {2 * frame}"])
        preflight(tmp_path, "--only", "far", "--limits", "6400", "--out", tmp_path / "measured.yaml")
        switches = read_model(tmp_path / "measured.yaml", TopologyFile).switches
        limits = {switch.name: switch.mirror.limit for switch in switches if switch.mirror.limit}
        assert limits == pytest.approx({"far": 1500}, rel=0.15)

    on_the_site(tmp_path, test)


def test_a_server_with_one_address_on_two_tors_needs_no_change_if_the_file_says_so(tmp_path: Path) -> None:
    def test(_: LinuxSite) -> None:
        assert preflight(tmp_path) == (0, {})

    on_the_site(tmp_path, test, SITE.model_copy(update={"hosts": HOSTS | {"both": ["10.2.1.1"]}}))


def test_no_probe_is_sent_to_a_spine_that_has_no_link_to_its_rack(tmp_path: Path) -> None:
    """Such a probe would go by way of another rack, and its host would seem to be under that ToR too."""
    uneven = SITE.model_copy(deep=True)
    spine_a, spine_b, home, *_, far = uneven.switches
    spine_a.ports, spine_b.ports = [PROBER, "home", "left", "right"], [PROBER, *RACKS]
    home.ports.remove(PROBER), far.ports.remove("spine-a")

    def test(_: LinuxSite) -> None:
        for host in RACKS["far"]:
            shell("spine-a", [f"ip route add {HOSTS[host][0]} via {home.address} dev home onlink"])
            shell("home", [f"ip route add {HOSTS[host][0]} via {spine_b.address} dev spine-b onlink"])
        shell("spine-a", [f"ip route add default via {home.address} dev home onlink"])
        shell("home", [f"ip route add {far.address} via {spine_b.address} dev spine-b onlink"])
        assert preflight(tmp_path) == (0, {})

    on_the_site(tmp_path, test, uneven)


def test_copies_may_come_through_a_pipe(tmp_path: Path) -> None:
    """They might come from `tcpdump` on an analyzer's machine."""
    capture = (
        "import socket, struct, sys; tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 8);"
        f"tap.setsockopt(1, 33, 1 << 24); tap.bind(('{clos.MANAGEMENT}', 0x800)); out = open(sys.argv[1], 'wb', 0);"
        "out.write(struct.pack('<IHH4I', 0xA1B2C3D4, 2, 4, 0, 0, 9999, 1))\n"
        "while frame := tap.recv(9999): out.write(struct.pack('<4I', 0, 0, len(frame), len(frame)) + frame)"
    )

    def test(_: LinuxSite) -> None:
        os.mkfifo(pipe := tmp_path / "copies")
        with subprocess.Popen([sys.executable, "-c", capture, pipe]) as capturing:
            try:
                assert preflight(tmp_path, "--copies", pipe) == (0, {})
            finally:
                capturing.kill()

    on_the_site(tmp_path, test)


@pytest.mark.cluster
@pytest.mark.cores(8)
@pytest.mark.parametrize("has_bonds", [True, False], ids=["bonded", "no bond"])
def test_after_a_preflight_a_fault_on_one_tor_of_a_pair_is_named(tmp_path: Path, has_bonds: bool) -> None:
    """With bonds, `web` and `db` are each on both ToRs, under one address. `both` keeps an address on each."""
    topology = SITE.model_copy(deep=True)
    for tor in (switch for switch in topology.switches if has_bonds and switch.name in ("left", "right")):
        tor.ports = [*SPINES, "web", "db", "both"]

    def test(site: LinuxSite) -> None:
        assert preflight(tmp_path) == (0, {})
        with (
            site.without("spine-a", clos.MIRROR),
            site.without("far", clos.DECAP),
            site.dropping("mail", "input", "", 1),
        ):
            assert preflight(tmp_path) == (1, {"no_mirror": ["spine-a"], "no_decap": ["far"], "no_reply": ["mail"]})
        site.nodes.start()
        wait_until_ready(site.nodes, site.client)
        deadline = time.monotonic() + 60
        while site.client.switch("right").coverage != "healthy":
            assert time.monotonic() < deadline, site.client.switch("right").why
            time.sleep(0.2)
        before = site.client.alert_page()
        with site.dropping("right", "forward", 'iifname "spine-*"', 1000):
            assert site.client.alert_page(before.cursor, 10).events, "it was not alerted in time"
            time.sleep(3)
        assert {event.switch for event in site.client.alert_page().events} == {"right"}

    on_the_site(tmp_path, test, topology)


@pytest.mark.skipif(bool(namespaces.missing(bgp.PROGRAMS)), reason="FRR is not installed")
def test_hosts_that_frr_routes_answer_in_ipv6_and_what_is_amiss_there_is_found(tmp_path: Path) -> None:
    def test(site: LinuxSite) -> None:
        assert preflight(tmp_path) == (0, {})
        deaf = site.dropping("host-0-1", "input", "", 1)
        with site.without("spine-a", clos.MIRROR), site.without("tor-2", clos.DECAP), deaf:
            found = preflight(tmp_path)
        assert found == (1, {"no_mirror": ["spine-a"], "no_decap": ["tor-2"], "no_reply": ["host-0-1"]})

    on_the_site(tmp_path, test, linux_topology(6))
