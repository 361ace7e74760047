"""An alert's evidence as a pcapng. Analyzers keep no copy's bytes, so the packets are rebuilt from the sealed plans."""

import struct
from collections.abc import Iterator, Mapping

from hopsight.analyzer.paths import describe_probe
from hopsight.api.web import pcapng
from hopsight.base.records import AlertEvent, Evidence, Seal, batch_of
from hopsight.plan.rounds import Plan
from hopsight.plan.site import Site
from hopsight.prober.writer import Writer
from hopsight.status.wording import describe_fault
from hopsight.topology.fabric import Fabric
from hopsight.wire.layout import DONT_FRAGMENT, IPV6, PLAIN_IPV4, TTL, layout_of
from hopsight.wire.probe import ACK, RST, TCP, TCP_BYTES

REBUILT = (
    "REBUILT, NOT CAPTURED. hopsight keeps which mirrors saw each probe, but not the copies' bytes. Each probe here is "
    "byte for byte what the prober sent, less the IP-in-IP layers removed by then, and appears once for each mirror "
    "that copied it; the interface names that mirror. TTLs are as sent, resets are as a plain host would write them, "
    "a MAC that the topology does not give is zero, and the times show only the order."
)
UNSTAMPED = (
    " These were planned by an earlier release: they are right only if the secret and the probed port are unchanged."
)


def capture_of(firing: AlertEvent, seals: Mapping[int, Seal | None], sites: Mapping[int, Site]) -> bytes | None:
    """The pcapng of an alert's probes. `seals` is by batch, and `sites` by the topology of their plans. None if no
    probe can be rebuilt."""
    frames, rebuilt, caveat = list[pcapng.Frame](), 0, ""
    for probe in firing.evidence:
        probe_id = int(probe.probe_id)
        seal = seals[batch_of(probe_id)]
        plan = seal and Plan.decode(seal.intent.plan)
        if not (seal and plan and (site := sites.get(plan.topology)) and plan.stamp in (0, site.stamp)):
            continue
        if not plan.is_old and plan.fits(fabric := site.fabric, site.graph) and _is_in(plan, probe_id):
            packet = Writer(site, plan.prober).packet_as_sent(plan, probe_id)
            frames += _frames(probe, packet, describe_probe(fabric, seal, probe_id)["hops"], fabric)
            rebuilt, caveat = rebuilt + 1, caveat if plan.stamp else UNSTAMPED
    summary = f"{describe_fault(firing)}. This file has {rebuilt} of the alert's {len(firing.evidence)} probes."
    return pcapng.encode(frames, f"{summary} {REBUILT}{caveat}", firing.at) if frames else None


def _is_in(plan: Plan, probe_id: int) -> bool:
    """Whether the plan has that probe. It does not if the prober died before it had reported the round."""
    return probe_id - batch_of(probe_id) < plan.count


def _frames(probe: Evidence, packet: bytes, hops: list[dict], fabric: Fabric) -> Iterator[pcapng.Frame]:
    """Where the seal kept no hops, the alert still vouches for the last mirror that saw the probe."""
    layers, layout = 0, layout_of(packet)
    while packet[layout.header_bytes * layers + layout.protocol_at] == layout.tunnel:
        layers += 1
    outward_hops = layers or len(probe.path) // 2
    path = [hop["switch"] or known for hop, known in zip(hops, probe.path, strict=False)] or probe.path
    macs = [int(fabric.mac[fabric.number[name]]) if name in fabric.number else 0 for name in map(str, path)]
    seen = [
        2 * at + leaving for at, hop in enumerate(hops) for leaving in (0, 1) if hop[("ingress", "egress")[leaving]]
    ]
    points = seen or [probe.last_point] * (probe.last_point >= 0)
    story = f"probe {probe.probe_id}, rebuilt:"
    yield pcapng.Frame("prober", _frame(0, macs[0], packet), f"{story} as sent")
    for point in points:
        hop, leaving = divmod(point, 2)
        other = hop + 1 if leaving else hop - 1
        to_switch = 0 <= other < len(path) and (other < outward_hops) == (hop < outward_hops)
        ends = (macs[other] if to_switch else 0, macs[hop])
        is_reply = hop >= outward_hops
        inner = packet[layout.header_bytes * min(layers, hop + leaving) :]
        remark = f"{story} {'its reset' if is_reply else 'seen'} {'leaving' if leaving else 'entering'} {path[hop]}"
        if hops and hops[hop]["changed"]:
            remark += "; a copy from this switch had a CHANGED payload, shown here as sent"
        elif point == probe.last_point:
            remark += "; LAST SEEN WELL HERE"
        source, destination = ends[::-1] if leaving else ends
        octets = _frame(source, destination, _reset_for(inner) if is_reply else inner)
        yield pcapng.Frame(f"{path[hop]} {'egress' if leaving else 'ingress'}", octets, remark)


def _frame(source: int, destination: int, packet: bytes) -> bytes:
    return destination.to_bytes(6) + source.to_bytes(6) + layout_of(packet).ether_type.to_bytes(2) + packet


def _reset_for(syn: bytes) -> bytes:
    """The reset that answers a SYN, with the same DSCP and no ECN bits. The flow label that a host would choose is not
    known."""
    layout = layout_of(syn)
    source_port, closed_port, sequence = struct.unpack_from("!HHI", syn, layout.header_bytes)
    addresses = syn[layout.destination_at : layout.header_bytes] + syn[layout.source_at : layout.destination_at]
    token = (sequence + 1 + len(syn) - layout.header_bytes - TCP_BYTES) % 2**32
    if layout == IPV6:
        ip = struct.pack("!IHBB", int.from_bytes(syn[:4]) & 0xFFC00000, TCP_BYTES, TCP, TTL)
    else:
        ip = struct.pack(
            "!BBHHHBB", PLAIN_IPV4, syn[1] & 0xFC, layout.header_bytes + TCP_BYTES, 0, DONT_FRAGMENT, TTL, TCP
        )
        ip += _checksum(ip + addresses)
    tcp = struct.pack("!HHIIBBH", closed_port, source_port, 0, token, 0x50, RST | ACK, 0)
    return ip + addresses + tcp + _checksum(addresses + struct.pack("!HH", TCP, TCP_BYTES) + tcp) + bytes(2)


def _checksum(words: bytes) -> bytes:
    return (-int.from_bytes(words) % 0xFFFF).to_bytes(2)
