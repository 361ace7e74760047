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
from hopsight.repair.gnmi.views import SOURCE, Port, Views
from hopsight.repair.happenings import OUT_OF_SIGHT
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import Picture
from hopsight.status.wording import listed

WITNESSES = 2
ONSET_S = 10.0  # given: a page comes within so long of what it tells of
WAIT_S = 3.0  # derived: for a sign of life from each neighbour; such a page comes in under 2 s, and is due in 10
LATE_SAMPLE_S = 0.75  # chosen: a sign of life that is later than this is missing
BOOT_S = 15.0  # chosen: no switch that was off answers gNMI again so soon
RETURN_S = 30.0  # chosen: from when it answers again or its links come up, for a switch to finish starting and forward
RESOLVED_IN_S = 60.0  # given: an alert that outlasts its loss by more is not known to be over
VERDICT_S = 2.0  # chosen: a verdict that has not been renewed for so long is void
FORGOTTEN_S = 3600.0

State = Literal["down", "off", "shut", "cut", "on", "hung"]
WORDS: dict[State, str] = {
    "down": "every link to {} is down",  # and nothing shows whether it is running
    "off": "every link to {} is down and it is silent, as when it is switched off, restarting or without power",
    "shut": "every link to {} has been shut",
    "cut": "{} is running, and every link to it is down though not shut: look at its cables",
    "on": "{} is not switched off: its links have stayed up",
    "hung": "{} is not switched off, since its links have stayed up, and it has stopped answering gNMI",
}


def maybe_off(claim: AlertEvent) -> list[str]:
    """The switches of which it lists as a cause that they were switched off."""
    causes = claim.either.causes if claim.either and not claim.parts else []
    return [switch for cause in causes if cause.kind == "switched_off" for switch in cause.switches]


def is_forwarding(claim: AlertEvent, picture: Picture) -> bool:
    """Whether probes get through its switches again. No trial follows a group, so there their copies must do."""
    if not claim.is_of_group:
        return not picture.blind and picture.clean_s.get(claim.switch, 0) > 0
    numbers = [picture.fabric.number[name] for name in maybe_off(claim) if name in picture.fabric.number]
    return bool(numbers) and set(picture.own_reasons[numbers].tolist()).isdisjoint(OUT_OF_SIGHT)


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
        far, near = ({it: [*map(views.of, ports)] for it, ports in ends.items()} for ends in (self.far, self.near))
        is_silent = settings.out_of_band and heard_at < now - settings.sample_s - LATE_SAMPLE_S
        steady = [
            any(it.link == "up" and it.since < fired_at - ONSET_S and it.as_of >= fired_at for it in own)
            for own in far.values()
        ]
        if sum(steady) >= WITNESSES:
            fell_silent = is_silent and fired_at - settings.sample_s - WAIT_S < heard_at < fired_at
            return "hung" if fell_silent else "on"
        are_down = all(it.link in ("down", "shut") for own in far.values() for it in own)
        if not are_down or sum(max(it.since for it in own) >= fired_at - ONSET_S for own in far.values()) < WITNESSES:
            return None
        if all(it.link == "shut" for own in far.values() for it in own):
            return "shut"
        if heard_at < fired_at:
            return "off" if is_silent and heard_at > fired_at - ONSET_S else "down"
        if any(it.link not in ("down", "shut") for own in near.values() for it in own):
            return "down"
        is_shut = all(any(all(it.link == "shut" for it in end[peer]) for end in (far, near)) for peer in far)
        return "shut" if is_shut else "cut"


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
        elif states <= {"on", "hung"}:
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
    forwarded_at: float = -math.inf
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

    def holds(self, alert: Alert, forwards: bool, now: float, wall_now: float) -> bool:
        if not maybe_off(alert.claim):
            return False
        with self._lock:
            case = self._case(alert, now, wall_now)
            case.forwarded_at = now if forwards else case.forwarded_at
            case.is_released = case.is_released or not self._lasts(case, alert, now)
            return not case.is_released

    def is_holding(self, now: float) -> bool:
        with self._lock:
            return any(not case.is_released and now - case.looked_at < ONSET_S for case in self._cases.values())

    def _lasts(self, case: _Case, alert: Alert, now: float) -> bool:
        if alert.state == "resolved":
            return case.off_at > -math.inf
        if now - case.off_at < RETURN_S and now - case.known_at < ONSET_S:
            return True
        if now - case.off_at < RETURN_S + RESOLVED_IN_S and now - case.forwarded_at < ONSET_S:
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
