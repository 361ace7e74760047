"""Keeps follow-up within what each NIC may get: see journal/caps.md.

`nic_cap` is kept by counting. Each run of follow-up is charged to its NIC for a second after it has left, and a
run that does not fit beside the most that the baseline can send is left out. Apart from that, each NIC's runs are
spaced evenly at the rate that is left for it, which is what a host's own policer needs.

A *lull* is a round in which a rack's baseline gives way. Follow-up that takes its place is not charged.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.plan.racks import Racks, are_among
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import NICS, RACKS, REPEAT, SEGMENT, SWITCHES, nic_of, rack_turn
from hopsight.plan.site import Site
from hopsight.prober.rows import SLICE_S
from hopsight.prober.tuning import (
    BASELINE_SHARE,
    BASELINE_SLICES,
    FOLLOW_UP_SLICES,
    HANDOVER_S,
    HANDOVER_SHARE,
    LONGEST_DEBT_S,
    POLICER_BURST_S,
    REPEAT_AHEAD_S,
    SINGLE_SHARE,
    VERIFY_NIC_SHARE,
    VERIFY_SLICES,
)
from hopsight.topology.graph import NONE
from hopsight.topology.renumbering import Renumbering, carry

FOLLOW_UP_S = FOLLOW_UP_SLICES * SLICE_S
EDGES_S = 2 * SLICE_S  # a second may take in part of a slice at each end
# For a NIC of each rack: the follow-up that it may get in any second and in one round, the rate to space it at, and
# how far a run may go ahead of its time.
ROOM = np.dtype([(name, "f8") for name in ("in_second", "in_round", "rate", "ahead_s")])
# For each NIC: the follow-up that it has got, and when its next run is due.
ACCOUNT = np.dtype([("in_second", "i4"), ("in_round", "i4"), ("due_at", "f8")])
CHARGE = np.dtype([("nic", "i4"), ("probes", "i4")])


class NicLoad(NamedTuple):
    """What the baseline sends to a NIC of each rack."""

    rate: np.ndarray  # a second, as last planned
    highest_rate: np.ndarray  # that it ever plans
    rounding: float  # in any stretch of time a NIC gets at most this many more than its rate gives
    limit: np.ndarray  # a second, for all probes: `cap`, or less if the rack's hosts answer no more
    cap: np.ndarray  # in any second: `nic_cap`, or an operator's lower limit


class NicCaps:
    def __init__(self, site: Site, load: NicLoad, ahead_s: float = SLICE_S) -> None:
        """A round's last probes leave within `ahead_s` of being handed to the sender."""
        self._site, self.load, self._ahead_s = site, load, ahead_s
        self._accounts = np.zeros(len(site.rack_of), ACCOUNT)
        self._owned_since = np.full(len(load.rate), math.inf)
        self._shared_at = np.full(len(load.rate), -math.inf)
        self._room = np.zeros(len(load.rate), ROOM)
        self._sending = np.zeros(0, CHARGE)
        self._sent: deque[tuple[float, np.ndarray]] = deque()
        self._lent: list[tuple[int, int]] = []
        self._withheld = np.zeros(len(site.rack_of), np.int32)
        self._lulls: dict[int, np.ndarray] = {}  # by its first slice, each one's `BaselinePlanner.lull`
        self._freed: np.ndarray | None = None  # for a NIC of each rack, the probes a second that the next round is lent

    def take_over(self, old: "NicCaps", change: Renumbering) -> None:
        """Continues the accounts that were kept for the previous topology."""
        carry(change.nics, old._accounts, self._accounts)
        carry(change.nics, old._withheld, self._withheld)
        carry(change.racks, old._owned_since, self._owned_since)
        carry(change.racks, old._shared_at, self._shared_at)
        self._sending = _renumbered(old._sending, change)
        self._sent.extend((at, _renumbered(charges, change)) for at, charges in old._sent)

    def restrict(self, restriction: Restriction, load: NicLoad) -> None:
        """Takes on the operator's limits. A NIC whose limit is below its rack's is charged the difference, for as long
        as that limit lasts."""
        nics = np.flatnonzero(restriction.is_apart)
        racks, limit = self._site.rack_of[nics], restriction.nic_limit[nics]
        own_room = limit * (1 - BASELINE_SHARE * (1 + EDGES_S + LONGEST_DEBT_S))
        withheld = np.zeros_like(self._withheld)
        withheld[nics] = np.ceil(load.cap[racks] - load.highest_rate[racks] * (limit > 0) - own_room).clip(0)
        self._accounts["in_second"] += withheld - self._withheld
        self.load, self._withheld = load, withheld

    def own(self, racks: Racks, now: float) -> None:
        """Notes which racks this prober now has. A rack that is handed over gets no more follow-up from its old prober,
        and at first little from its new one, since the baselines of the two overlap."""
        is_mine = are_among(np.arange(len(self._owned_since)), racks)
        self._owned_since = np.where(is_mine, np.minimum(self._owned_since, now), math.inf)

    def share(self, racks: range, now: float) -> None:
        """Notes that another prober is taking these racks over. Any that are still ours get as little follow-up as if
        they were new."""
        self._shared_at[racks.start : racks.stop] = now

    def is_new(self, now: float) -> np.ndarray:
        """For each rack, whether it is ours, and another prober may still be sending to it."""
        return (self._owned_since <= now) & (now < self._owned_since + HANDOVER_S)

    def note_lull(self, first_slice: int, nic_rates: np.ndarray) -> None:
        """Notes the rates to NICs in a committed round of the baseline. The rates are infinite where it does not give
        way."""
        self._lulls = {first: it for first, it in self._lulls.items() if first >= first_slice - 3 * BASELINE_SLICES}
        if np.isfinite(nic_rates).any():
            self._lulls[first_slice] = nic_rates

    def use_lulls(self, first_slice: int, slices: int) -> None:
        """Gives follow-up in those slices what the baseline's lulls free; call it before `open_round`. A second may
        take in all of a round's runs and little of its time. So lulls must also cover a round on each side of it, and a
        little of what they free is kept back."""
        start, stop = first_slice - slices, first_slice + 2 * slices
        shares = {first: min(stop, first + BASELINE_SLICES) - max(start, first) for first in self._lulls}
        lulls = {first: self._lulls[first] for first, covered in shares.items() if covered > 0}
        if sum(map(shares.__getitem__, lulls)) == stop - start:
            self._freed = (self.load.highest_rate - np.max([*lulls.values()], axis=0)).clip(0)
            self._freed /= 1 + slices * SLICE_S

    def open_round(self, now: float, late_s: float) -> np.ndarray:
        """Begins a round of follow-up; call it only once the last one has left. `late_s` is the most that the sender
        has been behind in the last second, which its baseline makes up for. Returns the follow-up a second that a NIC
        of each rack has room for."""
        self._sent.append((now + self._ahead_s, self._sending))
        self._sending = self._sending[:0]
        while self._sent[0][0] < now - 1:
            _refund(self._accounts, self._sent.popleft()[1])
        load, room, owned_s = self.load, self._room, now - self._owned_since
        share = np.where(np.minimum(owned_s, now - self._shared_at) >= HANDOVER_S, 1.0, HANDOVER_SHARE * (owned_s >= 0))
        spare = load.cap - load.rounding - (1 + EDGES_S) * load.highest_rate
        room["in_second"] = share * (spare - late_s * load.highest_rate)
        room["in_round"] = (
            spare - LONGEST_DEBT_S * load.highest_rate
        )  # a pause may put it among the slices that are owed
        room["rate"] = np.minimum(share * (load.limit - load.rate), room["in_second"]).clip(0)
        if self._freed is not None:
            self._freed *= (share == 1) & (load.limit == load.cap)
            self._freed[self._site.rack_of[self._withheld > 0]] = 0
            # Runs that came faster than their charges lapse would bunch, and leave some rounds' free probes unused.
            lasting = room["rate"] / (1 + 2 * FOLLOW_UP_S * self._site.batching)
            room["rate"] = np.where(self._freed > 0, lasting + self._freed, room["rate"])
        room["ahead_s"] = (self._site.batching + np.where(load.limit < load.cap, 0, 2)) * FOLLOW_UP_S
        return room["rate"].copy()

    def lend(self, nic: int, wanted: int, seconds: float, now: float) -> int:
        """How many of those probes a verification may send the NIC in that time. They count until after `end_loan`."""
        account, room = self._accounts[nic], self._room[self._site.rack_of[nic]]
        probes = int(min(wanted, VERIFY_NIC_SHARE * room["rate"] * seconds, room["in_second"] - account["in_second"]))
        if probes <= 0 or account["due_at"] > now + VERIFY_SLICES * SLICE_S:
            return 0
        account["in_second"] += probes
        account["due_at"] = max(account["due_at"], now) + probes / room["rate"]
        self._lent.append((nic, probes))
        return probes

    def end_loan(self, now: float) -> None:
        """Starts the second after which lent probes are refunded. Call it once they have left."""
        if self._lent:
            self._sent.append((now + self._ahead_s, np.array(self._lent, CHARGE)))
            self._lent = []

    def shorten_runs(self, segments: np.ndarray) -> None:
        """Splits each run that no NIC could take at once into more and shorter ones."""
        routed = np.flatnonzero(segments["kind"] != SWITCHES)
        racks, run = self._site.racks_of(segments)[routed], segments["run"][routed]
        limit = self.load.limit[racks]
        burst = POLICER_BURST_S * limit - np.maximum(REPEAT_AHEAD_S * limit, self.load.rounding)
        burst[limit >= self.load.cap[racks]] = math.inf
        shorter = np.minimum(self._room["in_round"][racks], burst).clip(1, run).astype(np.uint8)
        segments["runs"][routed], segments["run"][routed] = segments["runs"][routed] * (run / shorter), shorter

    def admit(self, segments: np.ndarray, now: float) -> tuple[np.ndarray, np.ndarray]:
        """The round's segments, cut round the runs that are left out; and how many runs each has kept."""
        routed_runs = int(segments["runs"] @ (segments["kind"] != SWITCHES))
        pieces, charges = np.empty(len(segments) + routed_runs, SEGMENT), np.empty(routed_runs, CHARGE)
        kept = np.zeros(len(segments), np.int64)
        room, free = self._room, None
        if self._freed is not None:
            room, free, self._freed = room.copy(), np.floor(self._freed * FOLLOW_UP_S * self._site.batching), None
            room["in_second"] += free
        filled, charged = _admit(
            segments, self._site.graph.rack_start, self._site.rack_of, room, self._accounts, now, pieces, charges, kept
        )
        self._sending = charges[:charged] if free is None else self._less(charges[:charged], free)
        return pieces[:filled].view(np.uint8).copy().view(SEGMENT), kept

    def _less(self, charges: np.ndarray, free: np.ndarray) -> np.ndarray:
        """Merges the charges into one for each NIC, without its rack's `free` probes, which are refunded at once."""
        nics, places = np.unique(charges["nic"], return_inverse=True)
        left, probes = np.zeros(len(nics), CHARGE), np.bincount(places, charges["probes"]).astype(np.int32)
        left["nic"], left["probes"] = nics, (probes - free[self._site.rack_of[nics]]).clip(0)
        self._accounts["in_second"][nics] -= probes - left["probes"]
        return left


