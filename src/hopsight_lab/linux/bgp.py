"""Routes the Linux Clos in IPv6 with FRR: unnumbered eBGP, with AS numbers as RFC 7938 lays them out."""

import shutil
import time
from collections.abc import Iterable

from hopsight.topology.schema import Switch, TopologyFile
from hopsight_lab.network.namespaces import NAMES, Unavailable, inside, shell

ZEBRA, BGPD = PROGRAMS = "/usr/lib/frr/zebra", "/usr/lib/frr/bgpd"
FIRST_AS, CONVERGED_WITHIN_S = 64512, 60.0


def router_commands(described: TopologyFile, switch: Switch, announced: Iterable[str]) -> list[list[str]]:
    """Writes its configuration. The daemons run as FRR's own user, so their files are on the lab's own file system."""
    home = NAMES / f".frr-{switch.name}"
    home.mkdir()
    shutil.chown(home, "frr", "frr")
    (home / "bgpd.conf").write_text(_configuration(described, switch, announced))
    shared = f"-P 0 -z {home}/zserv --vty_socket {home} --log stdout"
    wait = f"until test -e {home}/zserv; do sleep 0.05; done"
    return [
        [*inside(switch.name), "sh", "-c", script]
        for script in (
            f"exec {ZEBRA} {shared} -i {home}/zebra.pid -f /dev/null",
            f"{wait}; exec {BGPD} {shared} -i {home}/bgpd.pid -f {home}/bgpd.conf",
        )
    ]


def _configuration(described: TopologyFile, switch: Switch, announced: Iterable[str]) -> str:
    """FRR's configuration for a switch. Each ToR has an AS of its own, and each tier above shares one, so that no route
    goes down and up again."""
    names = [other.name for other in described.switches]
    alike = [other.name for other in described.switches if other.tier == switch.tier != "tor"] or [switch.name]
    peers = [peer for peer in switch.ports if peer in names]
    lines = [
        f"router bgp {FIRST_AS + names.index(alike[0])}",
        f"bgp router-id 10.0.0.{names.index(switch.name) + 1}",
        "no bgp ebgp-requires-policy",
        "no bgp default ipv4-unicast",
        "no bgp network import-check",
        "bgp bestpath as-path multipath-relax",
        *(f"neighbor {peer} interface remote-as external" for peer in peers),
        *(f"neighbor {peer} timers connect 1" for peer in peers),
        "address-family ipv6 unicast",
        *(f"neighbor {peer} activate" for peer in peers),
        *(f"network {address}/128" for address in announced),
    ]
    return "\n".join(lines) + "\n"


def wait_for_routes(ways: dict[str, dict[str, set[str]]]) -> None:
    """Waits until each switch's kernel routes each of those addresses by just those ports."""
    deadline = time.monotonic() + CONVERGED_WITHIN_S
    for switch, routes in ways.items():
        for address, ports in routes.items():
            while ports != {*shell(switch, [f"ip -6 route show {address}"]).split()} & ports:
                if time.monotonic() > deadline:
                    raise Unavailable(f"BGP gave {switch} no route to {address} by {', '.join(sorted(ports))}")
                time.sleep(0.2)
