"""Which traffic a fault hits and which it spares: its direction, its class, and whether it takes only large packets.

Each is a small experiment. Probes that differ from the fault's own in one respect cross its place at the same moments.
An alert says that they are spared only once they have lost far less, and for as long as they go on doing so.
"""

import math
from typing import Any

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import DAMAGED, HOST, PROBES, RUNS
from hopsight.localizer.experiments.design import GOES_DOWN, GOES_UP, WISH
from hopsight.localizer.experiments.faults import Fault, Faults, unnamed_loss
from hopsight.localizer.experiments.gear import Gear, is_of_reply, port_to, side_towards
from hopsight.localizer.experiments.table import ENTRY, EXIT, OUT, events_in, is_readable
from hopsight.localizer.experiments.tags import BELOW, EXTENT, MOST_FLOWS, ROUTED, flow_of, role_of, site_of
from hopsight.localizer.experiments.verdict import BACKGROUND
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER, side_of

# The sorts of probe, as an arm's `flow`: the fault's own, and those that differ. Class c is IN_CLASS + c.
# That of its own class is for a fault on one link, and stands for the switch's other links.
OWN, SMALL, DOWNWARD, UPWARD, IN_CLASS = range(5)
# Each question is whether the fault hits one sort of probe and spares another.
QUESTIONS = np.array(
    [(OWN, SMALL), (DOWNWARD, UPWARD), (UPWARD, DOWNWARD), (OWN, DOWNWARD), (OWN, UPWARD)]
    + [(OWN, IN_CLASS + traffic) for traffic in range(MOST_FLOWS - IN_CLASS)]
)
ONLY_LARGE, ONLY_DOWN, ONLY_UP, NOT_DOWN, NOT_UP, NOT_CLASS = range(6)
CLOSED, OPEN, SHOWN = range(3)  # a question's state

SPARED_SHARE = 0.1  # derived: of the loss of large probes, about what bit errors take of small ones
SHOWN_ODDS, CLOSED_ODDS = (
    7.0,
    -4.0,
)  # derived: a false detail for one fault in 1,000; a true one is missed for one in 50
PASS_ODDS = 1.5  # chosen: the most that one pass may say, so that no single moment decides
MOMENT_S, MOST_RATIO = 0.12, 2.0  # chosen: the two sorts are compared over three rounds, and as at most so unequal
HIT_ODDS = 7.0  # chosen: that what was spared now loses the promised share, as to a second fault
OPEN_S = 8.0  # derived: an alert is to be precise 10 s after it fired
LOSSES, RATES, SHOWN_RATE = 20.0, (600, 6000), 1200  # chosen: losses a second to aim for, and probes a second

ASKED = np.dtype(
    [
        ("node", "i4"),
        ("port", "i4"),
        ("chip", "i4"),
        ("sending", "u1"),
        ("traffic", "u1"),
        ("is_reply", "?"),
        ("gap", "i1"),
        ("end", "i1"),
        ("found_at", "f8"),
        ("rate", "f8"),  # of each sort of probe, a second; 0 while the fault rests
        ("runs", "f4", MOST_FLOWS),  # of the moment, by sort
        ("probes", "f4", MOST_FLOWS),  # these three are since the last pass
        ("hits", "f4", MOST_FLOWS),  # runs with a loss in the fault's own gap
        ("losses", "f4", MOST_FLOWS),  # in either gap
        ("odds", "f4", len(QUESTIONS)),
        ("hit_odds", "f4", len(QUESTIONS)),
        ("states", "u1", len(QUESTIONS)),
        ("is_belied", "?"),
        ("is_wider", "?"),  # its switch's other links lost as much as its own, at the same moments
    ],
    align=True,
)
PLACE = ["node", "port", "chip", "sending", "traffic", "is_reply", "gap", "end", "found_at"]


