"""A decider keeps the version of the topology on which it began, and so all its numbers. This is what stands between
it and a fleet that has moved on: what it hears and says is translated, and what it cannot judge is not left to it.

When a change touches its cell, a *successor* begins on the new version. That hears the same evidence and says nothing,
and takes the cell once it has a full window. journal/live-topology.md has the reasons.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from hopsight.base.controls import Applied
from hopsight.base.records import Coverage, Notice, Reason
from hopsight.cluster.messages import LedgerClient
from hopsight.cluster.translation import view_in
from hopsight.cluster.versions import Version, Versions
from hopsight.localizer.cells.holds import Holds
from hopsight.localizer.tuning import SILENT_S, WINDOW_S
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, UPPER, first_tor_of
from hopsight.topology.renumbering import MOST_UNKNOWN, Renumbering, remaining

LEARNING_S = WINDOW_S + 3.0  # measured: after so long a successor calls as many switches healthy as its forerunner
HURRIED_S = SILENT_S  # chosen: the same where pages are held. They wait so long, and a successor knows the mirrors
# Chosen: the least age of a decider at which it gets a successor, if only its hosts have changed; and if only other
# cells have. Some notices need half a minute of evidence, and a successor doubles the cell's cost while it learns.
HOSTS_CHANGED_S, OTHERS_CHANGED_S = 40.0, 300.0
NEW_PORTS = "the ports of hosts that the topology has gained in the last minute"


class Drift(NamedTuple):
    """How the version that the fleet runs differs from a decider's, in its cell."""

    replaced_at_age_s: float
    names: list[str]  # of the cell's switches now
    with_new_hosts: set[str]
    unjudged: set[str]  # switches too many of whose probes go where the decider cannot follow
    held: frozenset[str] = frozenset()  # it may write no alert for these: see `_beside_many_new` and `arrived`
    has_new_links: bool = False  # losses beside those are not heard of, though their probes count at the other ports
    arrived: frozenset[str] = frozenset()  # from another cell, whose decider no longer hears of them


class Seat:
    def __init__(self, versions: Versions, cell: int, now: float) -> None:
        self._versions, self.version, self._cell, self.began_at = versions, versions.current, cell, now
        self.is_learning = self.is_hurried = False  # hurried: it began while its forerunner held pages
        self._names = _names_in(self.version, cell)
        self._drift = self.version.fingerprint, Drift(math.inf, self._names, set(), set())
        self._fleet = self.version.site.fabric.number  # the switches of the version that `_drift` is for

    def prepare(self, version: Version) -> None:
        """Works out the tables for a version that is to come."""
        self._versions.prepare_between(self.version, version, self._cell)

    def heard(self, message: tuple, version: Version) -> Any:
        return self._versions.translate(message, version, self.version, self._cell)

    def said(self, message: tuple) -> tuple[tuple, int] | None:
        """A decider's message in the current topology, with that version's tag. None if it is not to be sent."""
        if self.is_learning:
            return None
        current = self._versions.current
        return self._versions.translate(message, self.version, current, self._cell), current.tag

    @property
    def drift(self) -> Drift:
        if (current := self._versions.current).fingerprint != self._drift[0]:
            self._drift = current.fingerprint, self._drift_to(current)
            self._fleet = current.site.fabric.number
        return self._drift[1]

    def _drift_to(self, current: Version) -> Drift:
        own, cell = self.version, self._cell
        old, new = (it.folding(cell).fabric if len(own.site.cells) > 1 else it.site.fabric for it in (own, current))
        back = self._versions.between(current, own, cell)
        fleet = current.site.fabric
        beside_new = _beside_many_new(self._versions.between(current, own))
        held = frozenset(fleet.names[node] for node in beside_new).intersection(self._names)
        # A decider tests the hosts above the racks only at the switches that had some when it began.
        rehosted = ({*fleet.upper_switches} ^ {*own.site.fabric.upper_switches}).intersection(self._names)
        if back.keeps_all and not (held or rehosted) and old.fingerprint == new.fingerprint:
            is_same = own.fingerprint == current.fingerprint
            return Drift(math.inf if is_same else OTHERS_CHANGED_S, self._names, set(), set())
        graph, unknown = back.source, np.append(0, np.cumsum(back.ports == NONE))
        is_unjudged = (np.diff(unknown[graph.sides]) > MOST_UNKNOWN * np.diff(graph.sides)).reshape(-1, 2).any(axis=1)
        is_unjudged[graph.owner[back.lacking_links]] = True
        unjudged, with_new_hosts = (
            {old.names[node] for node in remaining(back.nodes, nodes) if node < len(old)}.intersection(self._names)
            for nodes in (np.flatnonzero(is_unjudged), new.nic_switch[back.nics == NONE])
        )
        # One that has kept its name but is another switch, as with a new address, is of no evidence to this decider.
        unjudged |= {new.names[node] for node in np.flatnonzero(back.switches == NONE)}.intersection(self._names)
        same_mirrors = np.array_equal(old.erspan, new.erspan) and np.array_equal(old.egress, new.egress)
        unjudged |= held | rehosted
        only_hosts = back.keeps_links and same_mirrors and not unjudged
        arrived = self._arrived(names := _names_in(current, cell))
        age_s = HOSTS_CHANGED_S * only_hosts
        return Drift(age_s, names, with_new_hosts, unjudged, held | arrived, not back.keeps_links, arrived)

    def _arrived(self, names: list[str]) -> frozenset[str]:
        """Which of the cell's switches have come from another cell since this decider began. Cells are filled in order,
        so a change in one pod can move others."""
        last = self._drift[1]
        newly = self._fleet.keys() & set(names).difference(last.names)
        return last.arrived.union(newly).intersection(names).difference(self._names)

    @property
    def in_use(self) -> int:
        """The fingerprint of the version that the fleet runs."""
        return self._versions.current.fingerprint

    @property
    def stays_s(self) -> float:
        """For how long the decider keeps the cell once its successor has begun."""
        return HURRIED_S if self.drift.held else LEARNING_S

    def owns(self, switch: str) -> bool:
        """Whether this decider answers for that switch's alerts. The first cell answers for the alerts of switches that
        the topology no longer has."""
        site, versions = self.version.site, self._versions
        current = versions.current.site.fabric
        if switch in current.number:
            return _cell_of(site, switch) == _cell_of(versions.current.site, switch) == self._cell
        if switch in current.left_out:
            return self._cell == 0 and switch in site.fabric.left_out
        is_held = any(switch in version.site.fabric.number for version in versions.held.values())
        return self._cell == 0 and versions.is_settled and not is_held

    def view(self, view: Coverage) -> Coverage:
        """The decider's view, as one of the version that the fleet runs."""
        topology, drift = self._versions.current.fingerprint, self.drift
        if topology == self.version.fingerprint:
            return view
        reasons, port_floors = view.reasons.copy(), view.port_floors.copy()
        for number, name in enumerate(self._names if drift.unjudged or drift.with_new_hosts else ()):
            if name in drift.unjudged and reasons[number] == Reason.watched:
                reasons[number] = Reason.too_few_probes
            if name in drift.with_new_hosts and len(port_floors):
                port_floors[number] = 1
        untested = view.untested + [NEW_PORTS] * bool(drift.with_new_hosts)
        view = replace(view, reasons=reasons, port_floors=port_floors, untested=untested)
        return view_in(view, self._names, drift.names, topology)


