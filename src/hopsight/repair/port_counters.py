"""An alert's ports as the operator's Prometheus has them. They add words to an alert, and never raise or end one."""

import json
import math
import re
import time
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import pairwise
from string import Template
from typing import Any

import httpx

from hopsight.base.config import PortCounters
from hopsight.base.records import AlertEvent
from hopsight.repair.schema import CounterReport, PortState
from hopsight.repair.wiring import Wiring
from hopsight.security.tls import trust_for
from hopsight.security.tokens import bearer
from hopsight.status.wording import counted, listed

QUERY_S, MOST_PORTS = 2.0, 16
LINK_QUERIES = "link_up", "link_down"
STATE_QUERIES = *LINK_QUERIES, "shut", "discards", "fcs_errors"
COUNTED_S = 30  # chosen: how far back a counter's samples are read; several scrapes
SELECTOR = re.compile(r"[\w:]*\s*\{[^{}]*\$ports[^{}]*\}")
AGE = "time() - timestamp({})"
# A sample that has no timestamp from its exporter gets that of the scrape, as the target's `up` does.
AGE_BY_EXPORTER = "time() - (timestamp({}) != on (job, instance) group_left timestamp(up))"
NO_ANSWER = httpx.HTTPError, ValueError, LookupError, TypeError

Port = tuple[str, str]  # a switch and its interface


class SameName(Exception):
    """Two machines differ only in their domains, as when one Prometheus serves two sites."""


def ends_of(claim: AlertEvent, wiring: Wiring) -> list[list[Port]]:
    """For each link that the alert names, every switch's port that is on it."""
    ends = []
    for part, peer in ((part, part.peer) for part in claim.all_parts if part.peer):
        near = [part.interface] if part.interface else wiring.interfaces(claim.switch, peer)
        ends.append(
            [(claim.switch, port) for port in near] + [(peer, port) for port in wiring.interfaces(peer, claim.switch)]
        )
    return ends


