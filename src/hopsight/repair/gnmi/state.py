"""What is known of one switch, and as of when. No I/O.

A switch sends its changes and a regular sign of life in one ordered stream. So a value holds as of the last thing that
it sent, by that thing's own timestamp: a feed that lags is as old as one that has stopped.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

from hopsight.repair.gnmi.protocol import ADMIN, DISTRIBUTING, OPER, STATUS, Names, Protocol, truth_of
from hopsight.repair.gnmi.views import Link, Port, PortView, Sample, Views

SKEW_S = 0.5  # chosen: the most by which a switch's clock may be ahead of ours. NTP keeps it far under that
MISSED_SAMPLES = 2  # chosen: a switch that misses more signs of life is not followed
SAMPLES_KEPT, OLDEST_SAMPLE_S = 8, 60.0  # chosen: of a counter; whose last sample must be no older than this
DOWN = "DOWN", "LOWER_LAYER_DOWN", "NOT_PRESENT"


def stale_s(sample_s: float) -> float:
    return (MISSED_SAMPLES + 1) * sample_s + SKEW_S


def dated(notification: Any, now: float, wall_now: float) -> float:
    """The earliest that it can have been made. Nothing can be said if its switch's clock is ahead."""
    age_s = wall_now - notification.timestamp / 1e9
    return now - age_s - SKEW_S if age_s >= -SKEW_S else -math.inf


