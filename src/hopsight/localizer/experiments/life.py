"""When each switch last showed a sign of life, and what it had shown by then. See `keeper.Observer`."""

import numpy as np

from hopsight.cluster.experiments import Census
from hopsight.ledger.remembered import Fact
from hopsight.localizer.experiments.gear import SILENT_S, Gear
from hopsight.localizer.keeper import has, put

STOPPED_S = 0.9  # derived: a round of the census, and the time that its news takes
FIRST_REPLY_S = 2.6  # chosen: with the time that news and a trial take, a stalled rack has 4 s for its first reply
TOLD_LATER_S = -0.75, 1.0  # derived: hosts' silence is told up to two reports after loopbacks that stopped with it


class Life:
    """All the arrays are by switch."""

    def __init__(self, gear: Gear, now: float) -> None:
        self._nodes, self._began_at = gear.nodes[: gear.switches], now
        self._blocked_at = np.full(gear.switches, np.inf)  # since when no loopback can visit it
        self._is_tor = np.arange(gear.switches) >= gear.first_tor
        self.entered_at = np.full(gear.switches, -np.inf)  # it copied a routed probe, whatever became of that
        # Until its last sign of life: its mirror worked and it passed probes on; and it passed loopbacks.
        self.was_mirrored, self.was_looped = np.zeros((2, gear.switches), bool)
        self._was_forwarding = np.zeros(
            gear.switches, bool
        )  # a ToR: loopbacks and replies came back until both stopped
        self.is_off = np.zeros(gear.switches, bool)  # it has stopped, and routing was shown to go round it
        self.is_stopped, self._was_reached = np.zeros((2, gear.switches), bool)
        self.is_starved = np.zeros(
            gear.switches, bool
        )  # a ToR that passes loopbacks, and no longer copies any other probe
        self._first_seen_at = np.inf  # any switch's sign of life, after a spell with none

    def add_census(self, census: Census, now: float) -> None:
        rows = census.mirrors
        self.entered_at[rows["node"][rows["delivered"] + rows["undelivered"] > 0]] = now

    def alive_at(self) -> np.ndarray:
        return np.asarray(np.maximum.reduce([self._nodes["routed_at"], self._nodes["looped_at"], self.entered_at]))

    def review(self, now: float) -> None:
        nodes, alive_at = self._nodes, self.alive_at()
        is_alive = now - alive_at < STOPPED_S
        self._first_seen_at = min(self._first_seen_at, now) if is_alive.any() else np.inf
        self.is_stopped = ~is_alive & (now - self._first_seen_at > STOPPED_S)
        self.is_off &= ~is_alive
        routed_at = np.maximum(nodes["routed_at"], self.entered_at)
        self._was_reached |= np.isfinite(routed_at)  # or else no route may lead there yet
        is_unreached = (now - np.maximum(routed_at, self._first_seen_at) > SILENT_S) & (nodes["silenced_at"] < now)
        self.is_starved = is_alive & is_unreached & self._was_reached
        since, is_settled = alive_at - SILENT_S, now - self._first_seen_at > SILENT_S
        is_mirrored = nodes["copied_at"] > np.maximum(since, self._began_at)
        is_mirrored &= np.maximum(nodes["routed_at"], nodes["looped_at"]) > since
        for fact, is_so in ((self.was_mirrored, is_mirrored), (self.was_looped, nodes["looped_at"] > since)):
            fact[is_alive] = (is_so | (fact & (not is_settled)))[is_alive]
        silenced_at, is_looping = nodes["silenced_at"], np.isfinite(nodes["cost"])
        self._blocked_at = np.where(is_looping, np.inf, np.minimum(self._blocked_at, nodes["changed_at"]))
        later_s = np.minimum(silenced_at, now) - np.minimum(self._blocked_at, now)
        is_apart = (later_s > TOLD_LATER_S[1]) | (later_s < TOLD_LATER_S[0])
        is_apart &= np.maximum(silenced_at, self._blocked_at) > self._first_seen_at + 2 * SILENT_S  # or it was before
        is_apart |= np.isinf(silenced_at) & ~self.was_looped
        self._was_forwarding |= np.isinf(silenced_at) & (now - nodes["looped_at"] < STOPPED_S)
        self._was_forwarding &= ~(is_apart & (now - self._first_seen_at > 2 * SILENT_S))

    def swallowing(self, now: float) -> np.ndarray:
        """The ToRs that drop all that they are sent. They copy each probe first, so their hosts seem to be off. The
        control is the moment: their loopbacks and all their hosts stopped together, and no late reply has come."""
        nodes = self._nodes
        is_so = (
            (now - nodes["silenced_at"] > FIRST_REPLY_S) & np.isinf(nodes["cost"]) & (now - self.entered_at < SILENT_S)
        )
        return np.flatnonzero(is_so & self._was_forwarding)

    def recall(self, facts: np.ndarray, began_at: float) -> None:
        self.was_mirrored |= has(facts, Fact.mirrored)
        self.was_looped |= has(facts, Fact.forwarded)
        self._was_forwarding |= has(facts, Fact.forwarded)
        self._was_reached |= has(facts, Fact.reached)
        self.is_off |= has(facts, Fact.off) & np.isinf(self.alive_at())

    def note(self, facts: np.ndarray, now: float) -> bool:
        put(facts, Fact.mirrored, self.was_mirrored, slice(None))
        put(facts, Fact.forwarded, np.where(self._is_tor, self._was_forwarding, self.was_looped), slice(None))
        put(facts, Fact.off, self.is_off, slice(None))
        put(facts, Fact.reached, True, self._was_reached)
        return bool(self._first_seen_at <= now)
