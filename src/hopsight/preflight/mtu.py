"""Finds the links and servers that do not pass jumbo frames. See journal/mtu.md.

Level by level, a loopback is pinned down to each link and back over links that have passed, so that only that one can
have dropped it. Each layer of IP-in-IP comes off on the way, so a link is tried with a little less than the MTU.
"""

import fcntl
import socket
import struct
from collections.abc import Iterable
from typing import NamedTuple

from hopsight.base.inputs import BadInput
from hopsight.preflight.probes import Probe, Test
from hopsight.preflight.report import Report
from hopsight.preflight.survey import TRIES, Survey
from hopsight.wire.layout import LAYOUTS
from hopsight.wire.probe import MTU

SIOCGIFMTU, IFREQ = 0x8921, struct.Struct("16si20x")


class Part(NamedTuple):
    name: str
    route: tuple[int, ...]  # of its probes
    layers_off: int  # by the time that they get to it
    nic: int | None = None


def check_uplinks(interfaces: Iterable[str], mtu: int) -> None:
    """Raises BadInput if this machine could not send such packets."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as any_socket:
        for name in interfaces:
            _, own = IFREQ.unpack(fcntl.ioctl(any_socket, SIOCGIFMTU, IFREQ.pack(name.encode(), 0)))
            if own < mtu:
                raise BadInput(f"--mtu: the uplink {name} has an MTU of {own:,}, and needs {mtu:,} or more")


def measure_mtu(survey: Survey, mtu: int, report: Report) -> None:
    """Call it once the survey has run. It tests what the survey did, and the links above that."""
    fabric, way_to, passes = survey.fabric, dict[int, tuple[int, ...]](), dict[Part, bool]()
    switches, tested = _with_those_above(survey), {*survey.switches}
    for level in range(fabric.levels):
        links = {link: at for at in switches if fabric.level[at] == level for link in _uplinks(survey, at, way_to)}
        passes |= _try(survey, dict.fromkeys(links, mtu))
        way_to |= {switch: link.route[: level + 1] for link, switch in links.items() if passes[link]}
    are_ways_sound = all(passes.values())
    ports = [
        Part(f"{fabric.names[tor]} to {fabric.target_host[nic]}", way_to[tor], len(way_to[tor]), nic)
        for nic, tor in enumerate(fabric.target_switch.tolist())
        if tor in tested and tor in way_to and survey.can_probe(nic)
    ]
    passes |= _try(survey, dict.fromkeys(ports, mtu))
    # Only a probe without layers gets to a server whole. It may go by any way, so they must all be sound,
    # and so must the other port of a bond.
    host_of = {port: fabric.target_host[port.nic or 0] for port in ports}
    unsound = {host for port, host in host_of.items() if not (passes[port] and are_ways_sound)}
    routed = _try(survey, {port._replace(route=()): mtu for port in ports if host_of[port] not in unsound})

    failed = _try(survey, {part: MTU for part, has_passed in passes.items() if not has_passed})
    change = f"Give both of its ends, and each member of a bundle, an MTU of {mtu:,} or more"
    for part, size in _largest(survey, [part for part, takes_less in failed.items() if takes_less], mtu).items():
        passes[part], own_size = size == mtu, size - LAYOUTS[survey.family].header_bytes * part.layers_off
        text = f"it passes no packet of more than about {own_size:,} bytes"
        report.add("mtu_too_small", [part.name] * (size < mtu), text, change)
    text = f"no packet of a full {mtu:,} bytes was answered, though slightly smaller ones were"
    short = [port.name for port, has_passed in routed.items() if not has_passed]
    report.add("mtu_just_short", short, text, f"{change}, and the links on its way too")
    text = "no jumbo loopback gets to it, so the MTU of its links towards the servers was not tested"
    report.add("mtu_untested", [fabric.names[switch] for switch in survey.switches if switch not in way_to], text)
    text = f"not even {MTU:,} bytes came back, so its MTU was not tested"
    report.add("mtu_untested", [part.name for part, takes_less in failed.items() if not takes_less], text)
    report.tally(
        "links that could be tried pass jumbo frames", (it for part, it in passes.items() if failed.get(part, True))
    )


def _try(survey: Survey, sizes: dict[Part, int], turns: tuple[int, ...] = (1, TRIES - 1)) -> dict[Part, bool]:
    """Whether each answers a probe that leaves the prober with that size. In each turn, all that have not yet answered
    get so many."""
    dscp, answered = next(iter(survey.probing.classes.values())).dscp, set[Part]()
    for tries in turns:
        parts = [part for part in sizes if part not in answered] * tries
        probes = [Probe(Test.mtu, it.route, (dscp,) * (len(it.route) + 1), it.nic, size=sizes[it]) for it in parts]
        answered.update(part for part, probe in zip(parts, survey.send(probes), strict=True) if probe.answer)
    return {part: part in answered for part in sizes}


def _with_those_above(survey: Survey) -> list[int]:
    found = {*survey.switches}
    for switch in reversed(range(len(survey.fabric))):
        found.update(filter(survey.reaches, survey.fabric.above[switch]) if switch in found else ())
    return sorted(filter(survey.has_address, found))


def _uplinks(survey: Survey, switch: int, way_to: dict[int, tuple[int, ...]]) -> list[Part]:
    """Those from the switches that have a sound way; for a top switch, the prober's own link."""
    names = survey.fabric.names
    if not survey.fabric.level[switch]:
        return [Part(f"this prober to {names[switch]}", (switch,), 0)]
    ways = (way_to[upper] for upper in survey.fabric.above[switch] if upper in way_to)
    return [Part(f"{names[way[-1]]} to {names[switch]}", (*way, switch, *way[::-1]), len(way)) for way in ways]


def _largest(survey: Survey, parts: list[Part], mtu: int) -> dict[Part, int]:
    """For each, the largest probe that is answered. That is `mtu` after all, if its server was only stalled."""
    low, high = dict.fromkeys(parts, MTU), dict.fromkeys(parts, mtu + 1)
    while middle := {part: (low[part] + high[part]) // 2 for part in parts if high[part] - low[part] > 1}:
        for part, has_passed in _try(survey, middle, (TRIES,)).items():
            (low if has_passed else high)[part] = middle[part]
    return low