class Switch:
    def __init__(self, protocol: Protocol, sample_s: float) -> None:
        self._protocol, self._sample_s = protocol, sample_s
        self.heard_at = -math.inf
        self.restart()

    def restart(self) -> None:
        """Forgets the switch's state. Changes may have been missed, so everything must be read again."""
        self._leaves: dict[tuple[str, Names], tuple[object, float]] = {}  # each one's value, and when that came
        self._samples: dict[str, dict[str, list[Sample]]] = {}  # by interface and counter
        self._as_of, self._followed_since, self.is_whole = -math.inf, math.inf, False
        self.spell = object()  # a status that was asked for in an earlier one is void

    def take_change(self, notification: Any, now: float, wall_now: float) -> None:
        at = dated(notification, now, wall_now)
        if not at - self._as_of <= stale_s(self._sample_s) or at < self._as_of - stale_s(self._sample_s):
            self.restart()
            self._followed_since = at
        if notification.delete:
            for what, keys in self._protocol.deleted(notification):
                gone = [key for key in self._leaves if key[0] == what and key[1][: len(keys)] == keys]
                self._leaves |= dict.fromkeys(gone, (False if what == DISTRIBUTING else None, at))
            self.spell = self.spell if self.is_whole else object()
        for what, keys, value in self._protocol.leaves(notification):
            if what in STATUS and self._leaves.get((what, keys), (object(),))[0] != value:
                self._leaves[what, keys] = value, at
        if notification.update:  # gnmic deletes by itself, when it gives a switch up
            self._as_of, self.heard_at = max(at, self._as_of), now

    def take_status(self, notifications: Iterable[Any], spell: object) -> None:
        """What has not changed since the stream began."""
        if spell is self.spell:
            for what, keys, value in (leaf for each in notifications for leaf in self._protocol.leaves(each)):
                self._leaves.setdefault((what, keys), (value, -math.inf))
            self.is_whole = True

    def take_counters(self, notifications: Iterable[tuple[Any, float]]) -> None:
        """One reading, with each notification's time. A counter that has fallen was cleared, and begins afresh.

        A switch may date a counter by its last change. It samples a container's counters together, so each holds as of
        the newest of them.
        """
        values, times = dict[tuple[str, Names], int](), dict[tuple[str, str], float]()
        container_of, newest = self._protocol.container_of, dict[tuple[str, Names], float]()
        for notification, at in notifications:
            for what, keys, value in self._protocol.leaves(notification):
                if what not in STATUS and str(value).isdecimal() and len(str(value)) <= len(str(2**64)):
                    values[what, keys] = int(str(value))
                    times[keys[0], what] = min(at, times.get((keys[0], what), math.inf))
        totals = Counter[tuple[str, str]]()
        for (what, keys), count in values.items():
            totals[keys[0], what] += count
        for (interface, what), at in times.items():
            newest[interface, container_of[what]] = max(at, newest.get((interface, container_of[what]), at))
        for interface, what in times:
            at = newest[interface, container_of[what]]
            samples, total = self._samples.setdefault(interface, {}).setdefault(what, []), totals[interface, what]
            if samples and (total < samples[-1][1] or at - samples[-1][0] > 2 * OLDEST_SAMPLE_S):
                samples.clear()
            if at > (samples[-1][0] + SKEW_S if samples else -math.inf):
                samples[:] = [*samples[1 - SAMPLES_KEPT :], (at, total)]
            elif samples:  # it was read between the updates of one sample
                samples[-1] = samples[-1][0], total

    def has_counted(self, counter: str) -> bool:
        """Whether that counter has come for any port."""
        return any(counter in own for own in self._samples.values())

    @property
    def interfaces(self) -> set[str]:
        """Those whose state has come, and can be read."""
        return {keys[0] for (what, keys), (value, _) in self._leaves.items() if what == OPER and _link_of(value, None)}

    def forget_counters(self) -> None:
        self._samples = {}

    def is_followed(self, now: float) -> bool:
        """Whether its state is fresh. After a gap gnmic passes values on one by one, so two signs of life are
        needed."""
        is_settled = self._as_of > self._followed_since + self._sample_s / 2
        return is_settled and now - self._as_of <= stale_s(self._sample_s)

    def views(self, interfaces: Iterable[str], now: float) -> dict[str, PortView]:
        """The views of those interfaces and their members."""
        if not (self.is_whole and self.is_followed(now)):
            return {}
        bundles, lacp = dict[str, list[str]](), dict[str, tuple[bool, float]]()
        unreadable = set[str]()
        for (what, keys), (value, at) in self._leaves.items():
            if what == DISTRIBUTING:  # a member that has left its bundle is still listed, and carries nothing
                bundles.setdefault(keys[0], []).append(keys[1])
                lacp[keys[1]] = max((bool(truth_of(value)), at), lacp.get(keys[1], (False, at)))
                unreadable.update(keys[1:] if truth_of(value) is None else ())
        found = {}
        for name in {each for interface in interfaces for each in (interface, *bundles.get(interface, ()))}:
            (oper, oper_at), (admin, _) = (self._leaves.get((it, (name,)), (None, math.inf)) for it in (OPER, ADMIN))
            is_distributing, lacp_at = lacp.get(name, (None, -math.inf))
            since, members = max(oper_at, lacp_at, self._followed_since), tuple(sorted(bundles.get(name, ())))
            recent = {
                what: [*samples]
                for what, samples in self._samples.get(name, {}).items()
                if samples and now - samples[-1][0] <= OLDEST_SAMPLE_S
            }
            link, has_lacp = _link_of(oper, admin), bool(lacp) if self._protocol.asks_for_lacp else None
            link = None if link == "up" and name in unreadable else link
            link_since = max(oper_at, self._followed_since)
            found[name] = PortView(link, since, self._as_of, is_distributing, members, recent, has_lacp, link_since)
        return found


def _link_of(oper: object, admin: object) -> Link | None:
    oper, admin = (str(value).rpartition(":")[2].upper() for value in (oper, admin))
    if oper in DOWN:
        return "shut" if admin == "DOWN" else "down"
    return "up" if oper == "UP" and admin != "DOWN" else None


def by_switch(ports: Iterable[Port]) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for switch, interface in ports:
        found.setdefault(switch, []).append(interface)
    return found


def views_of(switches: Mapping[str, Switch], ports: Iterable[Port], now: float) -> Views:
    wanted = {name: interfaces for name, interfaces in by_switch(ports).items() if name in switches}
    return Views(
        {(name, own): view for name in wanted for own, view in switches[name].views(wanted[name], now).items()},
        {name: switches[name].heard_at for name in wanted},
        any(switches[name].is_followed(now) and not switches[name].is_whole for name in wanted),
    )
