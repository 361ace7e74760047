"""The mirror session and ACL that hopsight needs on a switch, as a fragment of SONiC's config_db.json."""

from typing import Any

from hopsight.topology.schema import Switch

SESSION = "hopsight"
ERSPAN_ETHERTYPES = {1: "0x88be", 2: "0x88be", 3: "0x22eb"}


def mirror_config(switch: Switch, edge_peers: set[str], analyzers: str, dscp: int) -> dict[str, Any]:
    """`edge_peers` are the hosts and the probers. The switch must have a `mirror` and its `interfaces`."""
    assert switch.mirror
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
            rules[f"{table}|MARKED"] = {
                "PRIORITY": "9999",
                "DSCP": str(dscp),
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
