"""Which topologies the running nodes can read, while some are of an earlier release. No I/O.

A node that lacks one of a topology's columns works out another fingerprint, and never changes to it.
"""

from collections.abc import Mapping
from dataclasses import replace

from hopsight.topology.addresses import copy_families, families_of, has_family
from hopsight.topology.domains import domains_of
from hopsight.topology.fabric import TO_OWN_LEVEL, Fabric

# Each node tells this among its counters. Raise it when a Fabric gains a column or a shape, and name those below.
FORM_COUNTER, FORM = "topology_form", 2


def nodes_behind(nodes: Mapping[str, Mapping[str, float]], watched: Fabric) -> list[str]:
    """The nodes that may read only the first form. Those of 0.3.0 tell no form, but show it by what they watch."""
    if beyond_first_form(watched) or in_first_form(watched) is not watched:
        return []
    return sorted(node for node, counters in nodes.items() if counters and counters.get(FORM_COUNTER, 1) < FORM)


def beyond_first_form(fabric: Fabric) -> list[str]:
    """What the topology has that the first form cannot hold, and that is needed to probe it as it asks."""
    needs_ipv6 = (
        6 in (*families_of(fabric), *copy_families(fabric)) or not has_family(fabric, fabric.ipv6_keys, 4).all()
    )
    has = {
        "IPv6": needs_ipv6,
        "a mirror's limit": len(fabric.mirror_limit),
        "links within one level": (fabric.port_kind == TO_OWN_LEVEL).any(),
        "several fabrics": len(domains_of(fabric)) > 1,
        "rails with no spines": fabric.leading_tops < (fabric.level == 0).sum(),
        "no hosts": not fabric.nic_host,
    }
    return [what for what, is_there in has.items() if is_there]


def in_first_form(fabric: Fabric) -> Fabric:
    """The topology without its lists of the ports and addresses that are not probed; itself if it has none. Answers
    that need those lists are then `unknown`, as for any topology that was stored in that form."""
    if not (fabric.unprobed_peers or len(fabric.ipv6)):
        return fabric
    no_keys, no_octets = fabric.ipv6_keys[:0], fabric.ipv6[:0]
    return replace(
        fabric, unprobed_switches=[], unprobed_interfaces=[], unprobed_peers=[], ipv6_keys=no_keys, ipv6=no_octets
    )
