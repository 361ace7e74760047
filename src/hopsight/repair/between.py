"""Is it the network? The answer for a set of hosts, from what was seen on their paths. No I/O."""

from collections.abc import Iterable

import numpy as np

from hopsight.base.records import PORT_MEMORY_S, Reason
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.repairs.happening import Happening, seconds_within
from hopsight.ledger.repairs.stretch import LINK_UNSEEN, REWIRED
from hopsight.repair import host_notices
from hopsight.repair.clocks import CLOCKS_DIFFER
from hopsight.repair.happenings import is_in_service, within
from hopsight.repair.labels import NO_IPV6, Labels, Selection
from hopsight.repair.parts import SHUT, shows_routing_round
from hopsight.repair.paths import Paths
from hopsight.repair.pauses import PAUSE
from hopsight.repair.recorder import Seen
from hopsight.repair.schema import BetweenReport, Event, Gap, NicReport
from hopsight.repair.slow_racks import LEAST_EXCESS_S, LEAST_RATIO, SLOW_RACK
from hopsight.status.coverage import Picture
from hopsight.status.wording import counted, duration, listed, percent
from hopsight.topology.addresses import address_text
from hopsight.topology.names import interface_of_nic
from hopsight.topology.unprobed import LINKS_LOST, PORTS_LOST

MOST_EVENTS, MOST_NICS, MOST_NAMES = 200, 10, 20
UNLOCATED = "ambiguous_loss", "unobserved_loss", "slow_replies", "standing_queue", SLOW_RACK, PAUSE
UNRECORDED_S = 0.01  # less is rounding
LEADS = {
    "network": "Very likely. An alert names one of their own ports, one of their ToRs, or its uplink.",
    "port": "It may be. Probes vanish at some of their own ports: at the switch's end, in the cable, or in the NIC.",
    "maybe": "It may be. Some of their traffic can cross a part that loses or delays probes.",
    "hosts": "hopsight cannot say. It found no fault on their paths, but some servers answer late or not at all.",
    "unknown": "hopsight cannot say. It knows of no fault on their paths, but has not seen them all well.",
}
STALE = "hopsight cannot say: it is blind, or this api node has no fresh analysis."
UNTESTED = [
    "loss on one link between switches that is slight in the mean over its switch's links",
    "loss that lasted only a few seconds, or began in the last ten",
    f"delay that is no standing queue, and makes no rack {LEAST_RATIO} times and {1000 * LEAST_EXCESS_S:.0f} ms slower "
    "than most racks, or than itself in another class; or that is too long for a queue: see `hopsight delay`",
    *host_notices.UNTESTED,
]
_WHY = {1 << reason: (reason.name, reason.sentence) for reason in Reason if reason != Reason.watched}
_WHY[int(LINK_UNSEEN)] = (
    "link_unseen",
    "no traffic was seen on one of its uplinks or side links, which may have been shut or dead",
)
_WHY[int(REWIRED)] = "rewired", "the topology then lacked it, or gave it other links or hosts"


def at_present(
    labels: Labels,
    chosen: Selection,
    picture: Picture,
    alerts: AlertState,
    others: Iterable[Happening],
    now: float,
    has_lossless: bool = False,
) -> BetweenReport:
    """The answer of `between` for now. `others` is all that now holds besides the alerts."""
    paths = Paths(labels.wiring, chosen.hosts, chosen.uppers, chosen.unprobed)
    seen = Seen.at_present(picture, labels.wiring, alerts, others, paths.meets, now)
    return answer(labels, chosen, paths, seen, None, picture.blind, has_lossless)


