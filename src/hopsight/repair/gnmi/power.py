"""Is a switch that passes nothing off, or dead? Packets cannot always tell, but its neighbours' ports can. No I/O.

No single switch is believed: each answer takes two neighbours that agree.
"""

import math
import threading
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from hopsight.base.gnmi_settings import Gnmi
from hopsight.base.records import AlertEvent, Cause, Either
from hopsight.ledger.alerts.state import Alert
from hopsight.repair.gnmi.views import SOURCE, UNKNOWN, Port, PortView, Views
from hopsight.repair.happenings import OUT_OF_SIGHT
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import Picture
from hopsight.status.wording import listed
from hopsight.topology.names import PORT_NAME

WITNESSES = 2
ONSET_S = 10.0  # given: a page comes within so long of what it tells of
WAIT_S = 3.0  # derived: for a sign of life from each neighbour; such a page comes in under 2 s, and is due in 10
LATE_SAMPLE_S = 0.75  # chosen: a sign of life that is later than this is missing
BOOT_S = 15.0  # chosen: no switch that was off answers gNMI again so soon
RETURN_S = 30.0  # chosen: from when it answers again or its links come up, for a switch to finish starting and forward
FORWARDS_S = 5.0  # measured: a switch that passes nothing can seem clean for up to 2.6 s, between its losses
RESOLVED_IN_S = 60.0  # given: an alert that outlasts its loss by more is not known to be over
VERDICT_S = 2.0  # chosen: a verdict that has not been renewed for so long is void
FORGOTTEN_S = 3600.0

State = Literal["down", "off", "shut", "cut", "on", "hung", "back"]
WORDS: dict[State, str] = {
    "down": "every link to {} is down",  # and nothing shows whether it is running
    "off": "every link to {} is down and it is silent, as when it is switched off, restarting or without power",
    "shut": "every link to {} has been shut",
    "cut": "{} is running, and every link to it is down though not shut: look at its cables",
    "on": "{} is not switched off: its links have stayed up",
    "hung": "{} is not switched off, since its links have stayed up, and it has stopped answering gNMI",
    "back": "{} was switched off, and is no longer: its links are up again",
}


def maybe_off(claim: AlertEvent) -> list[str]:
    """The switches of which it lists as a cause that they were switched off."""
    causes = claim.either.causes if claim.either and not claim.parts else []
    return [switch for cause in causes if cause.kind == "switched_off" for switch in cause.switches]


def forwarding_s(claim: AlertEvent, picture: Picture, told_s: float | None = None) -> float | None:
    """For how long probes have been getting through its switches again; None if that is not known. No trial follows a
    group, so there their copies must do, and give only 0 or infinity. `told_s` is a localizer's word while the
    ledger is away."""
    if told_s is not None and not claim.is_of_group:
        return told_s
    if picture.blind:
        return None
    if not claim.is_of_group:
        return picture.clean_s.get(claim.switch)
    numbers = [picture.fabric.number[name] for name in maybe_off(claim) if name in picture.fabric.number]
    return math.inf if numbers and set(picture.own_reasons[numbers].tolist()).isdisjoint(OUT_OF_SIGHT) else 0


class Surroundings(NamedTuple):
    """One switch's links to the switches that have not stopped with it, by neighbour."""

    switch: str
    far: dict[str, list[Port]]
    near: dict[str, list[Port]]

    @classmethod
    def of(cls, switch: str, stopped: list[str], wiring: Wiring) -> "Surroundings":
        number = wiring.fabric.number
        own = wiring.ports(number[switch]) if switch in number else []
        peers = dict.fromkeys(peer for _, peer in own if peer in number and peer not in stopped)
        far = {peer: [(peer, port) for port in wiring.interfaces(peer, switch)] for peer in peers}
        return cls(switch, far, {peer: [(switch, port) for port, to in own if to == peer] for peer in peers})

    @property
    def ports(self) -> list[Port]:
        return [port for ends in (self.far, self.near) for ports in ends.values() for port in ports]

    def state(self, views: Views, heard_at: float, fired_at: float, settings: Gnmi, now: float) -> State | None:
        """The state of a switch that stopped shortly before `fired_at`. Its silence counts only if that began then, and
        if its links cannot be the reason."""
        far, near = ({it: _cables(ports, views) for it, ports in ends.items()} for ends in (self.far, self.near))
        is_silent = settings.out_of_band and heard_at < now - settings.sample_s - LATE_SAMPLE_S
        steady = [
            any(it.link == "up" and it.link_since < fired_at - ONSET_S and it.as_of >= fired_at for it in own)
            for own in far.values()
        ]
        if sum(steady) >= WITNESSES:
            fell_silent = is_silent and fired_at - settings.sample_s - WAIT_S < heard_at < fired_at
            return "hung" if fell_silent else "on"
        if not all(map(_are_down, far.values())):
            return None
        down_at = [max(it.link_since for it in own) for own in far.values()]
        # An alert may come late. The links must then have gone down just as the switch fell silent.
        fell_together = is_silent and sum(0 <= at - heard_at + 1 <= ONSET_S for at in down_at) >= WITNESSES
        is_its_own_witness = bool(far) and heard_at >= fired_at and all(map(_are_down, near.values()))
        if not (fell_together or is_its_own_witness or sum(at >= fired_at - ONSET_S for at in down_at) >= WITNESSES):
            return None
        if all(it.link == "shut" for own in far.values() for it in own):
            return "shut"
        if heard_at < fired_at:
            return "off" if fell_together or (is_silent and heard_at > fired_at - ONSET_S) else "down"
        if not all(map(_are_down, near.values())):
            return "down"
        is_shut = all(any(all(it.link == "shut" for it in end[peer]) for end in (far, near)) for peer in far)
        return "shut" if is_shut else "cut"

    def are_links_up(self, views: Views) -> bool:
        return sum(any(it.link == "up" for it in _cables(ports, views)) for ports in self.far.values()) >= WITNESSES


