"""A switch's set-up for SONiC. Untested on hardware."""

from typing import Any

from hopsight.topology.switch_setup import COPY_DSCP, COPY_TTL, NAME, UNTESTED, SwitchSetup
from hopsight.wire.erspan import ERSPAN_1_OR_2, ERSPAN_3, SPECTRUM

TOP_PRIORITY = 9999
STOCK_TUNNEL = "IPINIP_TUNNEL"


def config_db(setup: SwitchSetup, qos_map: str, is_spectrum: bool) -> dict[str, Any]:
    """The mirror session, its ACL and the marks' traffic classes, for `config load`."""
    tables, rules = {}, {}
    for stage, ports in (("ingress", setup.entering), ("egress", setup.leaving)):
        if ports:
            table = f"HOPSIGHT_{stage.upper()}"
            tables[table] = {"type": "MIRROR", "stage": stage, "policy_desc": UNTESTED, "ports": ports}
            for number, (mark, end, prober) in enumerate(setup.matches):
                rules[f"{table}|MARKED_{number}"] = {
                    "PRIORITY": str(TOP_PRIORITY - number),
                    "DSCP": str(mark),
                    f"{end.upper()}_IP": f"{prober}/32",
                    f"MIRROR_{stage.upper()}_ACTION": NAME,
                }
    session = {
        "type": "ERSPAN",
        "src_ip": setup.address,
        "dst_ip": setup.analyzers,
        "gre_type": hex(SPECTRUM if is_spectrum else ERSPAN_3 if setup.erspan == 3 else ERSPAN_1_OR_2),
        "dscp": str(COPY_DSCP),
        "ttl": str(COPY_TTL),
        "queue": "0",
    }
    fragment: dict[str, Any] = {"MIRROR_SESSION": {NAME: session}, "ACL_TABLE": tables, "ACL_RULE": rules}
    if setup.traffic_classes:
        fragment["DSCP_TO_TC_MAP"] = {qos_map: {str(mark): str(tc) for mark, tc in setup.traffic_classes.items()}}
    return fragment


def decapsulation(setup: SwitchSetup) -> list[dict[str, Any]]:
    """For `swssconfig`, since config_db has no place for it. SONiC makes the tunnel itself, but gives it no address
    at all on a switch that has over 128."""
    return [{f"TUNNEL_DECAP_TERM_TABLE:{STOCK_TUNNEL}:{setup.address}": {"term_type": "P2MP"}, "OP": "SET"}]