def answer(
    labels: Labels,
    chosen: Selection,
    paths: Paths,
    seen: Seen,
    span: tuple[float, float] | None,
    is_stale: bool,
    has_lossless: bool = False,
) -> BetweenReport:
    """The report for those hosts. Without a `span`, `seen` is of the present. `has_lossless` is as in `Probing`."""
    fabric, found = paths.wiring.fabric, sorted(seen.happenings.values(), key=_urgency)
    found = [*filter(paths.meets, (within(each, *span) for each in found))] if span else found
    is_crossed = paths.is_crossed | (paths.is_beside & (seen.switches["reasons"] & REWIRED != 0))
    crossed, (nics, port_floor) = seen.switches[is_crossed], _nics(paths, seen, found)
    unrecorded_s = max(0.0, span[1] - span[0] - seconds_within(seen.recorded, *span)) if span else 0.0
    unrecorded_s *= unrecorded_s > UNRECORDED_S or not seen.recorded
    is_whole, unprobed = not (crossed["gaps"].any() or unrecorded_s or is_stale), _doubts_about_ways(paths)
    report = BetweenReport(
        stale=is_stale,
        verdict="unknown",
        answer="",
        since=span[0] if span else None,
        until=span[1] if span else None,
        hosts=len(chosen.hosts),
        nics=len(paths.nics),
        switches=len(paths.switches),
        links=np.count_nonzero(paths.has_link) + len(paths.side_links) + len(paths.unprobed),
        unknown_hosts=chosen.unknown[:MOST_EVENTS],
        labels=dict([*labels.among(chosen.hosts).items()][:MOST_NAMES]),
        events=[Event.of(happening) for happening in found[:MOST_EVENTS]],
        more_events=max(0, len(found) - MOST_EVENTS),
        worst_nics=[nic.model_copy(update={"floor": 1}) for nic in nics] if unrecorded_s else nics,
        floor=float(f"{crossed['floor'].max():.3g}") if is_whole and not unprobed else 1,
        port_floor=1 if unrecorded_s else port_floor,
        gaps=_gaps(fabric.names, seen.switches["reasons"] * (is_crossed & (seen.switches["gaps"] != 0))),
        gaps_s=round(seconds_within(seen.with_gaps, *span), 1) if span else 0,
        unrecorded_s=round(unrecorded_s, 2),
        untested=[*["their traffic with any other host"] * (len(chosen.hosts) > 1), *UNTESTED, *seen.untested],
    )
    doubts = [*unprobed, *(_doubts_about_links(paths, seen, found) if is_whole else ())]
    doubts += [happening.text for happening in found if happening.kind == CLOCKS_DIFFER][:1]
    doubts += [f"IPv{it} is not probed, since the probers have no such address." for it in chosen.unprobed_families]
    doubts += _doubts_about_pauses(paths) if has_lossless else []
    report.doubts = doubts
    is_clear = report.floor < 1 and report.port_floor < 1 and not (chosen.unknown or doubts)
    if not is_stale:
        report.verdict = _trouble(paths, found, nics) or ("clear" if is_clear else "unknown")  # type: ignore[assignment]
    sentences = [*_sentences(report, chosen, float(crossed["floor"].max())), *doubts]
    report.answer = STALE if is_stale else " ".join(sentences)
    return report


def _doubts_about_ways(paths: Paths) -> list[str]:
    """The doubts about the paths that follow from the topology alone."""
    doubts = []
    if paths.unprobed:
        doubts.append(f"Their traffic can cross links that are not probed: {listed([*map(str, paths.unprobed)])}.")
    if bundles := [str(paths.wiring.side_places[at]) for at in paths.side_links if paths.wiring.sideways[1][at] > 1]:
        doubts.append(f"Their traffic can cross bundles whose single members are not probed: {listed(bundles)}.")
    if pair := paths.apart():
        doubts.append("The topology has no path between {} and {}, so theirs is not known.".format(*pair))
    if paths.wiring.unprobed.are_links_lost and (len(paths.tors) > 1 or len(paths.hosts) == 1):
        doubts.append(f"Their paths are not all known: {LINKS_LOST}.")
    elif paths.wiring.unprobed.are_ports_lost:
        doubts.append(f"Their ports are not all known: {PORTS_LOST}.")
    return doubts


