"""An alert that lists causes which bring the same packets is true only if one of them is really so. A cause that is
no fault counts only in the settings in which its packets are those of a fault: anywhere else the page is needless."""

from itertools import product
from typing import Any

from hopsight.base.records import Cause
from hopsight_lab.checks.limits import AFTERMATH_S
from hopsight_lab.record.record import NULL, Alert, Episode, Leg, Record

NEARLY_EVERYTHING = 0.95  # a queue that drops no more than this while it is full can be told from an outage
BOTH_WAYS = 2  # egress copies of a probe and its reply, at a switch that copies all that leaves it
TOGETHER_S = 2.0  # two causes that begin further apart than this can be told from one


def sound_gear_behind(record: Record, alert: Alert) -> list[Episode[Any]]:
    """The events by which one of its causes that is no fault of its switch is so; empty if none is."""
    for cause in alert.either.causes if alert.either and not record.is_strict else ():
        if cause.kind == "prober_link" and (cuts := _lately(_cuts_of_its_prober(record, cause), alert)):
            return cuts
        if behind := _at_other_switches(record, alert, cause):
            return behind
        needed = [_lately(episodes, alert) for episodes in _needed_for(record, alert, cause)]
        at_each = any if cause.kind == "full_queue" else all  # a link's queue is at one of its ends
        if needed and at_each(_began_together(needed, name) for name in cause.switches):
            return [episode for each in needed for episode in each if episode.switches & {*cause.switches}]
    return []


def is_group_cut_off(record: Record, alert: Alert) -> bool:
    """Whether all the switches of one of its causes had really stopped. A group's page says that all its switches are
    unreachable. A fault in just one of them does not make that so."""
    stopped = _places(_lately([*filter(is_total, record.faults), *record.of_kind("switch_off")], alert))
    return alert.either is not None and any({*cause.switches} <= stopped for cause in alert.either.causes)


def is_total(fault: Episode[Any]) -> bool:
    spec = fault.spec
    return spec.kind != "corruption" and spec.rate == 1 and spec.is_in_every_class and not spec.min_bytes


def _at_other_switches(record: Record, alert: Alert, cause: Cause) -> list[Episode[Any]]:
    """The events that make a cause true though they are not the alert's switch's own: every link that it lists is dead
    or shut; or that switch went off just as a twin died, or began to lose where no loopback can tell the two apart."""
    layout, switch, others = record.layout, alert.switch, {*cause.switches} - {alert.switch}
    faults, shut = _lately([*record.faults], alert), _lately(record.of_kind("link_down"), alert)
    if alert.peer or alert.is_of_group:
        return []
    if cause.kind == "link":
        dead = _on_each_link([*filter(is_total, faults), *shut], switch, others)
        return dead * any(episode in faults for episode in dead)
    if cause.kind == "switched_off" and layout.tier_of(switch) == "tor" and _is_under_top(record, switch):
        uppers = {near for near in layout.neighbours(switch) if layout.number[near] < layout.number[switch]}
        return _on_each_link(shut, switch, uppers)
    if cause.kind == "fault" and switch not in cause.switches:
        silences = (it for it in _lately(record.of_kind("switch_off"), alert) if switch in it.switches)
        twins, lacks_loopbacks = others & twins_of(record, switch), _without_loopbacks(record) >= {switch}
        pairs = product(silences, (it for it in faults if it.switches & twins and (lacks_loopbacks or is_total(it))))
        return next(([off, fault] for off, fault in pairs if abs(off.start - fault.start) <= TOGETHER_S), [])
    return []


def twins_of(record: Record, switch: str) -> set[str]:
    """The switches of its tier with which it shares a neighbour, and so traffic."""
    layout = record.layout
    return {name for name in layout.around(layout.neighbours(switch)) if layout.tier_of(name) == layout.tier_of(switch)}


def _without_loopbacks(record: Record) -> set[str]:
    """The switches that limit IP-in-IP, and those below them."""
    limited = _places(record.of_kind("decap_limit"))
    return limited.union(*map(record.layout.below, limited))