def _cables(ports: list[Port], views: Views) -> list[PortView]:
    """The cables at those ports. LACP takes a port channel down when its neighbour hangs, though every cable stays up.
    So one that is down counts only by its members, and says nothing if those are not known."""
    found = []
    for switch, name in ports:
        view = views.of((switch, name))
        if view.link == "down" and not PORT_NAME.fullmatch(name):
            found += [views.of((switch, member)) for member in view.members] or [UNKNOWN]
        else:
            found.append(view)
    return found


def _are_down(cables: list[PortView]) -> bool:
    return all(it.link in ("down", "shut") for it in cables)


class Verdict(NamedTuple):
    states: dict[str, State | None] = {}  # of each switch that may be off
    at: float = -math.inf

    @property
    def is_off(self) -> bool:
        return bool(self.states) and set(self.states.values()) <= {"off", "shut"}

    @property
    def readings(self) -> list[str]:
        return [WORDS[state].format(name) for name, state in self.states.items() if state]

    def narrowed(self, claim: AlertEvent) -> AlertEvent:
        """The claim with only the causes that are left, for a page's words."""
        states = set(self.states.values())
        if not (claim.either and states) or None in states:
            return claim
        names = [*self.states]
        shut_or_down = "shut" if states == {"shut"} else "down"
        off = Cause(kind="switched_off", switches=names, text=f"the links to {listed(names)} are {shut_or_down}")
        cut = Cause(kind="link", switches=names, text=f"the links to {listed(names)} are cut")
        if self.is_off:
            causes = [off]
        elif states == {"cut"}:
            causes = [cut]
        elif states <= {"down", "off", "shut", "cut"}:
            causes = [off.model_copy(update={"text": f"{listed(names)} went off"}), cut]
        elif states <= {"on", "hung", "back"}:
            causes = [cause for cause in claim.either.causes if cause.kind != "switched_off"]
            causes = causes[:1] if states == {"hung"} and not claim.is_of_group else causes
        else:
            return claim
        causes[-1] = causes[-1].model_copy(update={"text": f"{causes[-1].text}, by {SOURCE}"})
        return claim.model_copy(update={"either": Either(seen=claim.either.seen, causes=causes)})


NO_VERDICT = Verdict()


@dataclass
class _Case:
    fired_at: float  # no later than this node first saw it
    wait_until: float
    looked_at: float
    verdict: Verdict = NO_VERDICT
    off_at: float = -math.inf  # when it was last seen to be off
    known_at: float = -math.inf  # when every neighbour's state was last fresh
    forwards_s: float = 0.0  # as last known
    forwarded_at: float = -math.inf  # when that last grew
    failed_at: float = -math.inf  # when it was last 0, or had fallen
    heard_at: dict[str, float] = field(default_factory=dict)  # of each switch; a new collector would not know
    is_released: bool = False