def _beside_many_new(back: Renumbering) -> list[int]:
    """The switches above the racks with many links to new ones, if any has many such uplinks. A decider hears of no
    loss next to a new switch, so their faults seem quieter, and seem to spare some links."""
    graph = back.source
    if not (is_new := back.nodes == NONE)[: (first_tor := first_tor_of(graph))].any():
        return []
    sides = graph.sides[: 2 * first_tor + 1]
    to_new = np.append(0, np.cumsum(np.isin(graph.peer[: sides[-1]], np.flatnonzero(is_new))))
    has_many = (np.diff(to_new[sides]) > MOST_UNKNOWN * np.diff(sides)).reshape(-1, 2) & ~is_new[:first_tor, None]
    return [*np.flatnonzero(has_many.any(axis=1) & has_many[:, UPPER].any()).tolist()]


def _cell_of(site: Site, switch: str) -> int:
    return NONE if (number := site.fabric.number.get(switch)) is None else site.cells.of_switch.item(number)


def _names_in(version: Version, cell: int) -> list[str]:
    return [version.site.fabric.names[switch] for switch in version.site.cells.switches(cell).tolist()]


class SeatLedgerClient:
    def __init__(self, seat: Seat, ledger_client: LedgerClient, holds: Holds) -> None:
        self._seat, self._ledger_client, self._holds = seat, ledger_client, holds

    def ask(self, method: str, *args: Any, then: Callable[[Any], None], by: float = math.inf) -> None:
        """Passes a call to the ledger, unless a change of topology bars it. A decider that hears of too few of a
        switch's losses may still alert on it, but may not call it mended. It leaves the alerts of those that are `held`
        to its successor."""
        if method == "publish_coverage":
            view = self._seat.view(args[0])
            if why := self._holds.blindness:
                view = replace(view, notices=[Notice(kind="blind", switch="", text=why), *view.notices])
            args = (view, *args[1:])
        elif method == "append_alert":
            (event, _, is_rise), drift = args, self._seat.drift
            if event.switch in (drift.held if event.state == "firing" or is_rise else drift.unjudged):
                return then(False)
        elif method == "read_applied":
            then = partial(self._if_in_use, then)
        self._ledger_client.ask(method, *args, then=then, by=by)

    def _if_in_use(self, then: Callable[[Any], None], applied: object) -> None:
        then(applied if isinstance(applied, Applied) and applied.fingerprint == self._seat.in_use else None)