def _renumbered(charges: np.ndarray, change: Renumbering) -> np.ndarray:
    nics = change.nics[charges["nic"]]
    charges = charges.compress(nics != NONE)
    charges["nic"] = nics[nics != NONE]
    return charges


@kernel
def share_room(segments, runs, rack_of, rack_start, room):
    """Cuts each segment's `runs` down to its share of its rack's `room`, and takes that off the room."""
    singles, most_single, whole = {-1: 0.0}, np.zeros(len(room)), np.zeros(len(room))
    for at, row in enumerate(segments):
        if row["kind"] == NICS:
            singles[signed(row["first"])] = singles.get(signed(row["first"]), 0.0) + runs[at] * row["run"]
        elif row["kind"] == RACKS:
            nics = rack_start[row["first"] + 1] - rack_start[row["first"]]
            runs[at] *= nics > 0
            whole[row["first"]] += runs[at] * row["run"] / max(nics, 1)
    for at, row in enumerate(segments):
        if row["kind"] == NICS:
            rack, wanted = rack_of[row["first"]], singles[signed(row["first"])]
            given = min(wanted, max(SINGLE_SHARE * room[rack], room[rack] - whole[rack]))
            runs[at], most_single[rack] = runs[at] * given / max(wanted, 1e-9), max(most_single[rack], given)
    for at, row in enumerate(segments):
        if row["kind"] == RACKS:
            runs[at] *= min(1.0, (room[row["first"]] - most_single[row["first"]]) / max(whole[row["first"]], 1e-9))
    for rack in range(len(room)):
        room[rack] = max(room[rack] - most_single[rack] - whole[rack], 0.0)


