"""What a switch's running configuration shows to stand in the way of probes, whatever its operating system."""

from collections import defaultdict
from ipaddress import ip_address

from hopsight.base.config import Probing
from hopsight.topology.dual_stack import FAMILIES, in_family
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.topology.switch_setup import Routed, Running
from hopsight.topology.watchable import some

UNCHECKED = "Without --running, its address, its VRFs and any rewriting of DSCP are not checked."


def obstacles(
    switch: Switch, ports: list[str], topology: TopologyFile, probing: Probing, running: Running
) -> list[str]:
    """A sentence for each. `ports` are from `bound_ports`."""
    addresses = filter(None, (in_family(switch.address, family) for family in FAMILIES))
    found = [text for own in addresses for text in _of_address(own, running)]
    found += _of_overlays(switch, ports, topology, running)
    members = [member for member, bundle in running.bundle_of.items() if bundle in ports]
    rewriting = defaultdict[str, list[str]](list)
    for port in (*ports, *members):
        for what in running.rewriting.get(port, ()):
            rewriting[what].append(port)
    for what, own in rewriting.items():
        found.append(f"On {some(own)}, {what}. No switch copies a probe that has lost its mark: exempt the marks.")
    for label, traffic in probing.classes.items():
        if running.class_of(traffic.dscp) in running.classes_with_wred:
            found.append(
                f"The queue of the class {label} has WRED. Hosts' resets are not ECN-capable, so a busy queue may drop "
                "them, which reads as loss: have the hosts set ECT on them."
            )
    return found


def _of_address(address: str, running: Running) -> list[str]:
    addresses = {str(prefix.ip): each for each in running.routed.values() for prefix in each.prefixes}
    if (own := addresses.get(address)) is None:
        loopbacks = [f"{each.name} has {it}" for it, each in addresses.items() if each.name.startswith("Loopback")]
        hint = f" ({some(loopbacks)})" * bool(loopbacks)
        return [f"No front-panel or loopback interface has {address}{hint}, so no probe ends there: correct `address`."]
    if own.vrf:
        return [f"{address} is in VRF {own.vrf}, and copies and IP-in-IP use the default VRF: correct `address`."]
    return []


def _of_overlays(switch: Switch, ports: list[str], topology: TopologyFile, running: Running) -> list[str]:
    """Sentences on the ports that lead into a VRF or VXLAN. A port may carry several interfaces. A host's is known by
    its subnet; to a switch, any plain one will do."""
    peers = defaultdict[str, list[str]](list)
    for port, peer in zip(ports, switch.ports, strict=True):
        carried, addresses = running.routed_on(port), [*map(ip_address, topology.hosts.get(peer, ()))]
        with_host = [it for it in carried if any(own in net.network for net in it.prefixes for own in addresses)]
        overlays = [*filter(None, map(_overlay_of, with_host or carried))]
        if overlays and (len(overlays) == len(with_host or carried) or (addresses and not with_host)):
            peers[overlays[0]].append(peer)
    return [
        f"The way to {some(own)} is {overlay}. Probes stay in the default VRF and outside VXLAN, so none can test it."
        for overlay, own in peers.items()
    ]


def _overlay_of(interface: Routed) -> str:
    words = [f"is in VRF {interface.vrf}"] * bool(interface.vrf) + ["is carried by VXLAN"] * interface.is_in_vxlan
    return f"{interface.name}, which {' and '.join(words)}" * bool(words)
