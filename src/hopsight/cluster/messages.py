"""What probers, analyzers and localizers say to each other. None of it is durable, and any of it may be lost."""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import numpy as np

from hopsight.base.jit import step
from hopsight.plan.restriction import spans
from hopsight.plan.rounds import SEGMENT, Avoided
from hopsight.topology.routes import MAX_HOPS

PROBER, ANALYZER, LOCALIZER = "prober", "analyzer", "localizer"

# One mirror copy, cut down to what the join needs. `ticket` is the deciphered token. Of the copy's sequence number
# and of the switch's clock, in tenths of a millisecond, only the last byte is kept.
COPY = np.dtype(
    [
        ("ticket", "u4"),
        ("flow", "u4"),
        ("digest", "u4"),
        ("switch", "i4"),
        ("sequence", "u1"),
        ("clock", "u1"),
        ("prober", "u1"),
        ("flags", "u1"),
    ]
)
LAYERS, REPLY, EGRESS, WHOLE = 0x1F, 0x20, 0x40, 0x80  # in `flags`; WHOLE if the digest covers the payload
BAD_CHECKSUM = 1  # in `digest`, in place of its last bit

# What a prober knows of a probe. It is OUT, and then OVERDUE once the network has had time for it. It is LOST if its
# NIC answered promptly both before and after. A reply makes it PROMPT; or QUEUED if it was overtaken by a little, as
# in a full queue; or SLOW; or LATE after the host timeout. CHANGED is a loopback that came home with another payload.
# One that the prober's own kernel refused is UNSENT again.
UNSENT, OUT, OVERDUE, LOST, PROMPT, QUEUED, SLOW, LATE, CHANGED = range(9)

# Probes of one run that were lost at one place. Mirror point 2h is hop h's ingress, and 2h + 1 its egress. They were
# lost after point `last` and before point `limit`. `path` has NONE where no copy showed the switch.
LOSS = np.dtype(
    [
        ("probe_id", "u8"),
        ("key", "i8"),  # of its run, from which a loopback's route follows
        ("nic", "i4"),
        ("probes", "f4"),  # one row may stand for many
        ("runs", "f4"),  # the same, each probe as its share of its run
        ("events", "f4"),  # those lost together, in one run or one outage, are one event
        ("others", "f4", 2),  # of the losses that it stands for, the share of another size, and of another class
        ("flags", "u2"),
        ("prober", "u2"),
        ("traffic", "u1"),
        ("large", "u1"),
        ("arrived", "u1"),  # of its run, those that got this far. If UNMARKED: over 1 if its repeat was lost in part
        ("together", "u1"),  # and those of them that were lost here
        ("outward_hops", "u1"),
        ("hops", "u1"),
        ("last", "i1"),
        ("limit", "i1"),
        ("due", "u1", 2 * MAX_HOPS),  # copies of the others of its run; 0 unless a later one than this was copied
        ("missed", "u1", 2 * MAX_HOPS),
        ("path", "i4", MAX_HOPS),
        ("first_lost_after", "i1"),  # if UNMARKED, the least `last` of its repeat; if CORRUPTED, how far it then got
        ("moment", "u1"),  # for a routed run that was lost whole: what became of those sent to its rack just then
    ],
    align=True,
)
# In `flags`. The first five are what the other probes of its run show.
SCATTERED = 1  # a later one got through
TAIL = 2  # only earlier ones did, as behind a policer
WHOLE_RUN = 4  # none did
HELD = 8  # by the switch's own clock, they waited in a queue
UNHELD = 16  # by that clock, they did not
CORRUPTED = 32
UNMARKED = 64  # the path is that of its repeat, and where on it the probe was lost is not known
DEAD_FLOW = 128  # the repeat was lost too, after `last`
SLOW_HOST = 256  # its NIC was reachable but slow, and may yet answer
SILENT_HOST = 512  # its NIC showed no sign of life, so this is evidence against no switch
BY_NEW_SWITCH = 2048  # its path is not the true one: see new_hops.py. Only a localizer sets this, for itself
# In `moment`
AMID_COPIES = 1  # its ToR copied one just before it, and one just after
NEXT_LOST, NEXT_SPARED = 2, 4  # the very next, which is another flow, was lost in the same place; or got further

COUNT = np.dtype([("key", "i4"), ("probes", "i4")])
CROSSING = np.dtype([("key", "i4"), ("probes", "f4"), ("runs", "f4")])
# A tally's key is its switch times TALLIES, plus one of these; plus FOR_LARGE if it is of large probes' copies.
DUE, MISSED = 0, 1  # copies of probes that are known to have passed
VOUCHED, STRAYED = 2, 3  # the same where a later probe's copy came: so the mirror was on, and no policer took them
ENDINGS, CUT, CUT_SHORT = 4, 5, 6  # runs that passed; with no copy of their last two probes; but one of their first
FOR_LARGE = 7
DELIVERED, UNDELIVERED = 14, 15  # census probes to a ToR's silent hosts, with and without an egress copy
ROUTED, REPLIED = 16, 17  # marked runs to its hosts; those to which they replied
LOOPED = 18  # marked loopbacks that got through
UNCOPIED = 19  # routed runs that left no copy at it, and had no other way between the switches that did copy them
TALLIES = 20


