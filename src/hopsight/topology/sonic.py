"""The mirror session and ACL that hopsight needs on a switch, as a fragment of SONiC's config_db.json."""

from collections.abc import Iterable
from itertools import product
from typing import Any

from hopsight.topology.schema import Switch, TopologyFile

SESSION, TOP_PRIORITY = "hopsight", 9999
ERSPAN_ETHERTYPES = {1: "0x88be", 2: "0x88be", 3: "0x22eb"}


def mirror_matches(marks: Iterable[int], probers: Iterable[str]) -> list[tuple[int, str, str]]:
    """What a switch copies: a DSCP, and `src` or `dst` with a prober's address. Customers may use any DSCP."""
    return list(product(sorted(set(marks)), ("src", "dst"), probers))


def mirror_config(switch: Switch, topology: TopologyFile, analyzers: str, marks: Iterable[int]) -> dict[str, Any]:
    """The switch must have a `mirror` and its `interfaces`."""
    assert switch.mirror
    edge_peers, matches = {*topology.hosts, *topology.probers}, mirror_matches(marks, topology.probers.values())
    named = [(peer, interface) for peer, interface in zip(switch.ports, switch.interfaces, strict=True) if interface]
    leaving = {"none": [], "edge": [port for port in named if port[0] in edge_peers], "all": named}
    tables, rules = {}, {}
    for stage, ports in (("ingress", named), ("egress", leaving[switch.mirror.egress])):
        if ports:
            table = f"HOPSIGHT_{stage.upper()}"
            tables[table] = {
                "type": "MIRROR",
                "stage": stage,
                "policy_desc": "hopsight probes (untested on hardware)",
                "ports": [interface for _, interface in ports],
            }
            for number, (mark, end, prober) in enumerate(matches):
                rules[f"{table}|MARKED_{number}"] = {
                    "PRIORITY": str(TOP_PRIORITY - number),
                    "DSCP": str(mark),
                    f"{end.upper()}_IP": f"{prober}/32",
                    f"MIRROR_{stage.upper()}_ACTION": SESSION,
                }
    session = {
        "type": "ERSPAN",
        "src_ip": switch.address,
        "dst_ip": analyzers,
        "gre_type": ERSPAN_ETHERTYPES[switch.mirror.erspan],
        "dscp": "0",  # never the probes' mark, or copies that cross the fabric would be copied again
        "ttl": "64",
        "queue": "0",
    }
    return {"MIRROR_SESSION": {SESSION: session}, "ACL_TABLE": tables, "ACL_RULE": rules}
