"""How running nodes come to a new version of the topology. It has no socket or clock.

The first live prober picks the version that was last applied, and the nodes in turn fetch and prepare it. Each prober
changes to it once all the nodes that it reaches say that they hold it. Versions that are applied meanwhile are passed
over for the newest. A node that starts, or comes back, fetches whatever the probers say that they run.

A few nodes that are cut off from the ledger are not awaited. One that then cannot follow the probers is *lost*, and
keeps out of the cluster until it has the ledger again. A prober that has never read the ledger tells no version.
"""

import math
from collections.abc import Callable

import structlog

from hopsight.cluster.holders import VersionsHeld
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER, Peers
from hopsight.cluster.versions import Version, Versions

ANNOUNCE_S = 1.0  # chosen: how soon a lost announcement is made good
REVIEW_S = 0.05  # chosen: a change of version takes three of these
KEPT_S = 10.0  # derived: after a prober has left a version, its last round is looked at for 8 s
LEAST_REST_S, LONGEST_REST_S = 0.5, 10.0  # chosen: between one change and the choice of the next
REST_PER_PREPARING = 4  # chosen: so that preparing takes at most a fifth of any node's time
# Measured: on one machine, a large fleet's nodes that all prepare at once take the cores from the probers. So they
# begin in turn, over this long for each switch, and at most the second (journal/changes-at-size.md).
TURNS_S_PER_SWITCH, LONGEST_TURNS_S = 0.0002, LONGEST_REST_S / REST_PER_PREPARING
LONGEST_WAIT_S = 5.0  # chosen: after its start, for the others to fetch a prober's version. It then probes anyway
ROLES = PROBER, ANALYZER, LOCALIZER

log = structlog.get_logger()