LARGE, PINNED, SORTS = 1, 2, 4  # of the probes in one class


@step
def cell_of(traffic, is_pinned, is_large):
    return SORTS * traffic + PINNED * is_pinned + LARGE * is_large


@step
def crossing_key(slot, other_side, cell, classes):
    """The key under which crossings are counted. Slot 2p counts what entered by port p, and 2p + 1 what left by it;
    `other_side` is that of the hop's other port. Where the ports are not known, or not worth counting, the slot is
    twice all ports plus 2n plus the side by which it entered node n, and `other_side` is that by which it left."""
    return (slot * 2 + other_side) * classes * SORTS + cell


class Copies(NamedTuple):
    """Capture to every analyzer, at each shuffle: the copies of that one's batches, if any."""

    records: np.ndarray
    age_s: float = 0.0  # all that reached the capture longer ago than this has now been passed on
    number: int = 0  # counts those to this analyzer
    overflows: int = 0  # of the capture's socket, so far


class Expect(NamedTuple):
    """Prober to owner, before a round is sent. A round is known by its first probe's ID."""

    first: int
    plan: bytes


class Sent(NamedTuple):
    """Prober to owner: it is time for a look at this round."""

    first: int
    age_s: float = 0.0


class Traced(NamedTuple):
    """Owner to prober: the copies so far are set aside."""

    first: int


class Heard(NamedTuple):
    """Prober to owner. Sent only after `Traced`, so that a reply whose copy was set aside is never missing."""

    first: int
    states: np.ndarray  # of the marked probes
    age_s: float  # since the round began
    again: bool  # replies are still to come, so there will be another look
    late_steps: np.ndarray = np.zeros(0, np.uint16)  # for each step of the round, by how many steps it left late


class BondShares(NamedTuple):
    """Owner to prober, after a look at its baseline: which ToRs the marked runs to bonded servers have crossed."""

    tors: np.ndarray
    runs: np.ndarray  # for each: those that its pair's servers answered; and that it copied on the way out; and back


class RoundReport(NamedTuple):
    first: int
    plan: bytes
    missing: np.ndarray
    late: np.ndarray
    sound: bool  # the prober itself dropped nothing
    smooth: bool  # nothing suggests that probes were held up or dropped before the first switch


class Report(NamedTuple):
    """Prober to owner and standby: the last word on a batch's replies."""

    batch: int
    rounds: list[RoundReport]
    standby: bool
    age_s: float = 0.0


class Evidence(NamedTuple):
    """Owner to localizers: what is new in one look at a round."""

    losses: np.ndarray  # LOSS
    crossings: np.ndarray  # CROSSING: the marked probes that reached each hop, keyed by `crossing_key`
    looped: np.ndarray  # the ports that a loopback, or a probe to a silent host, is known to have got over
    tallies: np.ndarray  # CROSSING, with the count in `probes`
    age_s: float  # since the round began
    seconds: float  # for which it was sent
    carried: np.ndarray = np.zeros(0, np.int32)  # see analyzer/carried.py
    uncopied: np.ndarray = np.zeros(0, np.int32)  # likewise


HEALTH_S = 0.5


class MirrorHealth(NamedTuple):
    """Analyzer to localizers, every HEALTH_S."""

    copies: np.ndarray  # for each switch, since the last one
    moved: list[tuple[int, int]]  # NICs whose copies come from another ToR than the topology's, and that ToR
    counters: dict[str, float]
    unnumbered: np.ndarray = np.zeros(0, np.uint32)  # see analyzer/numbering.py
    held_up: np.ndarray = np.zeros(0, np.uint32)  # if it was behind or overflowed: its capture's switches, by address
    of_one_family: np.ndarray = np.zeros(0, np.uint32)  # by address too: see analyzer/families.py


class UpperCounts(NamedTuple):
    """One round's probes of one class, for the hosts on a switch above the racks."""

    switch: str
    traffic: int
    answered: int
    lost: int  # each between two that its NIC answered
    gaps: int  # the NICs that missed others, as in an outage or as a host stops


class SideCounts(NamedTuple):
    """Counts of one round's loopbacks from a switch over its link to another of its level, in one class."""

    switch: str
    peer: str
    traffic: int
    returned: int
    lost: int