def _doubts_about_pauses(paths: Paths) -> list[str]:
    """Only the baseline's probes are timed. They cross no link within one level, and reach no host above the racks."""
    untimed = [*(str(paths.wiring.side_places[at]) for at in paths.side_links), *paths.upper_ports]
    return [f"A pause of a lossless class would not be seen on {listed(untimed)}."] if untimed else []


def _doubts_about_links(paths: Paths, seen: Seen, found: list[Happening]) -> list[str]:
    """Sentences on the links of these paths that are not shown to be sound. A switch is healthy by the mean over the
    links that work, which says nothing of the others."""
    wiring, doubts = paths.wiring, []
    stopped = [(wiring.place(*each.places[0][:2]), each.kind) for each in found if each.kind in SHUT]
    if pair := paths.parted_by(place for place, _ in stopped):
        doubts.append("Each of the shortest paths between {} and {} has or had a shut link.".format(*pair))
    if unsure := [*dict.fromkeys(str(it) for it, kind in stopped if not shows_routing_round(wiring, it, kind))]:
        doubts.append(f"{listed(unsure)} passed no probe, and may be dead: nothing shows that their traffic avoids it.")
    if parts := seen.parts:
        links = np.flatnonzero(paths.has_link & ~(parts.carrying() | parts.is_out)[parts.links])
        if unseen := [str(wiring.place_of_link(link)) for link in links.tolist()]:
            doubts.append(f"No traffic is seen on {listed(unseen)}, which may be shut or dead.")
        sideways = (wiring.side_places[at] for at in paths.side_links[~parts.sound_side_links()[paths.side_links]])
        if unseen := [str(place) for place in sideways if place not in parts.stopped]:
            doubts.append(f"The loss on {listed(unseen)} is not measured.")
    return doubts


def _urgency(happening: Happening) -> tuple:
    is_trouble = happening.kind in (*UNLOCATED, *host_notices.PORT_TROUBLE)
    sort = (not is_trouble) - (happening.kind == PAUSE)
    return happening.source != "alert", happening.kind != "critical", sort, -happening.spans[-1][1]


def _trouble(paths: Paths, found: list[Happening], nics: list[NicReport]) -> str | None:
    fabric, kinds = paths.wiring.fabric, {happening.kind for happening in found}
    alerted = [p for happening in found if is_in_service(happening) for p in happening.places if paths.crosses(p)]
    applies = {
        "network": any(fabric.number.get(end, -1) in paths.tors for place in alerted if place[3] for end in place[:2]),
        "port": kinds.intersection(host_notices.PORT_TROUBLE) or any(nic.is_lone_silent for nic in nics),
        "maybe": alerted or kinds.intersection(UNLOCATED),
        "hosts": kinds.intersection(host_notices.OF_HOSTS),
    }
    return next((verdict for verdict, holds in applies.items() if holds), None)


