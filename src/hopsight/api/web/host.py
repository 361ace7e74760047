"""Is it the network? The answer for one server says what was measured, with its bound, and what was not. No I/O."""

from hopsight.api.web.schema import Nic
from hopsight.base.records import PORT_MEMORY_S, Notice
from hopsight.repair.host_notices import OF_HOSTS
from hopsight.repair.schema import BetweenReport
from hopsight.status.coverage import Picture
from hopsight.status.wording import percent

ANSWERS = {
    "network": "Very likely. An open alert names its own port, the switch that it is plugged into, or its uplink.",
    "port": "It may be. Probes vanish at one of its own ports: at the switch's end, in the cable, or in its NIC.",
    "maybe": "It may be. Some of its traffic can cross a part that loses or delays probes.",
    "unknown": "hopsight cannot say. It knows of no fault on this server's paths, but does not see them all well.",
}
UNPROBED_PORTS = "It has a port whose loss is not measured, which is not listed here."
NO_ANALYSIS = "hopsight cannot say: this api node has no ledger or no fresh analysis. Any alerts are as last known."


def notices_about(picture: Picture, host: str, nics: list[Nic]) -> list[Notice]:
    """The notices that name the host; and those of its ToRs, except the ones that are only about other servers."""
    tors, addresses = {nic.switch for nic in nics}, {nic.address for nic in nics}
    return [
        n
        for n in picture.notices
        if n.peer == host or (n.switch in tors and (not n.ports or addresses & n.ports.keys()))
    ]


def measured(picture: Picture, tor: int, nic: Nic, notices: list[Notice], is_alerted: bool) -> Nic:
    """The NIC with its notice, or else with the bound on its loss."""
    notice = next((notice.kind for notice in notices if nic.address in notice.ports), None)
    floor = 1 if notice or is_alerted else picture.port_floor(tor)
    return nic.model_copy(update={"notice": notice, "floor": floor, "is_alerted": is_alerted})


def answer(report: BetweenReport, nics: list[Nic]) -> str:
    """The verdict of `between` for this host alone, in words for one server."""
    if report.verdict == "clear":
        return (
            "No fault was found, within these bounds. Every switch above it is healthy, with probes enough to show "
            f"{percent(report.floor)} loss one way. Its own {'links' if nics[1:] else 'link'} lost under "
            f"{percent(report.port_floor)} over about {PORT_MEMORY_S:.0f} s. Less loss than that is not ruled out."
        )
    kinds = {event.kind for event in report.events}
    lead = ANSWERS.get(report.verdict) or next(text for kind, text in OF_HOSTS.items() if kind in kinds)
    return " ".join([lead, *[UNPROBED_PORTS] * bool(report.unknown_hosts), *report.doubts])
