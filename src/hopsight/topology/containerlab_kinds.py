"""What each of containerlab's kinds of node says of its part in a network."""

import re
from collections.abc import Callable
from functools import partial

from hopsight.topology.port_names import eos_name, sonic_name

# These say nothing of what runs in the node. It is a host unless it looks like a router.
GENERAL = {"linux", "ext-container", "k8s-kind", "host", "generic_vm", "freebsd", "openbsd"}
TESTERS = {"keysight_ixia-c-one", "spirent_stc", "rtbrick_bngblaster", "bngblaster"}
BRIDGES = {"bridge", "ovs-bridge"}
NETWORK_SYSTEM = re.compile(
    r"(vr|sonic)-.+|c8000|ceos|crpd|cvx|frr|frrouting|openwrt|rare|srl|xrd|cjunosevolved"
    r"|(6wind|ale|arista|arrcus|aruba|ciena|cisco|cumulus|dell|fdio|huawei|ipinfusion|juniper|mikrotik|nokia|nvidia"
    r"|plvision|vyosnetworks)_.+"
)
PORT_NAMES: dict[str, Callable[[str], str]] = {
    **dict.fromkeys(("sonic-vs", "sonic-vm", "plvision_sonic"), sonic_name),
    "dell_sonic": partial(sonic_name, lanes=1),  # as its images are shipped; another HwSKU may have four
    **dict.fromkeys(("ceos", "arista_ceos", "vr-veos", "vr-arista_veos", "arista_veos"), eos_name),
}


def is_known(kind: str) -> bool:
    return kind in GENERAL | TESTERS | BRIDGES or bool(NETWORK_SYSTEM.fullmatch(kind))
