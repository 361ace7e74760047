"""Which faults must be alerted in 10 s, and from what rate. What the campaigns excuse is here, or in `real_gear.py`.

The rules are those of the promise and of docs/outcomes.md. None may be added because a method finds a case hard.
"""

import math

from hopsight_lab.checks.injection import FRAMES
from hopsight_lab.checks.limits import CRITICAL_RATE
from hopsight_lab.checks.reach import needs_payload
from hopsight_lab.record.layout import tier_of
from hopsight_lab.scenario.schema import Shape, SwitchFault

DUE_S = 10
LINK_RATE = 0.0004  # a link's rate is due from this times the uplinks of its lower switch, or the hosts of its rack
OUTAGES = 50  # loss that comes as outages is due if so many fall in the time allowed
INTACT_CHECKSUM_RATE = 0.05  # such corruption costs no probe, so no rate is promised; the base load shows this much
WORST_PORT_RATE = 0.5  # a host's port that drops nearly everything looks like a host that is off


def meets_no_probe(fault: SwitchFault, shape: Shape) -> bool:
    """Whether a fault meets no probe, or leaves no trace on any. Such a fault is never drawn."""
    if tier_of(fault.switch) != "tor":
        return False
    only_between_hosts = fault.direction == "across"
    only_resets = from_hosts(fault) and (fault.kind == "corruption" or fault.min_bytes > 0)  # 40 bytes, no payload
    traceless = to_hosts(fault) and fault.keeps_checksum and not shape.mirror_egress
    return only_between_hosts or only_resets or traceless


def looks_like_the_hosts(fault: SwitchFault, shape: Shape) -> bool:
    """A ToR eats a reply and its copy, drops a probe on a last hop that has no egress copy, or drops all that is
    bound for its hosts. No alert is due, but the ToR must not read healthy."""
    if to_hosts(fault):
        return drops_everything(fault) or not (shape.mirror_egress or fault.eats_mirror)
    return from_hosts(fault) and fault.eats_mirror


def looks_like_shut_links(fault: SwitchFault) -> bool:
    """Whether a fault looks like shut links at a switch with no host below it, which only loopbacks reach. No alert is
    then due."""
    return fault.kind == "switch_down" or drops_everything(fault)


def drops_everything(fault: SwitchFault) -> bool:
    """Whether a fault drops all that passes its place in one queue at least, whatever the size and the moment."""
    spares_some = fault.min_bytes or fault.per_bytes or fault.every
    return fault.kind in ("loss", "blackhole") and fault.rate == 1 and not spares_some


def may_need_loopback(fault: SwitchFault, shape: Shape) -> bool:
    """Whether probes to hosts may fail to meet a ToR's fault, or to tell it from the hosts. Such a fault is not
    drawn at a ToR that does not end IP-in-IP."""
    return needs_payload(fault) or fault.eats_mirror or drops_everything(fault) or not shape.mirror_egress


def from_hosts(fault: SwitchFault) -> bool:
    return _only_at_host_ports(fault, "up", "ingress")


def to_hosts(fault: SwitchFault) -> bool:
    return _only_at_host_ports(fault, "down", "egress")


def at_host_ports(fault: SwitchFault) -> bool:
    """No loopback probe meets such a fault."""
    return from_hosts(fault) or to_hosts(fault)


def least_rate(fault: SwitchFault, shape: Shape, rack_hosts: int) -> float:
    """The lowest `rate` at which a fault that is otherwise like this one is due; over 1 if there is none."""
    if fault.peer:
        uplinks = {"spine": shape.borders, "leaf": shape.spines_per_plane, "tor": shape.leaves_per_pod}
        uplinks["host"] = rack_hosts
        lower = [tier for tier in uplinks if tier in map(tier_of, (fault.switch, fault.peer))][-1]
        rate = LINK_RATE * uplinks[lower]
    elif fault.chip is not None:
        share = _share_on_chip(fault, fault.chip, shape)
        rate = CRITICAL_RATE / share if share else math.inf
    else:
        rate = CRITICAL_RATE
    if fault.per_bytes and from_hosts(fault):
        rate *= FRAMES[1] / FRAMES[0]
    if fault.every and fault.active:
        rate *= fault.every / fault.active
    if fault.burst_ms:
        rate = max(rate, OUTAGES * fault.burst_ms / 1000 / DUE_S)
    return max(rate, INTACT_CHECKSUM_RATE * fault.keeps_checksum)


def _only_at_host_ports(fault: SwitchFault, direction: str, stage: str) -> bool:
    faces_hosts = tier_of(fault.peer) == "host" if fault.peer else fault.direction == direction
    return tier_of(fault.switch) == "tor" and fault.stage == stage and faces_hosts


def _share_on_chip(fault: SwitchFault, chip: int, shape: Shape) -> float:
    """The chip's share of the spine's ports that the fault acts on; for `any`, on the side where it has more."""
    to_borders, to_leaves = (
        len(range(chip, ports, shape.spine_chips)) / ports for ports in (shape.borders, shape.pods)
    )
    if fault.direction == "any":
        return max(to_borders, to_leaves)
    return to_borders if (fault.direction, fault.stage) in (("down", "ingress"), ("up", "egress")) else to_leaves