class Prometheus:
    """A client of the operator's Prometheus. Thread-safe."""

    def __init__(self, settings: PortCounters) -> None:
        """Raises BadInput if its token or its certificate cannot be read."""
        self._settings, self._url = settings, f"{str(settings.url).rstrip('/')}/api/v1/query"
        self._http = httpx.Client(timeout=QUERY_S, verify=trust_for(settings), headers=settings.headers)
        self._http.headers.update(bearer(settings.token_file))

    def report(self, claim: AlertEvent, wiring: Wiring) -> CounterReport:
        named = [port for ends in ends_of(claim, wiring) for port in ends]
        whole = [
            name for name in claim.suspects if name in wiring.fabric.number and not all(p.peer for p in claim.all_parts)
        ]
        wired = {name: wiring.ports(wiring.fabric.number[name]) for name in whole}
        facing = {
            name: [
                (peer, port) for peer in dict.fromkeys(p for _, p in ports) for port in wiring.interfaces(peer, name)
            ]
            for name, ports in wired.items()
        }
        own = [(name, interface) for name, ports in wired.items() for interface, _ in ports]
        try:
            states = self._states({*named, *own, *(port for ports in facing.values() for port in ports)}, wiring)
        except SameName as error:
            return CounterReport(trouble=f"your Prometheus has {error}: add a matcher to `repair.prometheus.queries`")
        except NO_ANSWER as error:
            # Only the kind of error, since its text may have the URL, and that a secret.
            why = (
                f"it answers {error.response.status_code}"
                if isinstance(error, httpx.HTTPStatusError)
                else type(error).__name__
            )
            return CounterReport(trouble=f"your Prometheus gave no counters: {why}")
        if not (known := [state for _, state in sorted(states.items()) if state.is_known]):
            return CounterReport(trouble="your Prometheus has no series for those ports: see `repair.prometheus`")
        known.sort(key=lambda state: (-(state.fcs_errors or 0), -(state.discards or 0), state.link == "up"))
        readings = [reading for name in whole if (reading := _power_of(name, claim, [states[p] for p in facing[name]]))]
        readings += [
            f"the port {_name(state)} is {state.link}"
            for state in map(states.__getitem__, named)
            if state.link in ("shut", "down")
        ]
        return CounterReport(
            ports=known[:MOST_PORTS],
            readings=[*readings, *about_drops(known, [states[port] for port in {*named, *own}])],
        )

    def links(self, ports: Collection[Port], wiring: Wiring) -> tuple[dict[Port, str | None], dict[Port, float]]:
        """Each one's `PortState.link`; and for those that are up, a monotonic time that their switch's sample was no
        earlier than. Nothing is known if Prometheus gives no clear answer."""
        with suppress(SameName, *NO_ANSWER):
            sampled_at = self._sampled_at(ports, wiring)  # first, so that no state is older than that
            return {port: state.link for port, state in self._states(ports, wiring, LINK_QUERIES).items()}, sampled_at
        return {}, {}

    def _sampled_at(self, ports: Collection[Port], wiring: Wiring) -> dict[Port, float]:
        """When each port's switch is shown to have sampled it. The time of a scrape does not show that, since an
        exporter that has lost a switch repeats its last values. The exporter's own timestamps do, and so does a counter
        that moves."""
        asked_at, found = time.monotonic(), dict[Port, float]()
        scraped, stamped = (self._ages(query, ports, wiring) for query in (AGE, AGE_BY_EXPORTER))
        moved = dict(self._ages_of_counts(ports, wiring))
        for port, age_s in scraped.items():
            if port in stamped or port in moved:
                found[port] = asked_at - (age_s if port in stamped else max(age_s, moved[port]))
        return found

    def _ages(self, query: str, ports: Collection[Port], wiring: Wiring) -> dict[Port, float]:
        """The greatest answer for each port, over the selectors in `link_up`. Only a plain selector has its samples'
        own times."""
        found = dict[Port, float]()
        for selector in SELECTOR.findall(self._settings.queries.link_up):
            for machine, interface, age_s in self._ask(query.format(selector), ports):
                port = _switch_in(machine, wiring), interface
                found[port] = max(found.get(port, 0), age_s)
        return found

    def _ages_of_counts(self, ports: Collection[Port], wiring: Wiring) -> Iterator[tuple[Port, float]]:
        """For each port, the age of the last scrape after which its count of received frames grew."""
        now = float(self._answer("time()")[1])  # by Prometheus's own clock
        for selector in SELECTOR.findall(self._settings.queries.received):
            for machine, interface, series in self._series(f"{selector}[{COUNTED_S}s]", ports):
                if grew := [
                    at for (at, count), (_, later) in pairwise(series["values"]) if float(later) > float(count)
                ]:
                    yield (_switch_in(machine, wiring), interface), max(0, now - grew[-1])

    def _states(
        self, ports: Collection[Port], wiring: Wiring, only: Collection[str] = STATE_QUERIES
    ) -> dict[Port, PortState]:
        """The ports' states by those queries. Raises SameName."""
        found, machines = defaultdict[str, dict[Port, float]](dict), dict[str, str]()
        for name, query in (each for each in self._settings.queries if each[0] in only):
            for machine, interface, value in self._ask(query, ports):
                if (port := (_switch_in(machine, wiring), interface)) not in ports:
                    continue
                if (other := machines.setdefault(port[0], machine)) != machine:
                    raise SameName(f"both {other} and {machine}, and either may be {port[0]}")
                found[name][port] = value

        def link_of(port: Port) -> str | None:
            """The port's state, or None if that is unclear. A state that is a label may have its old series and its new
            one for a while."""
            is_up, is_down = port in found["link_up"], port in found["link_down"]
            return None if is_up == is_down else "up" if is_up else "shut" if port in found["shut"] else "down"

        return {
            port: PortState.model_validate(
                {"switch": port[0], "interface": port[1], "link": link_of(port)}
                | {name: found[name].get(port) for name in ("discards", "fcs_errors")}
            )
            for port in ports
        }

    def _ask(self, query: str, ports: Collection[Port]) -> Iterator[tuple[str, str, float]]:
        """Each series's machine, with its domain if it has one; its interface; and its value."""
        for machine, interface, series in self._series(query, ports):
            if math.isfinite(value := float(series["value"][1])):
                yield machine, interface, value

    def _series(self, query: str, ports: Collection[Port]) -> Iterator[tuple[str, str, Any]]:
        settings, (switches, interfaces) = (
            self._settings,
            ("|".join(sorted({re.escape(port[at]) for port in ports}, reverse=True)) for at in (0, 1)),
        )
        source = rf"((?:{switches})(?:\..*?)?)(:[0-9]+)?"
        patterns = (settings.switch_label, source), (settings.interface_label, interfaces)
        matchers = ",".join(f"{label}=~{json.dumps(pattern, ensure_ascii=False)}" for label, pattern in patterns)
        for series in self._answer(Template(query).safe_substitute(ports=matchers)):
            if named := re.fullmatch(source, series["metric"].get(settings.switch_label, "")):
                yield named[1], series["metric"].get(settings.interface_label, ""), series

    def _answer(self, query: str) -> Any:
        return self._http.post(self._url, data={"query": query}).raise_for_status().json()["data"]["result"]


def _switch_in(machine: str, wiring: Wiring) -> str:
    """The longest switch's name that it has before a domain. A switch's own name may have dots."""
    while machine and machine not in wiring.fabric.number:
        machine = machine.rpartition(".")[0]
    return machine


def _name(state: PortState) -> str:
    return f"{state.switch} {state.interface}"


def _power_of(switch: str, claim: AlertEvent, facing: list[PortState]) -> str | None:
    """Says whether a switch is off, by its neighbours' ports, since one that has stopped tells nothing itself."""
    links = [state.link for state in facing]
    if set(links) == {"shut"}:
        return f"every link to {switch} has been shut at its far end"
    if links and set(links) <= {"shut", "down"}:
        return f"every link to {switch} is down, so it is switched off, restarting or without power"
    may_be_off = claim.kind == "down" or (
        claim.either and any(cause.kind == "switched_off" for cause in claim.either.causes)
    )
    if may_be_off and "up" in links:
        return f"at the last scrape {switch} was not switched off: {counted(links.count('up'), 'link')} to it stayed up"
    return None


def about_drops(known: list[PortState], suspected: list[PortState]) -> Iterator[str]:
    if bad := [f"{_name(state)} ({state.fcs_errors:,.1f} a second)" for state in known if state.fcs_errors]:
        yield f"frames with a bad FCS arrive at {listed(bad)}: look at the cable and its optics"
    full = sorted((state for state in suspected if state.discards), key=lambda state: -(state.discards or 0))
    if full:
        rates = [f"{_name(state)} discards {state.discards:,.1f} a second" for state in full]
        yield f"a full queue is likely: {listed(rates)}"
    elif all(state.discards == 0 for state in suspected):
        yield "no full queue has been counted: none of those ports has discards"