@hot
def _refund(accounts, charges):
    for charge in charges:
        accounts[charge["nic"]]["in_second"] -= charge["probes"]


@inner
def _charge(account, room, probes, now, may_hurry):
    """Whether the NIC has room for the run, which is then charged to it."""
    if account["in_second"] + probes > room["in_second"] or account["in_round"] + probes > room["in_round"]:
        return False
    if room["rate"] <= 0 or account["due_at"] > now + room["ahead_s"] + may_hurry * (REPEAT_AHEAD_S - FOLLOW_UP_S):
        return False
    account["in_second"] += probes
    account["in_round"] += probes
    account["due_at"] = max(account["due_at"], now) + probes / room["rate"]
    return True


@hot
def _admit(segments, rack_start, rack_of, rooms, accounts, now, pieces, charges, kept):
    """Cuts the segments down to the runs that the NICs have room for. A rack's run that its NIC has no room for passes
    to the next NIC, until all have been tried."""
    filled = charged = 0
    for number, row in enumerate(segments):
        if row["kind"] == SWITCHES:
            pieces[filled], kept[number], filled = row, row["runs"], filled + (row["runs"] > 0)
            continue
        first, is_rack, span = signed(row["first"]), row["kind"] == RACKS, signed(row["span"])
        lowest = signed(rack_start[first]) if is_rack else first
        nics = rack_start[first + 1] - lowest if is_rack else 1
        key, stride, wanted, each = signed(row["key"]), signed(row["stride"]), signed(row["runs"]), signed(row["run"])
        may_hurry, patience = row["purpose"] == REPEAT, 2 * nics if is_rack else 1
        runs, refused, cut_at, nic, turn_end = 0, 0, NONE, NONE, 0
        while runs < wanted and refused < patience:
            if key < turn_end:  # a turn through one rack takes its NICs in order, so it needs only one division
                nic = nic + 1 if nic + 1 < lowest + nics else lowest
            else:
                lap, item = (key, 0) if span == 1 else rack_turn(key, span) if is_rack else divmod(key, span)
                nic = nic_of(rack_start, first + item, lap + item) if is_rack else first + item
                turn_end = key - key % nics + nics if is_rack and span == stride == 1 else 0
            if _charge(accounts[np.uint64(nic)], rooms[np.uint32(rack_of[np.uint64(nic)])], each, now, may_hurry):
                if cut_at == NONE:
                    pieces[filled] = row
                    pieces[filled]["key"], cut_at, filled = key, runs, filled + 1
                charge = charges[np.uint64(charged)]
                charge["nic"], charge["probes"], charged, runs, refused = nic, each, charged + 1, runs + 1, 0
                pieces[np.uint64(filled - 1)]["runs"] = runs - cut_at
            else:
                refused, cut_at = refused + 1, NONE
            key += stride
        kept[number] = runs
    for charge in charges[:charged]:
        accounts[charge["nic"]]["in_round"] = 0
    return filled, charged