class Extents:
    def __init__(self, site: Site, gear: Gear, faults: Faults) -> None:
        self._site, self._gear, self._faults, self._classes = site, gear, faults, [*site.probing.classes]
        self._asked, self._rows = np.zeros(0, ASKED), dict[Fault, tuple[int, tuple]]()  # each one's row, and its PLACE

    def read(self, passages: np.ndarray, now: float) -> None:
        _count(self._gear, self._asked, passages, now)

    def review(self, seconds: float, now: float) -> None:
        """A fault that has moved, or has come back after a long rest, is asked about anew."""
        _weigh(self._asked, self._site.promise.loss, math.exp(-seconds / MOMENT_S), now)
        places = {fault: _place_of(fault) for fault in self._faults}
        if places != {fault: place for fault, (_, place) in self._rows.items()}:
            before, self._asked = self._asked, np.zeros(len(places), ASKED)
            for at, (fault, place) in enumerate(places.items()):
                was_at, was = self._rows.get(fault, (NONE, ()))
                self._asked[at] = before[was_at] if was == place else self._new_row(fault, place, now)
            self._rows = {fault: (at, place) for at, (fault, place) in enumerate(places.items())}
        for fault, is_wider in zip(places, self._asked["is_wider"].tolist(), strict=True):
            fault.may_be_wider = is_wider and now < fault.found_at + OPEN_S
        rates = np.clip([LOSSES / fault.finding.rate for fault in places], *RATES)
        self._asked["rate"] = rates * [fault.is_active(now) for fault in places]

    def _new_row(self, fault: Fault, place: tuple, now: float) -> np.void:
        """What its alert says stands until it is refuted."""
        (rows := np.zeros(1, ASKED))[PLACE] = place
        states, (_, sending, traffic), is_whole = rows["states"][0], fault.site, fault.port == NONE
        states[[ONLY_DOWN, ONLY_UP]], states[ONLY_LARGE] = OPEN, OPEN * (fault.leg == OUT)
        states[[NOT_DOWN, NOT_UP]] = OPEN * (sending == BELOW and is_whole)
        states[NOT_CLASS:][: len(self._classes)], states[NOT_CLASS + traffic] = OPEN, CLOSED
        if not is_whole:  # the way in which it was found is not spared
            is_down = (side_of(self._gear.graph, fault.port) == UPPER) == (fault.finding.place.end == ENTRY)
            states[ONLY_UP if is_down else ONLY_DOWN] = CLOSED
            states[NOT_CLASS + traffic] = OPEN * (self._gear.graph.far_port[fault.port] != NONE)
        elif sending == ROUTED:
            states[ONLY_UP if fault.leg == OUT else ONLY_DOWN] = CLOSED
        if (said := fault.said) and bool(said.peer) != is_whole:
            ways = [said.direction == way for way in ("down", "up", "across", "across")]
            is_said = [said.large_packets, *ways, *[said.traffic_class is not None] * (len(states) - NOT_CLASS)]
            is_said[NOT_CLASS + traffic] = False
            is_kept = (states == OPEN) & is_said
            states[:] = np.where(is_kept, SHOWN, states * (fault.proved_at > -math.inf))
            states[[NOT_DOWN, NOT_UP]] *= not is_kept[[ONLY_DOWN, ONLY_UP]].any()
            rows["odds"] = SHOWN_ODDS * is_kept
        return rows[0]

    def shown(self, fault: Fault) -> dict[str, Any]:
        """The fields of its `Part`."""
        at, place = self._rows.get(fault, (NONE, ()))
        if place != _place_of(fault):
            return {}
        is_shown, traffic = (self._asked["states"][at] == SHOWN).tolist(), fault.site[2]
        # What goes one way may lose more than what goes the other, to another cause, and yet far less than the fault's.
        is_hit = ((self._asked["odds"][at] <= 0) & (self._asked["states"][at] == CLOSED)).tolist()
        ways = {"down": is_shown[ONLY_DOWN] & is_hit[NOT_DOWN], "up": is_shown[ONLY_UP] & is_hit[NOT_UP]}
        ways["across"] = is_shown[NOT_DOWN] & is_shown[NOT_UP]
        is_one_class = 0 < sum(is_shown[NOT_CLASS:]) == len(self._classes) - 1
        return {
            "direction": next((way for way, is_so in ways.items() if is_so), "any"),
            "traffic_class": self._classes[traffic] if is_one_class else None,
            "large_packets": is_shown[ONLY_LARGE],
        }

    def is_belied(self, fault: Fault) -> bool:
        """Whether it has lost probes of a sort that had been shown to be spared."""
        return fault in self._rows and bool(self._asked["is_belied"][self._rows[fault][0]])

    def is_about_to_show_more(self, fault: Fault) -> bool:
        row = self._asked[self._rows[fault][0]]
        return bool(((row["states"] == OPEN) & (row["odds"] > SHOWN_ODDS / 2)).any())

    def wishes(self, rank: float) -> np.ndarray:
        wishes = np.zeros(MOST_FLOWS * len(self._asked), WISH)
        wishes = wishes[: _wish(self._gear, self._asked, wishes)]
        wishes["rank"] = rank
        return wishes


