"""Alerts in the on-call engineer's words."""

import math
from collections.abc import Sequence
from itertools import groupby

from hopsight.base.controls import Change, Rule
from hopsight.base.records import AlertEvent, Evidence, Part
from hopsight.plan.classes import parts_of

_VERDICTS = {"loses": "", "spared": " (spared)", "open": " (too few to tell)"}
_DIRECTIONS = {
    "down": " going down, towards the servers",
    "up": " going up, away from the servers",
    "across": " crossing it east-west",
    "any": "",
}
_GROWTHS = {
    "scope": "it has spread",
    "severity": "it has become critical",
    "kind": "it has become a graver kind of fault",
    "loss": "it loses far more than before",
    "relapse": "it has come back after passing a verification",
}
ROUGH_RATE = 6  # derived: the interval of a rate from five losses or fewer is so wide, and is told in its place
UNLOCATED = "other packets are lost at or next to this switch, for a cause that has not been found"
STALE = "This api node has no ledger or no fresh analysis, so what it says may be out of date."


def describe_fault(event: AlertEvent) -> str:
    """Describes an alert, for example: tor-0-1 drops 0.11% of packets going down, towards the servers."""
    said = (describe_part(part) + _describe_causes(part) for part in event.all_parts if part.claims_loss)
    seen = [part.either.seen + _describe_causes(part) for part in event.all_parts if part.either and part.either.seen]
    claims = [f"{event.switch} {text}" for text in ["; and ".join(said)] if text]
    return "; and ".join(seen + claims + [UNLOCATED] * event.has_unlocated_loss)


def _describe_causes(part: Part) -> str:
    return f": {', or '.join(cause.text for cause in part.either.causes)}" if part.either else ""


def describe_part(part: Part) -> str:
    if part.kind == "down":
        return "forwards nothing"
    share = f"{part.loss.estimate * 100:.3g}% of" if part.loss else "some"
    if part.loss and (part.bundle or (part.arms and 2 * part.loss.estimate < part.loss.high == 1)):
        share = f"at least {share}"
    elif part.loss and part.arms and part.loss.high > ROUGH_RATE * part.loss.low > 0:
        share = f"{part.loss.low * 100:.2g}% to {part.loss.high * 100:.2g}% of"
    harm = {
        "loss": f"drops {share} packets",
        "blackhole": "drops every packet of some flows",
        "corruption": f"corrupts {share} packets",
        "congestion": f"is congested: full queues drop {share} packets",
    }[part.kind]
    details = (
        part.chip is not None and f"on chip {part.chip}",
        part.peer and _describe_link(part),
        part.traffic_class and describe_class(part.traffic_class),
        part.large_packets and "mainly large packets",
    )
    return ", ".join([f"{harm}{_DIRECTIONS[part.direction]}", *(detail for detail in details if detail)])


def describe_class(name: str) -> str:
    """Describes a class, such as "in the storage class", "IPv6 only", or both."""
    traffic, family = parts_of(name)
    return ", ".join([f"{family} only"] * bool(family) + [f"in the {traffic} class"] * bool(traffic))


def describe_arms(part: Part) -> list[str]:
    """A line for each comparison, such as "by link: 12 of 12,000 lost on this link; 0 of 36,000 on the others"."""
    lines = []
    for comparison, arms in groupby(part.arms, lambda arm: arm.compares):
        counts: list[str] = []
        for arm in arms:
            verdict = "" if comparison == "rate" else _VERDICTS[arm.verdict]
            counts.append(f"{arm.lost:,} of {arm.of:,} {'' if counts else 'lost '}{arm.probes}{verdict}")
        lines.append(f"by {'kind of probe' if comparison == 'rate' else comparison}: {'; '.join(counts)}")
    return lines


def _describe_link(part: Part) -> str:
    """Describes a link with both ends, where they are known. No probe shows which member of a bundle it took."""
    far_end = f"; at {part.peer}, {', '.join(part.peer_interfaces)}" if part.peer_interfaces else ""
    if part.bundle:
        members = f"one of these {len(part.bundle)} links, or several: {', '.join(part.bundle)}"
        return f"on its bundle with {part.peer} ({members}{far_end})"
    return f"on its link with {part.peer}" + (f" ({part.interface}{far_end})" if part.interface else "")


def describe_growth(event: AlertEvent) -> str | None:
    """Why an update pages anew."""
    if event.grew == "relapse" and event.note:
        return event.note
    return _GROWTHS[event.grew] if event.grew else None


def describe_place(probe: Evidence) -> str:
    """Where a listed probe was harmed: on the alert's link if it names one, or else between two copies."""
    if probe.link:
        return f"on the link from {probe.link[0]} to {probe.link[1]}"
    if probe.last_seen and probe.next == probe.last_seen:
        return f"inside {probe.next}"
    if probe.last_seen and probe.next:
        return f"between {probe.last_seen} and {probe.next}"
    return f"last seen at {probe.last_seen}" if probe.last_seen else f"on its way to {probe.next or 'the first switch'}"


def describe_event(event: AlertEvent) -> str:
    if event.state == "resolved":
        return f"{event.switch}'s alert is closed: {event.note}" if event.note else f"{event.switch} is clean again"
    if event.state == "acknowledged":
        return f"{event.switch} is in the hands of {event.by}" + (f": {event.note}" if event.note else "")
    return describe_fault(event) + (f". Paged again: {describe_growth(event)}" if event.grew else "")


def describe_harm(claim: AlertEvent) -> str:
    servers = claim.servers_affected
    return describe_fault(claim) + ("" if servers is None else f"; {describe_servers(servers)}")


def describe_servers(servers: int) -> str:
    return f"{servers:,} server{'s' * (servers != 1)} affected"


def describe_congestion(event: Part) -> str | None:
    """Says whether congestion was ruled out. It is None but for loss: no other kind could be a full queue's doing."""
    if event.kind != "loss":
        return None
    if event.congestion_ruled_out:
        return "ruled out, but for a queue that is always full and too short to delay the probes that got through"
    return "could not be ruled out"


def describe_rule(rule: Rule) -> str:
    effects = {"exclude": "is excluded", "limit": f"is limited to {rule.limit} probes a second for each NIC"}
    effect = (effects | {"only": "is among the only ones probed"}).get(rule.kind, f"has a rule `{rule.kind}`")
    return f"The {rule.scope} {rule.name} {effect}, {rule.signature}"


def describe_change(change: Change) -> str:
    places = ", ".join(f"{place.scope} {place.name}" for place in change.places)
    asked = " ".join(filter(None, [change.action, str(change.limit or ""), places]))
    asked += f" except `{'` and `'.join(change.spares)}`" * bool(change.spares)
    return f"{asked}, {change.signature}" + "; made again after the ledger had lost it" * change.made_again


def percent(share: float) -> str:
    return f"{float(f'{100 * share:.2g}'):f}".rstrip("0").rstrip(".") + "%"


def counted(number: int, one: str, many: str = "") -> str:
    return f"{number:,} {one if number == 1 else many or one + 's'}"


def listed(names: Sequence[str], most: int = 3) -> str:
    return ", ".join(names[:most]) + (f" and {len(names) - most:,} more" if len(names) > most else "")


def duration(seconds: float) -> str:
    if seconds < 120:
        return f"{math.ceil(round(seconds, 1)) or 1} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f}".removesuffix(".0") + " h"