def _on_each_link(episodes: list[Episode[Any]], switch: str, peers: set[str]) -> list[Episode[Any]]:
    """The episodes on the switch's links with its peers; none unless each link has one."""
    found = [[it for it in episodes if it.peer and it.ends == {switch, peer}] for peer in sorted(peers)]
    return [episode for each in found for episode in each] if all(found) else []


def _is_under_top(record: Record, switch: str) -> bool:
    """Whether the switch links to a top one that makes no copy of what it sends down. Probes for such a switch, when it
    is off, are dropped at the top: just where they would die if it were dead."""
    tier, tops = next(iter(record.layout.tiers.items()))
    is_unseen = record.scenario.fabric.egress_copies(tier) < BOTH_WAYS
    return is_unseen and not {*tops}.isdisjoint(record.layout.neighbours(switch))


def _cuts_of_its_prober(record: Record, cause: Cause) -> list[Episode[Any]]:
    prober = record.layout.only_switch_of.get(cause.switches[0])
    return [
        it
        for it in record.of_kind("prober_loss")
        if it.spec.prober == prober and it.spec.rate == 1 and it.spec.direction != "up"
    ]


def _needed_for(record: Record, alert: Alert, cause: Cause) -> list[list[Episode[Any]]]:
    """One event of each list. Hosts that answer late are not silent."""
    racks = [it for it in record.of_kind("host_off", "host_down", "host_firewall", "host_stall") if it.spec.rack]
    silent = [it for it in racks if it.spec.share == 1 and (it.spec.kind != "host_stall" or it.spec.drop == 1)]
    is_under_top = all(_is_under_top(record, name) for name in cause.switches)
    is_under_top |= {*cause.switches} <= record.layout.only_switch_of.keys()  # whose prober has no other way to send
    is_under_top |= all(
        name in record.layout.number and not record.layout.neighbours(name) for name in cause.switches
    )  # nor has that of a bare rail
    # Loopbacks need no host, so they show a ToR to be alive unless it or a switch above it stops them.
    lacks_loopbacks = {*cause.switches} <= _without_loopbacks(record)
    lacks_loopbacks &= {*cause.switches} <= _places(_unanswering(record))  # and so does a reply from its processor
    return {
        "rack_off": [[it for it in record.of_kind("host_off") if it in silent and it.spec.eats_mirror]],
        "switched_off": [record.of_kind("switch_off")] * is_under_top,
        "hosts_and_mirror": [silent, record.mirrors_off] * lacks_loopbacks,
        "hosts_and_ip_in_ip": [silent, [it for it in record.of_kind("decap_limit") if not it.spec.per_second]],
        "full_queue": [[it for it in record.of_kind("congestion") if _is_like_a_fault(record, it)]],
    }.get(cause.kind, [])


def _is_like_a_fault(record: Record, congestion: Episode[Any]) -> bool:
    """A queue that drops nearly everything; or one that is always full and that, by the wire, dropped only the hosts'
    replies, as one with WRED does."""
    spec, wire = congestion.spec, record.wire
    if spec.drop > NEARLY_EVERYTHING or spec.rate != spec.drop:
        return bool(spec.drop > NEARLY_EVERYTHING)
    dropped = wire.harmed & (wire.event == congestion.index)
    return bool(((wire.leg[dropped] == Leg.reply) & (wire.nic[dropped] != NULL)).all())


def _unanswering(record: Record) -> list[Episode[Any]]:
    return [it for it in record.of_kind("processor_limit") if not it.spec.per_second]


def _began_together(needed: list[list[Episode[Any]]], switch: str) -> bool:
    starts = ([episode.start for episode in each if switch in episode.switches] for each in needed)
    return any(max(chosen) - min(chosen) <= TOGETHER_S for chosen in product(*starts))


def _lately(episodes: list[Episode[Any]], alert: Alert) -> list[Episode[Any]]:
    return [episode for episode in episodes if episode.start <= alert.seen_at <= episode.end + AFTERMATH_S]


def _places(episodes: list[Episode[Any]]) -> set[str]:
    return {switch for episode in episodes for switch in episode.switches}