def _place_of(fault: Fault) -> tuple:
    (node, sending, traffic), place = fault.site, fault.finding.place
    return node, fault.port, place.chip, sending, traffic, fault.leg != OUT, fault.gap, place.end, fault.found_at


@hot
def _wish(gear, asked, wishes):
    """A routed probe goes down and its reply up, so one wish serves for both. Returns how many there are."""
    count = 0
    for row in asked:
        is_routed = row["sending"] == ROUTED or (row["node"] >= gear.first_tor and row["port"] == NONE)
        # One NIC may be sent too few probes for all the questions at once, so its direction comes first.
        is_at_host = row["port"] != NONE and gear.graph.far_port[row["port"]] == NONE
        must_wait = is_at_host and (row["states"][ONLY_DOWN] == OPEN or row["states"][ONLY_UP] == OPEN)
        for sort in range(MOST_FLOWS if gear.nodes[row["node"]]["is_tried"] and row["rate"] else 0):
            rate = 0.0
            for number, (hit, spared) in enumerate(QUESTIONS):
                state = row["states"][number] * (sort == hit or sort == spared)  # noqa: SIM109
                shown_rate = SHOWN_RATE if sort == spared else min(row["rate"], SHOWN_RATE)
                rate = max(rate, row["rate"] if state == OPEN else shown_rate * (state == SHOWN))
            if rate and not (sort == UPWARD and is_routed) and (sort == DOWNWARD or not must_wait):
                _describe(gear, row, sort, is_routed, wishes[count])
                wishes[count]["rate"], count = rate, count + 1
    return count


@inner
def _describe(gear, row, sort, is_routed, wish):
    wish["node"], wish["sending"], wish["role"], wish["flow"] = row["node"], row["sending"], EXTENT, sort
    wish["port"], wish["end"], wish["chip"] = row["port"], row["end"], row["chip"]
    wish["traffic"], wish["is_small"] = sort - IN_CLASS if sort >= IN_CLASS else np.int64(row["traffic"]), sort == SMALL
    wish["ways"], wish["is_marked"], wish["is_refining"] = 2, True, True
    if sort == IN_CLASS + row["traffic"]:
        wish["port"], wish["is_refining"] = NONE, False
    if not DOWNWARD <= sort <= UPWARD:
        return
    if is_routed:
        wish["sending"] = ROUTED
        return
    if row["node"] < gear.first_tor:  # a probe that turned there might be lost for going east-west
        wish["through"] = GOES_DOWN if sort == DOWNWARD else GOES_UP
    if row["port"] != NONE:
        wish["end"] = ENTRY if (side_of(gear.graph, row["port"]) == UPPER) == (sort == DOWNWARD) else EXIT


@inner
def _port_at(gear, passage, end):
    other = passage["behind"] if end == ENTRY else passage["ahead"]
    if other == HOST and passage["nic"] != NONE:
        return np.int64(gear.graph.nic_port[passage["nic"]])
    return port_to(gear, passage["node"], other)