class Baseline(NamedTuple):
    """Prober to localizers: the unmarked probes of the last `seconds` whose loss would have been followed up."""

    seconds: float
    first_rack: int
    racks: np.ndarray  # by rack, class and size
    loopbacks: np.ndarray  # COUNT, keyed by node, way, class and size
    hosts: np.ndarray  # for each rack, of all its probes: sent, promptly answered, answered slowly
    silent_nics: np.ndarray  # those that have answered nothing for longer than a stall lasts
    deaf: bool  # no reply at all is arriving
    counters: dict[str, float]
    unheard_nics: np.ndarray = np.zeros(0, np.int32)  # and those that have answered nothing just now
    noticing: np.ndarray = np.zeros(0, np.float32)  # for each rack, the share of NICs whose losses can be told just now
    idle_s: float = 0.0  # of the `seconds`: for so long none was sent
    vanished: tuple[int, ...] = ()  # while it is deaf: the IDs of a few marked probes from rounds that had no reply
    upper_hosts: tuple[UpperCounts, ...] = ()
    were_mute: np.ndarray = np.zeros(0, bool)  # for each rack: see prober/mute_spells.py
    repeated: np.ndarray = np.zeros(0, COUNT)  # lost probes, keyed by node, way and class: see prober/repeats.py
    pinged: tuple[str, ...] = ()  # the ToRs that have answered a probe for their own address
    side_links: tuple[SideCounts, ...] = ()
    unlooped_s: float = 0.0  # for so long hosts have answered and no loopback has come home, in a wide fabric
    lean_pace: float = 0.0  # of its own fabric's plan: see plan/rates.py. An older prober gives none
    # For each rack, if it has several stretches: whether it lies between them. Such a rack's rows are all zero.
    is_others: np.ndarray = np.zeros(0, bool)

    def own_racks(self) -> np.ndarray:
        """The numbers of the racks that it tells of."""
        places = np.flatnonzero(~self.is_others) if len(self.is_others) else np.arange(len(self.racks))
        return self.first_rack + places

    def stretches(self) -> list["Baseline"]:
        """The same report for each stretch of its racks alone."""
        if not len(self.is_others):
            return [self]
        names, parts = ("racks", "hosts", "noticing", "were_mute"), []
        for some in spans(range(len(self.racks)), self.is_others):
            rows = {name: getattr(self, name)[some.start : some.stop] for name in names}
            parts.append(self._replace(first_rack=self.first_rack + some.start, is_others=self.is_others[:0], **rows))
        return parts


class Boosted(NamedTuple):
    """Prober to localizers: unmarked probes beyond the baseline."""

    crossings: np.ndarray  # COUNT, keyed by node, way and cell


# A bit of an ordered stream's key, above those that choose a flow: it is the last to be cut when the cells together
# order too many.
FOR_NEW_PAGE = 1 << 39


class Orders(NamedTuple):
    """Localizer to probers. They hold until the next, or until they grow old."""

    streams: np.ndarray  # SEGMENT, with `runs` a second
    avoided: Avoided = Avoided()  # by all loopbacks
    limited_racks: tuple[tuple[int, float], ...] = ()  # whose NICs answer only so many probes a second
    deaf: bool = False  # no copy at all is arriving
    boosts: np.ndarray = np.zeros(0, SEGMENT)  # routes that are each to get one boost, and flows to be sent again
    probers: tuple[str, ...] = ()  # all that get these, though they may not reach each other
    few_repeats: bool = False  # they are overrunning a mirror that a loud fault's trial needs
    total: float = 0.0  # the probes a second that this cell has ordered from all probers together
    shadows: np.ndarray = np.zeros(0, SEGMENT)  # like `streams`: see shadows.py
    pings: tuple[str, ...] = ()  # the ToRs that are to be probed at their own addresses: see prober/pings.py
    crossed: tuple[str, ...] = ()  # spared switches that have no policer, so that their side links are still tested


class Watching(NamedTuple):
    """One active localizer to the others. The fittest is in charge; between equals, the first."""

    fitness: int
    reaches: int = 0  # probers and analyzers


class Resting(NamedTuple):
    """A prober that keeps being paused, or is cut off, to the others: they are to share out its racks for so long."""

    seconds: float
    age_s: float = 0.0


class TakingOver(NamedTuple):
    """A prober whose share has just grown, to the others: one that has not seen why may still probe these racks."""

    first_rack: int
    end_rack: int


def aged(message: Any, seconds: float) -> Any:
    """The message as it should read that much later."""
    if "age_s" not in (names := getattr(message, "_fields", ())):
        return message
    fields = [*message]  # `_replace` takes three times as long
    fields[names.index("age_s")] += seconds
    return tuple.__new__(type(message), fields)


class Peers(Protocol):
    """A node's link to the others. Sending never blocks, and drops the message if it must.

    A message's `age_s` is true when it is read: the time that it spent on the way, or in a buffer, has been added.
    """

    name: str

    def send(self, role: str, name: str, message: tuple) -> None: ...

    def live(self, role: str) -> list[str]:
        """The nodes with which messages now pass both ways, in order of name, this one included."""
        ...


def active_localizers(peers: Peers) -> list[str]:
    """The localizers that hear the evidence. One gives the orders, and another can take over at once even if two
    fail."""
    return peers.live(LOCALIZER)[:3]


class LedgerClient(Protocol):
    """A node's link to the ledger. `then` gets the result later, or an exception if the ledger was unavailable."""

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = np.inf) -> None:
        """Calls the ledger without waiting, and gives `then` the answer. Calls are made, and answered, in order. One
        that cannot be begun `by` that time fails unsent."""
        ...