class PowerHolds:
    """Keeps from the pager the alerts whose switches are off. Once an alert has been let go, that is for good.
    Thread-safe. Only `review` needs the feed, so no page waits for that to answer."""

    def __init__(self, settings: Gnmi, now: float) -> None:
        self._settings, self._started_at, self._lock = settings, now, threading.Lock()
        self._cases: dict[tuple[str, int, float], _Case] = {}

    def ports(self, alerts: list[Alert], wiring: Wiring) -> list[Port]:
        """The ports that `review` needs."""
        return [port for alert in alerts for each in _surroundings(alert, wiring) for port in each.ports]

    def review(self, alerts: list[Alert], wiring: Wiring, views: Views, now: float, wall_now: float) -> None:
        for alert in alerts:
            with self._lock:
                case = self._case(alert, now, wall_now)
            around = _surroundings(alert, wiring)
            heard = case.heard_at
            for name in maybe_off(alert.claim):  # one that stopped before this node started cannot have been heard
                unheard_at = case.fired_at - WAIT_S if case.fired_at < self._started_at else -math.inf
                heard[name] = max(heard.get(name, unheard_at), views.heard_at.get(name, -math.inf))
            states = {it.switch: it.state(views, heard[it.switch], case.fired_at, self._settings, now) for it in around}
            if case.failed_at > case.off_at + RETURN_S - FORWARDS_S > -math.inf:  # it is back, and does not forward
                states |= {it.switch: "back" for it in around if not states[it.switch] and it.are_links_up(views)}
            was_silent, case.verdict = "off" in case.verdict.states.values(), Verdict(states, now)
            if all(views.of(port).link for each in around for ports in each.far.values() for port in ports):
                case.known_at = now
            if case.verdict.is_off:
                case.off_at = now
            elif was_silent and {"down", "cut"} & {*states.values()} and case.off_at < case.fired_at + BOOT_S:
                case.off_at = -math.inf  # it was only late

    def verdict(self, alert: Alert, now: float) -> Verdict:
        case = self._cases.get(_name(alert))
        is_current = case and now - case.verdict.at < VERDICT_S and [*case.verdict.states] == maybe_off(alert.claim)
        return case.verdict if case and is_current else NO_VERDICT

    def holds(self, alert: Alert, forwards_s: float | None, now: float, wall_now: float) -> bool:
        """`forwards_s` is the answer of `forwarding_s`."""
        if not maybe_off(alert.claim):
            return False
        with self._lock:
            case = self._case(alert, now, wall_now)
            if forwards_s is not None:
                case.failed_at = now if not forwards_s or forwards_s < case.forwards_s else case.failed_at
                case.forwarded_at = now if forwards_s > case.forwards_s or forwards_s == math.inf else case.forwarded_at
                case.forwards_s = forwards_s
            case.is_released = case.is_released or not self._lasts(case, alert, now)
            return not case.is_released

    def awaits_verdict(self, now: float) -> bool:
        """Whether a page is in its first seconds, in which it may be let go at any moment."""
        with self._lock:
            cases = (case for case in self._cases.values() if case.off_at == -math.inf)
            return any(not case.is_released and now < case.wait_until for case in cases)

    def is_holding(self, now: float) -> bool:
        with self._lock:
            return any(not case.is_released and now - case.looked_at < ONSET_S for case in self._cases.values())

    def _lasts(self, case: _Case, alert: Alert, now: float) -> bool:
        if alert.state == "resolved":
            return case.off_at > -math.inf
        if now - case.off_at < RETURN_S and now - case.known_at < ONSET_S:
            return True
        # It must be forwarding by the end of that time, and go on without a break until its alert resolves.
        unseen_s = ONSET_S if case.forwards_s >= FORWARDS_S else VERDICT_S
        is_forwarding = case.forwards_s and now - case.forwarded_at < unseen_s
        if is_forwarding and case.failed_at < case.off_at + RETURN_S and now - case.off_at < RETURN_S + RESOLVED_IN_S:
            return True
        states = set(self.verdict(alert, now).states.values())
        return now < case.wait_until and states not in ({"cut"}, {"hung" if self._settings.out_of_band else "on"})

    def _case(self, alert: Alert, now: float, wall_now: float) -> _Case:
        """What is kept about an alert whose page may be held. A group's page comes late enough for the feed to have
        spoken. An alert from before this node started has been paged or held by another, so it can wait until the
        collector follows the switches."""
        if not (case := self._cases.get(_name(alert))):
            fired_at = now - max(0.0, wall_now - alert.raised.at)
            is_old = fired_at < self._started_at
            wait_s = WAIT_S * (1 / 3 if alert.claim.is_of_group else 1)
            wait_until = max(now + wait_s, self._started_at + (WAIT_S + 3 * self._settings.sample_s) * is_old)
            self._cases = {name: it for name, it in self._cases.items() if now - it.looked_at < FORGOTTEN_S}
            case = self._cases[_name(alert)] = _Case(fired_at, wait_until, now)
        case.looked_at = now if alert.state != "resolved" else case.looked_at
        return case


def _name(alert: Alert) -> tuple[str, int, float]:
    return alert.fired.switch, alert.raised.seq, alert.raised.at


def _surroundings(alert: Alert, wiring: Wiring) -> list[Surroundings]:
    stopped = maybe_off(alert.claim)
    return [Surroundings.of(switch, stopped, wiring) for switch in stopped]
