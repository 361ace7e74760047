"""Faults and congestion on gear that is less helpful than the lab's usual, and what is due there.

Every trait lasts for the whole scenario, and the system is told of none. A fault stays due unless no probe could meet
it, or nothing in the packets could tell it from the hosts' doing or show its place.
"""

from random import Random
from typing import Literal

from hopsight_lab.checks.reach import needs_missing_loopback
from hopsight_lab.scenario.schema import SwitchFault
from hopsight_lab.sim.campaigns import due, routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.faults import SHAPES
from hopsight_lab.sim.campaigns.production import DAY_S, LONG_S, SHORT_S, with_faults

QUEUE_MS = (0.04, 0.04, 0.14)  # 1.8 MB at 400G and at 100G
ROUTINE: list[routine.Routine] = [routine.hosts_off, routine.spraying, routine.surges, routine.light_congestion]


def real_gear(random: Random) -> Draft:
    """Some scenarios have one trait, so that a failure is easy to read, and some have most."""
    draft, chance, surely = Draft(random, DAY_S), random.choice([0, 0.25, 0.6]), random.choice(TRAITS)
    for add in TRAITS:
        if add is surely or random.random() < chance:
            add(draft)
    routine.add_routine(draft, ROUTINE)
    for _ in range(2):
        routine.heavy_congestion(draft)
    queue_ms = random.choice([*QUEUE_MS, 1])
    for congestion in draft.of_kind("congestion"):
        congestion.queue_ms = queue_ms
    with_faults(draft, SHAPES | {"per_bytes": 8}, (SHORT_S, SHORT_S, LONG_S))
    for fault in draft.faults:
        fault.expect = expectation(draft, fault)
    return draft


def _slow_hosts(draft: Draft) -> None:
    draft.add({"at": 0, "kind": "host_jitter", "rack": "tor-*", "most_ms": draft.random.choice([0.2, 2, 2])})


def _small_mtu(draft: Draft) -> None:
    draft.add({"at": 0, "kind": "mirror_mtu", "switch": draft.random.choice(["*", "*", "tor-*"])})


def _no_ip_in_ip(draft: Draft) -> None:
    switches = draft.random.choice(["*", "*", "tor-*", "leaf-*"])
    draft.add({"at": 0, "kind": "decap_limit", "switch": switches, "per_second": 0})


def _early_copies(draft: Draft) -> None:
    draft.shape.mirror_egress = True
    draft.add({"at": 0, "kind": "early_egress_copy", "switch": draft.random.choice(["*", "tor-*"])})


def _firewalls(draft: Draft) -> None:
    """Gives hosts firewalls. Without IP-in-IP some must answer, or no probe would ever come back."""
    share = 0.3 if draft.of_kind("decap_limit") else draft.random.choice([0.3, 1, 1])
    fields = {"kind": "host_firewall", "rack": routine.some_racks(draft), "share": share}
    draft.add({"at": 0, "icmp": draft.random.random() < 0.5} | fields)


def _pipelines(draft: Draft) -> None:
    draft.shape.mirror_egress, draft.shape.erspan = True, draft.random.choice([2, 3])  # or it could not show
    draft.add({"at": 0, "kind": "interleaved_copies", "switch": "*"})


def _cut_through(draft: Draft) -> None:
    for switches in draft.random.choice([["*"], ["spine-*", "leaf-*"], ["leaf-*", "tor-*"], ["border-*", "spine-*"]]):
        draft.add({"at": 0, "kind": "cut_through", "switch": switches})


TRAITS = [_slow_hosts, _small_mtu, _no_ip_in_ip, _early_copies, _firewalls, _pipelines, _cut_through]


def expectation(draft: Draft, fault: SwitchFault) -> Literal["alert", "either", "not_healthy"]:
    """`not_healthy` speaks of one switch, so for a link it is `either`."""
    shape = draft.shape
    if fault.switch in _with(draft, "early_egress_copy"):
        shape = shape.model_copy(update={"mirror_egress": False})
    # A packet can be addressed straight to any of these, whatever the switches above it do.
    can_turn = set(draft.layout.switches) - _with(draft, "decap_limit")
    if due.meets_no_probe(fault, shape) or needs_missing_loopback(draft.layout, fault, can_turn):
        return "either"
    if due.looks_like_the_hosts(fault, shape) or _is_behind_firewalls(draft, fault) or _has_no_copies(draft, fault):
        return "either" if fault.peer else "not_healthy"
    return "alert"


def _with(draft: Draft, kind: str) -> frozenset[str]:
    return frozenset[str]().union(*map(draft.layout.place_of, draft.of_kind(kind)))


def _is_behind_firewalls(draft: Draft, fault: SwitchFault) -> bool:
    """Whether firewalls hide the fault. Nothing comes up from a silent host. On the way down to it, only the copies'
    sequence numbers can tell a lost probe from a lost copy."""
    for firewall in draft.of_kind("host_firewall"):
        may_be_silent = fault.switch in draft.layout.place_of(firewall) and (firewall.share == 1 or fault.peer)
        if may_be_silent and (due.from_hosts(fault) or (due.to_hosts(fault) and draft.shape.erspan == 1)):
            return True
    return False


def _has_no_copies(draft: Draft, fault: SwitchFault) -> bool:
    """No hop without mirror coverage may raise an alert, and the promise's 1,500-byte probes have none there.
    Unmarked ones still show that something is lost."""
    by_size = fault.min_bytes or (fault.per_bytes and not due.from_hosts(fault))
    return bool(by_size and {fault.switch, fault.peer} & _with(draft, "mirror_mtu"))