class Rollout:
    def __init__(self, versions: Versions, peers: Peers, role: str, fetch: Callable[[int], Version | None]) -> None:
        """`fetch` never waits. It is called until it gives the version of that fingerprint."""
        self._versions, self._peers, self._role, self._fetch = versions, peers, role, fetch
        self.wanted = versions.current.fingerprint
        self._said: dict[tuple[str, str], VersionsHeld] = {}  # by role and name
        self._needed_at: dict[int, float] = {}
        self._lacked_since: dict[int, float] = {}
        turns_s = min(TURNS_S_PER_SWITCH * len(versions.current.site.fabric), LONGEST_TURNS_S)
        self._turns_s = turns_s if turns_s > REVIEW_S else 0.0
        self.is_cut_off, self.is_confirmed = False, True  # set by the node: see `RunningTopology.confirm`
        self.is_lost = False
        self._announced: object = None
        self._reviewed_at = self._announced_at = self._chosen_at = self._rests_until = -math.inf
        self._preparing_s, self._awaited, self._began_at = 0.0, list[str](), math.inf

    def tick(self, received: list[tuple[str, tuple]], applied: int, now: float) -> None:
        """Takes in which versions the other nodes hold, and chooses the one to run. `applied` is the fingerprint of the
        version that the cluster is to run; 0 if that is not of this base."""
        for sender, message in received:
            if isinstance(message, VersionsHeld):
                self._said[message.role, sender] = message
        if now < self._reviewed_at + REVIEW_S:
            return
        self._reviewed_at, versions, live = now, self._versions, self._peers.live(PROBER)
        self._began_at = min(self._began_at, now)
        probers = [said for name in live if (said := self._said.get((PROBER, name)))]
        first = self._said.get((PROBER, live[0])) if live else None
        if self._role == PROBER and live[:1] == [self._peers.name]:
            self._choose(applied, now)
        elif first and first.wanted != self.wanted:
            self.wanted, self._chosen_at = first.wanted, now
        elif not live and applied:  # the probers may have started over for it, which it learns only by preparing it
            self.wanted = applied
        is_left_behind = 2 * sum(said.current not in versions.held for said in probers) >= max(len(probers), 1)
        follows_none = bool(probers) and not any(said.current in versions.held for said in probers)
        self.is_lost = self.is_cut_off and (self.is_lost or follows_none)
        self._hold([*(said.current for said in probers), self.wanted], is_left_behind, now)
        versions.is_settled = len(probers) == len(live) and all(said.current in versions.held for said in probers)
        followed = versions.held.get(first.current, versions.current) if first else versions.current
        if self._role == PROBER:
            versions.agreed, versions.is_ahead = self._agreed(now) or followed, self._is_ahead(now)
        else:
            versions.current = followed
        if self.is_confirmed or self._role != PROBER:  # or the others would follow it back to its own file
            self._announce(now)

    def _choose(self, applied: int, now: float) -> None:
        """Picks the next version. A newer one replaces any that the ledger cannot give, or that some node cannot
        get."""
        soonest = max(self._began_at, self._chosen_at) + REST_PER_PREPARING * self._turns_s  # if it is newly the first
        if self.wanted != self._versions.current.fingerprint and now < self._chosen_at + 2 * LONGEST_REST_S:
            self._rests_until = now + min(max(REST_PER_PREPARING * self._preparing_s, LEAST_REST_S), LONGEST_REST_S)
        elif applied not in (0, self.wanted) and now >= max(self._rests_until, soonest):
            self.wanted, self._chosen_at = applied, now

    def _is_its_turn(self, waited_s: float) -> bool:
        """Whether it is this node's turn to prepare a version that it has known of for so long."""
        nodes = [(role, name) for role in ROLES for name in self._peers.live(role)]
        return waited_s * len(nodes) >= self._turns_s * sum(node < (self._role, self._peers.name) for node in nodes)

    def _hold(self, needed: list[int], is_left_behind: bool, now: float) -> None:
        """Fetches the versions that are needed, and drops the others. The most urgent come first. A node that lacks
        what half of the probers run waits for no turn."""
        versions = self._versions
        versions.held[versions.current.fingerprint] = versions.current  # a prober may change to one after a long pause
        self._needed_at |= dict.fromkeys([*needed, versions.current.fingerprint], now)
        self._lacked_since = {it: self._lacked_since.get(it, now) for it in needed if it not in versions.held}
        for fingerprint, since in self._lacked_since.items():
            if (is_left_behind or self._is_its_turn(now - since)) and (version := self._fetch(fingerprint)):
                versions.held[fingerprint] = version
        self._needed_at = {fingerprint: at for fingerprint, at in self._needed_at.items() if now - at < KEPT_S}
        for fingerprint in versions.held.keys() - self._needed_at.keys():
            versions.drop(fingerprint)

    def _agreed(self, now: float) -> Version | None:
        versions = self._versions
        if self.wanted == versions.current.fingerprint:
            return versions.current
        lacking = ["/".join(node) for node in self._lacking(self.wanted) if not self._may_be_left_behind(*node)]
        if self.wanted in versions.held and not lacking:
            return versions.held[self.wanted]
        self._preparing_s = now - self._chosen_at
        if LONGEST_REST_S < self._preparing_s < math.inf and lacking != self._awaited:
            self._awaited = lacking
            log.warning("keeping the old topology until more nodes have fetched the new one", waiting_for=lacking)
        return None

    def _lacking(self, fingerprint: int) -> list[tuple[str, str]]:
        """The other live nodes that have not said that they hold that version."""
        others = {(role, name) for role in ROLES for name in self._peers.live(role)} - {(self._role, self._peers.name)}
        return sorted(node for node in others if node not in self._said or fingerprint not in self._said[node].held)

    def _may_be_left_behind(self, role: str, name: str) -> bool:
        """Whether that node is cut off from the ledger, and at least half of its role are not."""
        live = self._peers.live(role)
        cut_off = [each for each in live if (said := self._said.get((role, each))) and said.is_cut_off]
        return name in cut_off and 2 * len(cut_off) <= len(live)

    def _is_ahead(self, now: float) -> bool:
        """Whether this node has just started on a version that others lack. A node that has said nothing yet is taken
        to hold the base, as all do where nothing was ever applied."""
        is_new, current = now < self._began_at + LONGEST_WAIT_S, self._versions.current
        return is_new and any(current.tag or node in self._said for node in self._lacking(current.fingerprint))

    def _announce(self, now: float) -> None:
        """Says which versions this node holds. Probers tell all, and the others tell the probers: at once if there is
        news or a node has come."""
        versions = self._versions
        word = VersionsHeld(
            self._role, versions.current.fingerprint, self.wanted, sorted(versions.held), self.is_cut_off
        )
        listeners = {role: self._peers.live(role) for role in (ROLES if self._role == PROBER else [PROBER])}
        if (word, listeners) != self._announced or now >= self._announced_at + ANNOUNCE_S:
            self._announced, self._announced_at = (word, listeners), now
            for role, names in listeners.items():
                for name in names:
                    if (role, name) != (self._role, self._peers.name):
                        self._peers.send(role, name, word)