@inner
def _sort_of(gear, row, passage):
    """NONE if it says nothing of that fault."""
    sort, is_reply = flow_of(passage["arm"]), is_of_reply(gear, passage)
    is_of_way = DOWNWARD <= sort <= UPWARD
    if row["port"] != NONE:
        enters, leaves = _port_at(gear, passage, ENTRY) == row["port"], _port_at(gear, passage, EXIT) == row["port"]
        if is_of_way and enters != leaves:
            return DOWNWARD if enters == (side_of(gear.graph, row["port"]) == UPPER) else UPWARD
        is_here = not is_of_way and (enters if row["end"] == ENTRY else leaves)
        if sort == IN_CLASS + row["traffic"]:
            port = _port_at(gear, passage, row["end"])
            is_here = not (enters or leaves) and port != NONE and gear.links[port]["loss"] == 0
    else:
        port = _port_at(gear, passage, row["end"])
        is_here = row["chip"] == NONE or (port != NONE and gear.graph.chip[port] == row["chip"])
        if is_of_way and is_here:
            is_from_below = is_reply or (passage["rack"] == NONE and side_towards(gear, row["node"], passage["behind"]))
            return UPWARD if is_from_below == LOWER else DOWNWARD
    is_its_site = site_of(passage["arm"])[1] == row["sending"] and is_reply == row["is_reply"]
    return sort if is_here and is_its_site else NONE


@inner
def _is_clean(gear, passage, gap):
    """Whether no neighbour is known to lose probes in that gap."""
    rival = passage["ahead"] if gap else passage["behind"]
    if rival == NONE:  # a reply that was lost before any copy showed its way
        return unnamed_loss(gear, passage, gap) < 5 * BACKGROUND
    return rival == HOST or gear.nodes[rival]["loss"] == 0


@hot
def _count(gear, asked, passages, now):
    for passage in passages:
        if role_of(passage["arm"]) != EXTENT or site_of(passage["arm"])[0] != passage["node"]:
            continue
        for row in asked:
            sort = _sort_of(gear, row, passage) if row["node"] == passage["node"] else NONE
            if sort == NONE or (sort < IN_CLASS and site_of(passage["arm"])[2] != row["traffic"]):
                continue
            own, other = passage["counts"][row["gap"]], passage["counts"][1 - row["gap"]]
            if is_readable(gear, passage, np.int64(row["gap"]), now) and _is_clean(gear, passage, row["gap"]):
                row["runs"][sort] += own[RUNS]
                row["probes"][sort] += own[PROBES]
                row["hits"][sort] += events_in(own) + own[DAMAGED]
                row["losses"][sort] += events_in(own) + own[DAMAGED]
                if is_readable(gear, passage, 1 - row["gap"], now) and _is_clean(gear, passage, 1 - row["gap"]):
                    row["losses"][sort] += events_in(other) + other[DAMAGED]


@inner
def _answer(row, number, promised, now):
    hit, spared = QUESTIONS[number]
    hits, losses, ratio = row["hits"][hit], row["losses"][spared], row["runs"][spared] / (row["runs"][hit] + 1e-9)
    each = math.log((1 + min(ratio, MOST_RATIO)) / (1 + SPARED_SHARE * min(ratio, MOST_RATIO)))
    gain = (hits + losses) * each + losses * math.log(SPARED_SHARE)
    odds = min(row["odds"][number] + min(gain, PASS_ODDS) * (row["runs"][hit] > 0), SHOWN_ODDS + 2)
    hit_odds = row["hit_odds"][number] + losses * math.log(promised / BACKGROUND) - row["probes"][spared] * promised
    row["odds"][number], row["hit_odds"][number] = odds, max(hit_odds, 0) * (number != ONLY_LARGE)
    is_open = row["states"][number] == OPEN
    if number == NOT_CLASS + row["traffic"]:  # the screen watches the other links from then on
        row["is_wider"] = odds < CLOSED_ODDS
        row["states"][number] = OPEN * (CLOSED_ODDS <= odds < SHOWN_ODDS and now < row["found_at"] + OPEN_S)
    elif odds < CLOSED_ODDS or row["hit_odds"][number] > HIT_ODDS or (is_open and now > row["found_at"] + OPEN_S):
        row["states"][number], row["is_belied"] = CLOSED, row["is_belied"] or not is_open
    elif odds >= SHOWN_ODDS:
        row["states"][number] = SHOWN


@hot
def _weigh(asked, promised, kept, now):
    for row in asked:
        for number in range(len(QUESTIONS)):
            if row["states"][number] != CLOSED:
                _answer(row, number, promised, now)
        for sort in range(MOST_FLOWS):
            row["runs"][sort] *= kept * (row["runs"][sort] > 0.01)
            row["probes"][sort] = row["hits"][sort] = row["losses"][sort] = 0
