"""What the probes show of the hosts: which answer, which ports lose probes, and what vanishes on the last hop."""

import math

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import BEFORE, HOST, NEXT, PROBES, TAIL, Census
from hopsight.localizer.coverage.notices.port_test import MOST_FOLLOWED, PORT_RATE, PortTest
from hopsight.localizer.evidence.baseline import Baselines
from hopsight.localizer.experiments.faults import LEAST_MISSED
from hopsight.localizer.experiments.gear import COPIES, SILENT_S, Gear
from hopsight.localizer.experiments.table import events_in, missed_at
from hopsight.localizer.experiments.tags import OWN, OWN_PORT, ROUTED, TWIN, role_of, tag_of
from hopsight.localizer.experiments.verdict import QUIET_SHARE
from hopsight.plan.arms import ARM, NO_ARMS
from hopsight.plan.rounds import EVERY_MS, NICS
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, NONE

MISSING_MARGIN = 4.0  # chosen: a reply's first copy may be missing so many times as often as its mirror's mean says
DOUBT_ODDS, DOUBT_TIMES = 1.5, 5  # chosen: a port that has just lost a probe gets so many times PORT_RATE
EXCESS = 4.0  # chosen: runs lost at the hosts in SILENT_S, beyond those of quiet loss, that are more than chance
REVIEW_EXCESS = 2.0  # derived: so it takes three reviews. At one moment, all of a reply's copies may be lost together


class HostWatch(PortTest):
    """For the test of each port, all the probes of arms count as marked."""

    def __init__(self, site: Site, gear: Gear, now: float) -> None:
        self.baselines, self._gear = Baselines(site, now), gear
        super().__init__(site, self.baselines, now)
        self.deliveries, self.passed_at = np.zeros((site.nodes, 2)), np.full(len(site.graph.peer), -np.inf)
        self._to_nics, self._to_racks = np.zeros(len(site.rack_of)), np.zeros(len(self._sizes))  # since the last review
        self._excess, self._new_excess = np.zeros((2, gear.switches))  # fading; and since the last review
        self.arms = NO_ARMS  # to be ordered until the next review

    def add_census(self, census: Census, now: float) -> None:
        for column, name in enumerate(("delivered", "undelivered")):
            self.deliveries[census.mirrors["node"], column] += census.mirrors[name] * self._site.rates.census_run
        self.passed_at[self._site.graph.nic_port[census.reached]] = now

    def add_passages(self, passages: np.ndarray) -> None:
        quiet = QUIET_SHARE * self._site.promise.loss
        _add_passages(self._gear, passages, quiet, self._to_nics, self._to_racks, self._new[1], self._new_excess)

    def add_tallies(self, tallies: np.ndarray) -> None:
        _add_tallies(tallies, self._to_nics, self._to_racks)

    def add_losses(self, losses: np.ndarray, is_marked: bool) -> None:
        if not is_marked:
            _add_unmarked_losses(losses, self._new)

    def _marked(self, nics: np.ndarray, seconds: float, now: float) -> tuple[np.ndarray, np.ndarray]:
        racks = self._site.rack_of[nics]
        return self._to_nics[nics] + self._to_racks[racks] / self._sizes[racks], self._to_racks

    def _rates_beside(self, new: np.ndarray, racks: np.ndarray, sent: np.ndarray, seconds: float) -> np.ndarray:
        """An unmarked arm loses all that the baseline does on its way."""
        usual = super()._rates_beside(new, racks, sent, seconds)
        return np.asarray(np.maximum(usual, usual[0] * np.isin(self._nics, self.arms["first"])))

    def review(self, now: float) -> None:
        kept = math.exp((self._reviewed_at - now) / SILENT_S)
        self.baselines.review(now)
        super().review(now)
        self.baselines.counts[self._gear.first_tor : self._gear.switches, DOWN] = 0
        self._to_nics[:] = self._to_racks[:] = 0
        self.deliveries *= kept
        has_copies = now - self._gear.policers["met_at"][COPIES, : self._gear.switches] > SILENT_S
        self._excess = kept * self._excess + np.minimum(self._new_excess, REVIEW_EXCESS * has_copies)
        self._new_excess[:] = 0
        self.arms = self._arms_for_ports()

    def _arms_for_ports(self) -> np.ndarray:
        """Unmarked probes for the ports that are most in doubt, and for lossy ones that the baseline seldom probes."""
        in_doubt = np.flatnonzero((self._tests["odds"] > DOUBT_ODDS) & ~self._tests["is_lossy"])
        in_doubt = self._nics[in_doubt[np.argsort(-self._tests["odds"][in_doubt])[:MOST_FOLLOWED]]]
        nics = np.append(in_doubt, self.to_follow())
        arms, tors = np.zeros(len(nics), ARM), self._site.fabric.nic_switch[nics]
        arms["number"], arms["kind"], arms["first"] = tag_of.py_func(tors, ROUTED, 0, OWN_PORT, 0, 0, 0), NICS, nics
        arms["rate"], arms["run"], arms["every"] = PORT_RATE, 1, EVERY_MS
        arms["rate"][: len(in_doubt)] *= DOUBT_TIMES
        return arms[self._gear.nodes["is_tried"][tors]]

    def has_last_hop_loss(self) -> np.ndarray:
        """For each switch, whether its hosts together lose more than quiet loss."""
        return np.asarray(self._excess > EXCESS)


@inner
def _counts_for_ports(tag):
    """Other arms follow a fault, and so take its port or its flows."""
    return role_of(tag) == OWN or role_of(tag) == OWN_PORT or role_of(tag) == TWIN


@hot
def _add_passages(gear, passages, quiet, to_nics, to_racks, lost, excess):
    """A reply that was lost further up with its first copy missing seems lost at its host."""
    for row in passages:
        if row["behind"] != HOST or not _counts_for_ports(row["arm"]):
            continue
        tor, counts = gear.nodes[row["node"]], row["counts"][BEFORE]
        if tor["is_slow"] or tor["is_mute"] or counts[TAIL]:
            continue
        if role_of(row["arm"]) == OWN_PORT:
            to_nics[row["nic"]] += counts[PROBES]
        else:
            to_racks[row["rack"]] += counts[PROBES]
        # Those replies and the ones that make up for them are in different rows, so this may be negative.
        missed = max(missed_at(gear, row, BEFORE), LEAST_MISSED)
        events = events_in(counts) - min(MISSING_MARGIN * missed, 2.0) * counts[NEXT]
        if row["nic"] != NONE:
            lost[row["nic"]] += max(events, 0)
        if role_of(row["arm"]) != OWN_PORT:
            excess[row["node"]] += events - quiet * counts[PROBES]


@hot
def _add_tallies(tallies, to_nics, to_racks):
    for row in tallies:
        if row["nic"] != NONE:
            to_nics[row["nic"]] += row["telling"]
        elif row["rack"] != NONE:
            to_racks[row["rack"]] += row["telling"]


@hot
def _add_unmarked_losses(losses, new):
    for row in losses:
        if row["nic"] != NONE:
            new[int(row["arm"] != 0), row["nic"]] += row["probes"]
