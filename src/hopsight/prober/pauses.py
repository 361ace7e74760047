"""Finds the servers' ports that hold a lossless class, from the delay of every unmarked reply of the baseline.

A pause that has spread upstream delays all of a rack's NICs alike, and a slow server is slow in every class. So a port
is named if its NIC is behind the rack's others in a lossless class, by more than it is in the default class.
See journal/lossless.md.
"""

import math
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.base.repairs import Pause
from hopsight.cluster.messages import LATE, PROMPT
from hopsight.plan.classes import parts_of
from hopsight.plan.racks import Racks
from hopsight.plan.rounds import SWITCHES
from hopsight.plan.site import Site
from hopsight.prober.rows import Round
from hopsight.prober.tuning import HOST_TIMEOUT_S, LEAST_TIMED, QUEUE_S
from hopsight.topology.addresses import address_text
from hopsight.topology.graph import NONE
from hopsight.topology.renumbering import Renumbering, carry

ROUNDS_KEPT = 8  # derived: four seconds, which leaves time within ten to wait for replies and to publish
SURE = 5.0  # chosen: standard errors, beyond a margin of QUEUE_S that is itself hundreds of them in a calm rack
POSSIBLE = 3.0  # chosen: likewise, for another port of the rack to be listed beside one that is named
STALLED_S = 0.05  # chosen: a NIC's round says nothing if its replies in the default class were so far behind
UNTIMED_S = 60.0  # chosen: a port stays named for so long while its NIC is not timed
HANDED_OVER_S = 6.0  # derived: and for so long once its rack is another prober's, which needs ROUNDS_KEPT of its own
MOST_NAMED = 256  # chosen: by one prober, the longest held first, so that its report stays small
# The first axis of a round's sums. The lags in the next two are less the mean of their rack in that round, so that
# what befalls a whole rack adds no variance.
REPLIES, LAGS, SQUARES, WHOLE_LAGS = SUMS = range(4)
DEFAULT = 0  # on their second axis; the lossless classes follow


class Named(NamedTuple):
    pause: Pause
    timed_at: float