def _nics(paths: Paths, seen: Seen, found: list[Happening]) -> tuple[list[NicReport], float]:
    """The worst of them, and the bound that holds for them all."""
    wiring, fabric = paths.wiring, paths.wiring.fabric
    racks = seen.switches[fabric.nic_switch[paths.nics]]
    floors = np.where((racks["port_gaps"] != 0) | (racks["port_floor"] == 0), 1, racks["port_floor"])
    if seen.parts:
        floors[~seen.parts.carrying()[seen.parts.ports][paths.nics]] = 1
    hosts, named = wiring.host_of_nic[paths.nics], dict[int, tuple[Happening, float | None]]()
    by_host = np.argsort(hosts, kind="stable")
    for happening, (switch, host, address, loss, *_) in ((each, place) for each in found for place in each.places):
        if host in paths.hosts and happening.source != "maintenance":
            first, end = np.searchsorted(hosts, wiring.host_number[host] + np.arange(2, dtype=np.int32), sorter=by_host)
            for at, nic in ((at, paths.nics[at]) for at in by_host[first:end].tolist()):
                is_there = switch == fabric.names[fabric.nic_switch[nic]] or happening.source != "alert"
                if is_there and address in (None, address_text(fabric, fabric.nic_address[nic])):
                    named.setdefault(at, (happening, loss))
    whole = [fabric.number.get(p[0]) for each in found if each.source == "alert" for p in each.places if p[1] is None]
    floors[[*named]] = floors[np.isin(fabric.nic_switch[paths.nics], [n for n in whole if n is not None])] = 1
    answering = set(hosts[floors < 1].tolist()) if named else set()

    def report(at: int) -> NicReport:
        nic, (happening, loss) = int(paths.nics[at]), named.get(at, (None, None))
        trouble = happening and (happening.kind if happening.source in ("notice", "queue") else happening.source)
        return NicReport(
            host=fabric.nic_host[nic],
            address=address_text(fabric, fabric.nic_address[nic]),
            switch=fabric.names[fabric.nic_switch[nic]],
            interface=interface_of_nic(fabric, nic),
            floor=float(f"{floors[at]:.2g}"),
            loss=loss,
            trouble=trouble or None,
            is_lone_silent=is_lone_silent(at),
        )

    def is_lone_silent(at: int) -> bool:
        return at in named and named[at][0].kind in host_notices.SILENCES and hosts[at] in answering

    def rank(at: int) -> tuple:
        return -(named[at][1] or 0), _urgency(named[at][0])[:3], not is_lone_silent(at)

    worst = dict.fromkeys([*sorted(named, key=rank), *np.argsort(-floors, kind="stable")[:MOST_NICS].tolist()])
    return [report(at) for at in [*worst][:MOST_NICS]], float(f"{floors.max():.2g}")


def _gaps(names: list[str], reasons: np.ndarray) -> list[Gap]:
    gaps = []
    for bit, (reason, why) in _WHY.items():
        if len(switches := np.flatnonzero(reasons & np.uint64(bit))):
            listed = [names[switch] for switch in switches[::-1][:MOST_NAMES].tolist()]
            gaps.append(Gap(reason=reason, why=why, count=len(switches), switches=listed))
    return gaps


def _sentences(report: BetweenReport, chosen: Selection, floor_while_healthy: float) -> list[str]:
    if report.verdict == "clear":
        state, lost = ("was healthy throughout", "in any") if report.since else ("is healthy", "over about")
        return [
            f"No fault was found, within these bounds. Each of the {counted(report.switches, 'switch', 'switches')} on "
            f"their paths {state}, with probes enough to show {percent(report.floor)} loss one way. Each of their own "
            f"links lost under {percent(report.port_floor)} {lost} {PORT_MEMORY_S:.0f} s. Less loss than that is not "
            "ruled out, nor is delay."
        ]
    sentences, length_s = [LEADS[report.verdict]], (report.until or 0) - (report.since or 0)
    if chosen.unknown:
        sentences.append(
            f"{counted(len(chosen.unknown), 'name is', 'names are')} of no host whose ports are all measured."
        )
        sentences += [NO_IPV6] * any(name.count(":") > 1 for name in chosen.unknown)
    if report.unrecorded_s:
        sentences.append(f"Nothing was recorded for {duration(report.unrecorded_s)} of the {duration(length_s)}.")
    if report.gaps_s:
        sentences.append(f"For up to {duration(report.gaps_s)}, some switch on their paths was not healthy.")
    if report.unrecorded_s + report.gaps_s < length_s - 1 and floor_while_healthy:
        when = "For the rest" if report.unrecorded_s or report.gaps_s else "Throughout"
        sentences.append(
            f"{when}, each probed switch had probes enough to show {percent(floor_while_healthy)} loss one way."
        )
    if report.verdict == "unknown" and report.port_floor == 1 and not report.unrecorded_s:
        sentences.append(
            "The loss on some of their own links was not measured" + " all the time" * bool(length_s) + "."
        )
    return sentences
