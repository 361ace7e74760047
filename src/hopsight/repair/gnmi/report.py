"""What the switches say of an alert's ports, or of a notice's, in words. No I/O."""

from collections.abc import Iterator

from hopsight.base.records import AlertEvent
from hopsight.repair.gnmi.power import Verdict
from hopsight.repair.gnmi.views import SOURCE, Port, Views
from hopsight.repair.port_counters import MOST_PORTS, about_drops, ends_of
from hopsight.repair.schema import CounterReport, PortState
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.wording import listed

STANDS_OUT = 10  # chosen: a member that counts so many times the errors of each other one is named
NOTHING_FRESH = "nothing fresh has come over gNMI for those ports: see `hopsight status`"


def ports_of(claim: AlertEvent, wiring: Wiring) -> tuple[list[Port], list[Port]]:
    """The ports on the links that an alert names; and all of its switches' own, if it names more than links."""
    ends = (port for ports in ends_of(claim, wiring) for port in ports)
    named = [(switch, name) for switch, names in ends for name in names.split(" or ")]
    number, is_wider = wiring.fabric.number, not all(part.peer for part in claim.all_parts)
    whole = [name for name in claim.suspects if is_wider and name in number]
    return named, [(name, port) for name in whole for port, _ in wiring.ports(number[name])]


def report_on(claim: AlertEvent, wiring: Wiring, views: Views, power: Verdict) -> CounterReport:
    named, own = ports_of(claim, wiring)
    named += [(port[0], member) for port in named for member in views.of(port).members]
    states = {port: _state(port, views) for port in (*named, *own)}
    known = [state for _, state in sorted(states.items()) if state.is_known]
    if not (known or power.readings):
        return CounterReport(source=SOURCE, trouble=NOTHING_FRESH)
    known.sort(key=lambda it: (-(it.fcs_errors or 0), -(it.discards or 0), -(it.pauses or 0), it.link == "up"))
    readings = [*power.readings, *_members(claim, wiring, views), *_not_up(named, views)]
    if claim.either and any(cause.kind == "rack_off" for cause in claim.either.causes):
        readings += _rack(claim.switch, wiring, views)
    readings += about_drops(known, [*states.values()])
    if paused := [f"{it.switch} {it.interface} ({it.pauses:,.1f} a second)" for it in known if it.pauses]:
        readings.append(f"pause frames arrive at {listed(paused)}: what is beyond cannot keep up")
    return CounterReport(source=SOURCE, ports=known[:MOST_PORTS], readings=readings)


def _state(port: Port, views: Views) -> PortState:
    view = views.of(port)
    rates = {counter: view.rate(counter) for counter in ("discards", "fcs_errors", "pauses")}
    return PortState(switch=port[0], interface=port[1], link=view.link, **rates)


def _not_up(ports: list[Port], views: Views) -> Iterator[str]:
    for port, view in ((port, views.of(port)) for port in ports):
        if view.link and not view.carries:
            yield f"the port {' '.join(port)} is {'up, and left out by LACP' if view.link == 'up' else view.link}"


def _members(claim: AlertEvent, wiring: Wiring, views: Views) -> Iterator[str]:
    """Sentences that name a bundle's members with errors. Each end of a bundle counts the errors of one direction."""
    for ports in ends_of(claim, wiring):
        for switch in dict.fromkeys(switch for switch, _ in ports):
            names = [name for own, names in ports if own == switch for name in names.split(" or ")]
            names = [member for name in names for member in views.of((switch, name)).members or [name]]
            rates = {name: views.of((switch, name)).rate("fcs_errors") for name in names}
            known = {name: rate for name, rate in rates.items() if rate is not None}
            bad = [name for name, rate in known.items() if STANDS_OUT * rate > max(known.values())]
            if len(known) == len(names) > len(bad) > 0:
                yield f"of the bundle's {len(names)} cables, the errors are on {switch} {listed(bad)}"


def _rack(tor: str, wiring: Wiring, views: Views) -> list[str]:
    number = wiring.fabric.number
    ends = (port for port, peer in (wiring.ports(number[tor]) if tor in number else ()) if peer in wiring.host_number)
    links = [views.of((tor, port)).link for port in ends]
    if not links or None in links:
        return []
    return [f"{links.count('up')} of {tor}'s {len(links)} ports to servers are up"]


def ports_round(place: Place, wiring: Wiring) -> list[Port]:
    """The ports at both ends of a link, or at the far ends of all of a switch's links."""
    number = wiring.fabric.number
    if place.switch not in number:
        return []
    peers = [place.peer] if place.peer else dict.fromkeys(peer for _, peer in wiring.ports(number[place.switch]))
    ends = [(peer, place.switch) for peer in peers] + [(place.switch, str(place.peer))] * bool(place.peer)
    return [(near, port) for near, far in ends for port in wiring.interfaces(near, far)]


def why_out(place: Place, wiring: Wiring, views: Views) -> str | None:
    """What the switches say of a link or a switch that routing goes round."""
    links = {port: views.of(port).link for port in ports_round(place, wiring)}
    shut = [" ".join(port) for port, link in links.items() if link == "shut"]
    if not links or None in links.values():
        return None
    if set(links.values()) == {"up"}:
        said = "the link is up" if place.peer else "every link to it is up"
    elif "up" in links.values():
        return None
    elif place.peer:
        said = f"it has been shut at {listed(shut)}" if shut else "it is down and not shut, so look at the cable"
    else:
        said = "every link to it has been shut" if len(shut) == len(links) else "every link to it is down"
    return f"By {SOURCE}, {said}"