class Pauses:
    def __init__(self, site: Site, lags: np.ndarray) -> None:
        """`lags` is as in Flights."""
        self._site, self._lags, classes = site, lags, site.probing.classes
        default = next(traffic.dscp for traffic in classes.values() if not traffic.lossless)
        lossless = {traffic.dscp: parts_of(name)[0] for name, traffic in classes.items() if traffic.lossless}
        self._names, dscps = ["", *lossless.values()], [default, *lossless]
        # For each of the site's classes, its column or NONE. Two families of one class share a queue, and a column.
        self.columns = np.array([dscps.index(it.dscp) if it.dscp in dscps else NONE for it in classes.values()])
        self._nics, self._read_until = range(0), -math.inf
        self._group = np.zeros(0, int)  # for each of them, a number that it shares with those reached by the same ways
        self._rounds = deque[np.ndarray](maxlen=ROUNDS_KEPT)  # the sums for those NICs
        self._named: dict[tuple[int, int], Named] = {}  # by NIC and column

    @property
    def found(self) -> list[Pause]:
        return [named.pause for _, named in sorted(self._named.items())]

    def take_over(self, old: "Pauses", change: Renumbering, racks: Racks) -> None:
        """Continues the accounts that were kept for the previous topology."""
        self._rounds, self._read_until = old._rounds, old._read_until
        self._move(change.nics[old._nics.start : old._nics.stop], self._nics_of(racks))
        named = ((int(change.nics[nic]), column, each) for (nic, column), each in old._named.items())
        self._named = {(nic, column): each for nic, column, each in named if nic != NONE}

    def follow(self, rounds: Iterable[Round], racks: Racks, now: float) -> None:
        """Reads a round of the baseline once its last reply can have come."""
        due = (sent for sent in rounds if sent.is_baseline and self._read_until < sent.ended_at < now - HOST_TIMEOUT_S)
        if not (sent := next(due, None)):
            return
        if (nics := self._nics_of(racks)) != self._nics:
            self._move(np.array(self._nics, int), nics)
        if sent.ended_at > self._read_until + HANDED_OVER_S:  # it has been away
            self._rounds.clear()
        self._read_until = sent.ended_at
        self._rounds.append(self._centred(self.add_up(sent)))
        self._judge(now)

    def add_up(self, sent: Round) -> np.ndarray:
        """As SUMS, but with no mean taken off."""
        sums = np.zeros((len(self._nics), len(self._names), len(SUMS)), np.float32)
        _add_up(sent.plan.segments, sent.rows, self._lags[sent.offset :], self.columns, self._nics.start, sums)
        return np.array(sums.T, np.float64, order="C")

    def _nics_of(self, racks: Racks) -> range:
        """With any that lie between its stretches, which are never timed."""
        return range(*self._site.fabric.rack_start[[racks.start, racks.stop]].tolist())

    def _move(self, numbers: np.ndarray, nics: range) -> None:
        """Changes to other NICs. `numbers` are those that its present ones now have."""
        places = np.where((nics.start <= numbers) & (numbers < nics.stop), numbers - nics.start, NONE)
        for at, sums in enumerate([*self._rounds]):
            self._rounds[at] = np.zeros((*sums.shape[:2], len(nics)))
            carry(places, sums.T, self._rounds[at].T)
        own = np.array(nics, int)
        self._nics, is_bonded = nics, self._site.fabric.bond_mate[own] != own
        self._group = 2 * self._site.rack_of[own] + is_bonded

    def _in_group(self, values: np.ndarray) -> np.ndarray:
        """For each NIC, the sum over its group."""
        return np.bincount(self._group, values)[self._group]

    def _least_in_group(self, values: np.ndarray) -> np.ndarray:
        least = np.full(self._group.max(initial=0) + 1, np.inf)
        np.minimum.at(least, self._group, values)
        return least[self._group]

    def _centred(self, sums: np.ndarray) -> np.ndarray:
        """Without the NICs that were stalled or silent in the default class."""
        sums *= sums[SQUARES, DEFAULT] < sums[REPLIES, DEFAULT] * STALLED_S**2
        for replies, lags, squares, whole in sums.swapaxes(0, 1):
            usual = self._in_group(whole) / self._in_group(replies).clip(1)
            lags[:] = whole - replies * usual
            squares -= usual * (whole + lags)
        return sums

    def _trimmed(self) -> np.ndarray:
        """The sums of all rounds, but for the worst of each NIC that is behind. One that falls silent in the round in
        which a storm ends was timed only while it lasted, and so seems behind the others."""
        sums = np.asarray(sum(self._rounds))
        for column in range(1, len(self._names)):
            behind = np.flatnonzero(sums[LAGS, column] > sums[REPLIES, column] * QUEUE_S / 2)
            own = np.array([each[:, column, behind] for each in self._rounds])
            sums[:, column, behind] -= own[own[:, LAGS].argmax(axis=0), :, np.arange(len(behind))].T
        return sums

    def _judge(self, now: float) -> None:
        sums = self._trimmed()
        replies = sums[REPLIES].clip(1)
        means, latest = sums[LAGS] / replies, self._rounds[-1]
        # The figures that are given are of the last round, unless all of them give more. So a pause is not made light
        # of by the time before it began, nor by a round in which its server was stalled.
        whole_s = np.maximum(sums[WHOLE_LAGS] / replies, latest[WHOLE_LAGS] / latest[REPLIES].clip(1))
        variances = (sums[SQUARES] / replies - means**2).clip(0) / replies  # of those means
        for column in range(1, len(self._names)):
            is_timed = (sums[REPLIES, [DEFAULT, column]] >= LEAST_TIMED).all(axis=0)
            own_s = means[DEFAULT] - self._least_in_group(np.where(is_timed, means[DEFAULT], np.inf))
            excess_s = np.where(is_timed, means[column] - own_s.clip(0), np.nan)
            error_s, added_s = np.sqrt(variances[column] + variances[DEFAULT]), whole_s[column] - whole_s[DEFAULT]
            is_named = excess_s > QUEUE_S + SURE * error_s
            is_named[self._still_named(column, excess_s, now)] = True
            # Where many NICs are held, some are not behind the mean. They are still behind the quickest.
            quickest_s = self._least_in_group(np.where(is_timed, means[column] + SURE * error_s, np.inf)).clip(max=0)
            is_listed = ~is_named & (excess_s - quickest_s > QUEUE_S + POSSIBLE * error_s)
            named = np.flatnonzero(is_named)
            for at in named[np.argsort(-excess_s[named])[:MOST_NAMED]].tolist():
                others = np.setdiff1d(np.flatnonzero(is_timed & (self._group == self._group[at])), at)
                upstream_s = float(np.quantile(added_s[others], 0.25)) if len(others) else 0.0
                pause = self._pause(at, column, added_s[at] - upstream_s, upstream_s, others[is_listed[others]])
                self._named[self._nics[at], column] = Named(pause, now)

    def _still_named(self, column: int, excess_s: np.ndarray, now: float) -> list[int]:
        """Forgets the ports whose pause is over, or has been out of sight for too long. Returns the places among its
        NICs of those that are still seen to be held."""
        held = []
        for nic, named in [(nic, named) for (nic, own), named in self._named.items() if own == column]:
            is_own = nic in self._nics
            own_s = excess_s[nic - self._nics.start] if is_own else math.nan
            if own_s > QUEUE_S / 2:
                held.append(nic - self._nics.start)
            elif not math.isnan(own_s) or now > named.timed_at + (UNTIMED_S if is_own else HANDED_OVER_S):
                del self._named[nic, column]
        return held

    def _pause(self, at: int, column: int, added_s: float, upstream_s: float, others: np.ndarray) -> Pause:
        """The `others` may be held too. A probe to a bonded server may have gone by either of its two ports."""
        fabric, nics = self._site.fabric, self._nics.start + np.append(at, others)
        ports = (*nics.tolist(), *fabric.bond_mate[nics].tolist())
        _, *or_at = dict.fromkeys(f"{fabric.names[fabric.nic_switch[nic]]}:{fabric.nic_host[nic]}" for nic in ports)
        return Pause(
            switch=fabric.names[fabric.nic_switch[nics[0]]],
            peer=fabric.nic_host[nics[0]],
            address=address_text(fabric, fabric.nic_address[nics[0]]),
            traffic_class=self._names[column],
            added_ms=float(f"{1000 * max(added_s, QUEUE_S / 2):.2g}"),
            has_spread=upstream_s > QUEUE_S,
            or_at=tuple(or_at),
        )


@hot
def _add_up(segments, rows, lags, columns, first_nic, sums):
    """`sums` is by NIC, column and sum, so that a reply touches one cache line."""
    stop = 0
    for row in segments:
        start, stop, column = stop, stop + signed(row["runs"]) * signed(row["run"]), columns[row["traffic"]]
        if row["marked"] or row["kind"] == SWITCHES or column == NONE:
            continue
        for index in range(start, stop):
            flight = rows[index]
            nic, lag_s = signed(flight["nic"]) - first_nic, lags[index]
            if PROMPT <= flight["state"] < LATE and 0 <= nic < len(sums):
                sums[nic, column, REPLIES] += 1
                sums[nic, column, WHOLE_LAGS] += lag_s
                sums[nic, column, SQUARES] += lag_s * lag_s
